package io.fabricwise.recorder.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.management.ThreadMXBean;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.lang.Program;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Ten times the size takes about ten times the memory, and at most twenty. What is counted is all
 * that three nodes and their client allocate, which bounds their peak. Times are printed, and not
 * judged.
 */
class GrowthTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final Tuple SMALL = Tuple.of("r", Map.of("n", 1), Map.of());
  private static SupervisedCluster cluster;
  private static int devices;

  private record Cost(long bytes, long nanos) {
    Cost least(Cost other) {
      return new Cost(Math.min(bytes, other.bytes), Math.min(nanos, other.nanos));
    }

    @Override
    public String toString() {
      return "%d ms, %.1f MB".formatted(nanos / 1_000_000, bytes / 1e6);
    }
  }

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new SupervisedCluster(directory, "");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  /** The least of three runs leaves out most of what the nodes do in the background. */
  private static void assertLinear(String what, int usual, IntFunction<Runnable> prepare) {
    Cost small = cost(prepare.apply(usual));
    Cost large = cost(prepare.apply(10 * usual));
    for (int run = 1; run < 3; run++) {
      small = small.least(cost(prepare.apply(usual)));
      large = large.least(cost(prepare.apply(10 * usual)));
    }
    System.out.printf(
        "Growth with %s: %d take %s; ten times as many %s%n", what, usual, small, large);
    assertThat(large.bytes()).as(what).isLessThan(20 * small.bytes());
  }

  private static Cost cost(Runnable work) {
    long bytes = THREADS.getTotalThreadAllocatedBytes();
    long nanos = System.nanoTime();
    work.run();
    return new Cost(THREADS.getTotalThreadAllocatedBytes() - bytes, System.nanoTime() - nanos);
  }

  /** The work of recording and sealing this many lines, on a new device unless they name others. */
  private static Runnable recording(int count, BiConsumer<Lines, String> addLine) {
    Lines lines = new Lines(Times.parse("2026-03-01T10:00:00Z"));
    String device = "d" + ++devices;
    for (int i = 0; i < count; i++) {
      addLine.accept(lines, device);
    }
    byte[] body = lines.take().getBytes(UTF_8);
    ClusterApi node = cluster.ask("recorder-0");
    node.status().join();
    return () -> {
      assertThat(SupervisedCluster.insist(node, body).refusal()).isNull();
      for (String name : cluster.folder.names()) {
        assertThatCode(cluster.store(name)::flush).doesNotThrowAnyException();
      }
    };
  }

  @Test
  void recordSize() {
    assertLinear(
        "bytes in each of 40 records",
        25_000,
        size -> {
          Tuple large = Tuple.of("r", Map.of(), Map.of("v", "x".repeat(size)));
          return recording(40, (lines, device) -> lines.derive(device, large));
        });
  }

  @Test
  void causes() {
    assertLinear(
        "causes of each of 100 records",
        400,
        count -> {
          Cause[] causes =
              IntStream.rangeClosed(1, count)
                  .mapToObj(seq -> new RecordId("app", 1, seq))
                  .toArray(Cause[]::new);
          return recording(100, (lines, device) -> lines.derive(device, SMALL, causes));
        });
  }

  @Test
  void records() {
    assertLinear(
        "records",
        5_000,
        count -> recording(count, (lines, device) -> lines.derive(device, SMALL)));
  }

  @Test
  void relations() {
    assertLinear(
        "relations",
        100,
        count ->
            recording(
                count,
                (lines, device) ->
                    lines.derive(device, Tuple.of("r" + lines.time, Map.of(), Map.of()))));
  }

  @Test
  void devices() {
    assertLinear(
        "devices",
        300,
        count -> recording(count, (lines, _) -> lines.derive("d" + ++devices, SMALL)));
  }

  @Test
  void proof() {
    Lines lines = new Lines(Times.parse("2026-03-01T10:00:00Z"));
    RecordId first = lines.add("chain", Op.INSERT, SMALL, Source.INVENTORY);
    for (int seq = 1; seq < 20_000; seq++) {
      lines.derive("chain", SMALL, first.withSeq(seq));
    }
    ClusterApi node = cluster.ask("recorder-0");
    assertThat(SupervisedCluster.insist(node, lines.take().getBytes(UTF_8)).refusal()).isNull();

    assertLinear(
        "vertices of a proof",
        2_000,
        count ->
            () -> assertThat(node.explain("chain/1/" + count).join().vertices()).hasSize(count));
  }

  @Test
  void ruleProgram() {
    assertLinear(
        "rules of a program",
        90,
        count -> {
          String text =
              IntStream.range(0, count)
                  .mapToObj(
                      n ->
                          "relation r%2$d(k: int). s%1$d: r%2$d(@D, K) :- r%1$d(@D, K), K > 0.\n"
                              .formatted(n, n + 1))
                  .collect(Collectors.joining("", "relation r0(k: int).\n", ""));
          return () -> assertThat(Program.parse("x", text).rules()).hasSize(count);
        });
  }
}
