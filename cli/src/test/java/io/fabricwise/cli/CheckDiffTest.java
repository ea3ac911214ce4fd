package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Source;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Which recorded files a patch is laid over. An app reads the repository "live", but for x.conf.
 */
class CheckDiffTest {
  private static long start;

  @TempDir static Path folder;

  @BeforeAll
  static void record() throws Exception {
    start = Times.of(Instant.now().minusSeconds(600));
    Path cluster = new Shell(folder).clusterPath();
    new LocalCluster(LocalCluster.create(cluster, 1), List.of()).up();
    try (Agent agent = Agent.connect(cluster, new AgentOptions().startAt(start))) {
      Device inventory = agent.device("inventory");
      Prefix rack = Prefix.parse("10.0.0.0/24");
      state(inventory, "rack", Map.of("rack", 0, "prefix", rack), Map.of("switch", "tor"));
      state(inventory, "controller", Map.of("device", "app"), Map.of("app", "app"));
      state(inventory, "repository", Map.of("device", "live"), Map.of());
      state(inventory, "repository", Map.of("device", "spare"), Map.of());
      agent.device("tor").restated();
      Device app = agent.device("app");
      declare(app, "line", "relation line(file: text, within: list, text: text).");
      declare(app, "seen", "relation seen(text: text).");
      for (String name : List.of("own", "both", "linked")) {
        String rule =
            "%1$s: seen(@\"app\", T) :- line(@\"live\", \"%1$s.conf\", _, T).".formatted(name);
        state(app, "rule", Map.of("name", name), Map.of("text", rule));
      }
      Device live = agent.device("live");
      List.of("own.conf", "both.conf", "linked.conf", "x.conf").forEach(it -> write(live, it));
      state(live, "file_link", Map.of("file", "x.conf"), Map.of("to", "linked.conf"));
      write(agent.device("spare"), "both.conf");
      agent.advanceTo(start + 2 * Times.MINUTE);
      assertThat(agent.flush(Duration.ofMinutes(1))).isTrue();
    }
  }

  private static void state(Device device, String relation, Map<String, ?> key, Map<String, ?> is) {
    device.insert(Tuple.of(relation, key, is), Source.INVENTORY);
  }

  private static void declare(Device app, String relation, String text) {
    state(app, "declaration", Map.of("relation", relation), Map.of("text", text));
  }

  private static void write(Device repository, String file) {
    repository.insert(
        Tuple.of("line", Map.of("file", file, "within", List.of(), "text", "log"), Map.of()),
        new Source.Line(file, 1, "r1", "ops", "log"));
  }

  @AfterAll
  static void stop() throws Exception {
    new Shell(folder).cluster().down();
  }

  private static Shell.Run check(String... files) throws Exception {
    StringBuilder patch = new StringBuilder();
    for (String file : files) {
      patch.append("--- a/%1$s\n+++ b/%1$s\n@@ -1 +1,2 @@\n log\n+shutdown\n".formatted(file));
    }
    String at = Times.instant(start + Times.MINUTE).toString();
    return new Shell(folder).pipe(patch.toString(), "check", "--diff", "-", "--at", at);
  }

  /** W6924. */
  @Test
  void aFileIsEditedOnce() throws Exception {
    check("own.conf").exits(0);
    assertThat(check("own.conf", "own.conf").exits(2).err()).contains("edits own.conf twice");
  }

  /** W6925. */
  @Test
  void repositoriesThatHaveTheSameFileMustAgree() throws Exception {
    assertThat(check("both.conf").exits(2).err())
        .contains("in live, no pair would lose", "in spare, its effect is not known");
  }

  /** W6150. */
  @Test
  void aFileIsCheckedUnderEachOfItsNames() throws Exception {
    assertThat(check("linked.conf").exits(3).out()).contains("x.conf:2");
  }
}
