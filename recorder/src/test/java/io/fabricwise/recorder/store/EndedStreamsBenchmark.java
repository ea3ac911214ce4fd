package io.fabricwise.recorder.store;

import static io.fabricwise.model.Times.DAY;
import static io.fabricwise.model.Times.SECOND;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.recorder.follow.CoverageCodec;
import io.fabricwise.recorder.streams.replica.WireForms;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the streams of changes of ended incarnations cost a node. Arguments: devices, restarts, and
 * perhaps the data folder of a new lone node, which is filled and kept.
 */
public final class EndedStreamsBenchmark {
  private static final long START = 19_000 * DAY;
  private static final Duration IDLE = Duration.ofSeconds(4);

  private EndedStreamsBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<String> devices =
        IntStream.range(0, Integer.parseInt(arguments[0])).mapToObj(n -> "tor-" + n).toList();
    int restarts = Integer.parseInt(arguments[1]);
    boolean keeps = arguments.length > 2;
    Path directory = keeps ? Path.of(arguments[2]) : Files.createTempDirectory("ended-streams");
    try {
      fill(directory, devices, restarts);
      measure(directory, devices, (long) devices.size() * restarts);
    } finally {
      if (!keeps) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  private static Store open(Path directory) throws IOException {
    return Store.open(directory, StoreOptions.DEFAULTS, Throwable::printStackTrace);
  }

  private static void fill(Path directory, List<String> devices, int restarts) throws IOException {
    long began = System.nanoTime();
    try (Store store = open(directory)) {
      for (int incarnation = 1; incarnation <= restarts; incarnation++) {
        for (String device : devices) {
          restart(store, new StreamId(device, incarnation, StreamKind.STATE));
        }
        // A cluster would refuse them at its limit.
        while ((long) incarnation * devices.size() - store.pagedOut()
            > StoreOptions.MAX_STREAMS / 4) {
          store.flush();
        }
      }
      store.flush();
    }
    System.out.printf("filling: %.0f s%n", secondsSince(began));
  }

  /** As an agent does: a gap, its tuples again, and that it has restated them. */
  private static void restart(Store store, StreamId id) {
    long began = START + id.incarnation() * DAY;
    StreamLog log = store.create(id, began);
    Tuple gap = Gaps.gap(StreamKind.STATE, began - SECOND, began, "restart");
    log.append(
        List.of(
            edge(id, 1, began, Op.GAP, gap),
            Batches.record(began, "a tuple"),
            edge(id, 3, began + SECOND, Op.RESTATED, Gaps.RESTATED)));
    StoreRig.markAndConfirm(log, began + DAY - 2 * SECOND);
  }

  private static ByteString edge(StreamId id, long seq, long time, Op op, Tuple tuple) {
    RecordId record = new RecordId(id.device(), id.incarnation(), seq);
    return ByteString.copyFrom(
        RecordCodec.encode(new StateRecord(record, time, op, tuple, "", List.of(), null)));
  }

  private static void measure(Path directory, List<String> devices, long streams)
      throws IOException, InterruptedException {
    long heapBefore = liveHeap();
    long began = System.nanoTime();
    try (Store store = open(directory)) {
      System.out.printf("%d streams%nstart: %.2f s%n", streams, secondsSince(began));
      System.out.printf("heap after it: %d B each%n", (liveHeap() - heapBefore) / streams);
      Duration busy = cpu();
      Thread.sleep(IDLE);
      System.out.printf(
          "idle: %.2f cores%n", (double) cpu().minus(busy).toNanos() / IDLE.toNanos());
      long heads =
          store.recovered().stream()
              .mapToLong(log -> WireForms.head(log).getSerializedSize())
              .sum();
      System.out.printf("survey: %d B each%n", heads / streams);
      System.out.printf(
          "journal after a checkpoint: %d B each%n", journalBytes(directory) / streams);
      LocalHistory history = store.history(() -> 0);
      Wire.Out out = new Wire.Out();
      for (int pass = 1; pass <= 2; pass++) {
        long sent = 0;
        began = System.nanoTime();
        for (String device : devices) {
          out.clear();
          CoverageCodec.write(out, history.coverage(device, StreamKind.STATE));
          sent += out.size();
          var _ = history.lastChanges(device);
        }
        System.out.printf(
            "a read of every device, pass %d: %.2f s, %d B each%n",
            pass, secondsSince(began), sent / streams);
      }
      long heap = liveHeap();
      System.out.printf("heap after those: %d B each%n", (heap - heapBefore) / streams);
      var copies = devices.stream().map(it -> history.coverage(it, StreamKind.STATE)).toList();
      long each = (liveHeap() - heap) / streams;
      System.out.printf(
          "a coverage of each of %d devices: %d B of heap each%n", copies.size(), each);
    }
  }

  private static long journalBytes(Path directory) throws IOException {
    try (var files = Files.list(directory.resolve("journal"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long liveHeap() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
