package io.fabricwise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.ovs.OpenVswitch;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Reason;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands for Open vSwitch, with real recorders, a real switch and an adapter process. */
@Timeout(300)
class OpenFlowTest {
  private static final int RULES = 50_000;

  @TempDir Path folder;
  private Shell shell;
  private ClusterApi api;
  private Bench bench;
  private OpenVswitch ovs;

  @Test
  void theLabNamesTheLineThatItBrokeAndCleansUp() throws Exception {
    Bench.obstacle(OpenVswitch.NEEDS).ifPresent(why -> abort(why));

    Shell.Run run = new Shell(folder).run("lab", "ovs", "--seed", "3", "--json").exits(0);

    JsonNode causes = run.json().get("causes");
    assertThat(causes).hasSize(1);
    assertThat(run.err())
        .contains(
            ": " + causes.at("/0/file").asText() + ":" + causes.at("/0/line") + "\n", " lost\n");
    Path scratch = Path.of(run.err().replaceAll("(?s).* in (/\\S+).*", "$1"));
    assertThat(scratch).doesNotExist();
    try (Bench other = new Bench()) {
      assertThat(other.run("ip", "netns")).doesNotContain(scratch.getFileName().toString());
    }
  }

  @Test
  void aBurstIsAllRecordedAndWhatAStalledOrKilledAdapterMissesIsAGap() throws Exception {
    Bench.whatToInstall(OpenVswitch.NEEDS).ifPresent(why -> abort(why));
    shell = new Shell(folder);
    try (Bench scratch = new Bench()) {
      bench = scratch;
      shell.run("cluster", "up").exits(0);
      api = ClusterApi.to(shell.cluster().folder());
      ovs = OpenVswitch.unplugged(bench);
      ovs.vsctl(
          OpenVswitch.bridge("sw")
              + OpenVswitch.port("sw", "p1", 1, "type=dummy")
              + OpenVswitch.port("sw", "p2", 2, "type=dummy"));
      ovs.ofctl("add-flow", "sw", "priority=1,ip,actions=output:2");
      Process adapter = startAdapter();

      push(1);
      assertHolds(1);
      System.out.println("gaps while the adapter ran freely: " + recorded().gaps());

      bench.run("sh", "-c", "kill -STOP " + adapter.pid());
      Instant stalled = loseRulesAndPackets(2);
      bench.run("sh", "-c", "kill -CONT " + adapter.pid());
      assertHolds(2);
      assertGapAt(stalled);

      adapter.destroyForcibly().waitFor();
      Instant dead = loseRulesAndPackets(3);
      startAdapter();
      assertHolds(3);
      assertGapAt(dead);
    } finally {
      shell.run("cluster", "down").exits(0);
    }
  }

  private Process startAdapter() throws Exception {
    Path inventory =
        Files.write(
            folder.resolve("inventory.txt"),
            List.of("rack 1 10.0.1.0/24 sw:p1", "rack 2 10.0.2.0/24 sw:p2", ovs.switchLine("sw")));
    List<String> command =
        Shell.java(
            Main.class,
            "adapter",
            "openflow",
            inventory.toString(),
            "--cluster",
            shell.clusterPath().toString());
    Process adapter = bench.start("adapter.log", command.toArray(String[]::new));
    awaitCaughtUp();
    return adapter;
  }

  /** The rules of one wave, which have its number as their cookie, replace those of the last. */
  private void push(int wave) throws Exception {
    Files.write(
        folder.resolve("wave.flows"),
        IntStream.range(0, RULES)
            .mapToObj(
                i ->
                    "cookie=%d,priority=9,ip,nw_dst=172.%d.%d.%d,actions=drop"
                        .formatted(wave, 16 + wave, i >> 8, i & 0xff))
            .toList());
    if (wave > 1) {
      ovs.ofctl("del-flows", "sw", "cookie=" + (wave - 1) + "/-1");
    }
    long began = System.nanoTime();
    // Each ovs-ofctl waits for every flow's reply, so it takes several to keep the switch busy.
    bench.run(
        "sh",
        "-c",
        "cd \"$0\" && split -n r/4 wave.flows part- && ls part-* | xargs -P4 -n1 ovs-ofctl add-flows sw",
        folder.toString());
    System.out.println(
        RULES
            + " rules were pushed in "
            + Duration.ofNanos(System.nanoTime() - began).toMillis()
            + " ms");
  }

  /** Returns a moment at which a rule, of which the switch keeps no trace, dropped the pair. */
  private Instant loseRulesAndPackets(int wave) throws Exception {
    push(wave);
    ovs.ofctl("add-flow", "sw", "priority=20,ip,nw_dst=10.0.2.0/24,actions=drop");
    Instant dropping = now();
    ovs.ofctl("--strict", "del-flows", "sw", "priority=20,ip,nw_dst=10.0.2.0/24");
    return dropping;
  }

  private void assertHolds(int wave) throws Exception {
    awaitCaughtUp();
    long incarnation = recorded().incarnation();
    Set<String> held = new HashSet<>();
    for (String line : shell.run("export", "--device", "sw").out().lines().toList()) {
      JsonNode record = Json.tree(line.getBytes(UTF_8));
      if (record.path("incarnation").asLong() == incarnation
          && record.at("/key/priority").asInt() == 9) {
        String rule = record.at("/value/cookie").asText() + " " + record.at("/key/dst").asText();
        boolean _ = record.get("op").asText().equals("insert") ? held.add(rule) : held.remove(rule);
      }
    }
    assertThat(held.size()).isEqualTo(RULES);
    assertThat(held.stream().filter(rule -> !rule.startsWith("0x" + wave + " ")).limit(5))
        .isEmpty();
  }

  private void assertGapAt(Instant moment) {
    assertThat(recorded().gaps())
        .filteredOn(gap -> gap.stream().equals("state"))
        .anyMatch(gap -> !gap.from().isAfter(moment) && gap.to().isAfter(moment));
    Answer answer =
        Json.read(api.why(Question.of("1", "2").during(moment, moment)).join(), Answer.class);
    assertThat(answer.missing()).contains(new Missing("sw", Reason.GAP));
  }

  private void awaitCaughtUp() {
    // A change is stamped when it is heard, which is within the round that follows it.
    for (int round = 0; round < 2; round++) {
      Instant time = now();
      await()
          .atMost(Duration.ofSeconds(90))
          .until(
              () ->
                  api.status().join().devices().stream()
                      .filter(
                          device ->
                              device.device().equals("sw") && device.completeThrough() != null)
                      .anyMatch(
                          sw ->
                              sw.completeThrough().isAfter(time)
                                  && sw.gaps().stream().allMatch(gap -> gap.to() != null)));
    }
  }

  private Instant now() {
    return api.status().join().time();
  }

  private Status.Device recorded() {
    return api.status().join().devices().stream()
        .filter(device -> device.device().equals("sw"))
        .findFirst()
        .orElseThrow();
  }
}
