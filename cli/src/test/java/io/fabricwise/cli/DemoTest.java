package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.client.ClusterApi;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job, end to end: three recorder processes, a fabric process and the command line. */
class DemoTest {
  @TempDir Path folder;

  @Test
  void theAnswerRepeatsOnEveryNodeWhicheverIsKilled() throws Exception {
    Shell shell = new Shell(folder);
    try {
      JsonNode answer = shell.run("demo", "--keep", "--seed", "7", "--json").exits(0).json();
      assertThat(answer.get("verdict").asText()).isEqualTo("cause");
      assertThat(answer.get("confirmed").asBoolean()).isTrue();
      List<String> nodes = shell.cluster().folder().names();

      for (String victim : nodes) {
        shell.cluster().kill(victim);
        awaitFreshRecords(shell);
        for (String node : nodes) {
          if (!node.equals(victim)) {
            assertRepeats(shell, answer, "--node", node);
          }
        }
        shell.run("cluster", "up").exits(0);
        assertRepeats(shell, answer, "--node", victim);
      }

      String evidence = folder.resolve("evidence").toString();
      assertRepeats(shell, answer, "--save", evidence);
      JsonNode trace = shell.run("trace", "17", "903", "--json").exits(0).json();
      assertThat(trace.at("/forward/0/outcome")).isEqualTo(answer.at("/loss/symptom"));
      assertThat(trace.at("/forward/0/path/0").asText()).isEqualTo("tor-17");
      assertThat(
              shell
                  .run("trace", "17", "903", "--at", trace.get("at").asText(), "--json")
                  .exits(0)
                  .json()
                  .get("forward"))
          .isEqualTo(trace.get("forward"));
      JsonNode packet =
          shell
              .run("packets", "17", "903", "--limit", "1", "--json")
              .exits(0)
              .json()
              .at("/packets/0");
      assertThat(
              shell
                  .run("explain", packet.get("id").asText(), "--json")
                  .exits(0)
                  .json()
                  .get("vertices")
                  .findValuesAsText("op"))
          .contains("template");
      assertThat(shell.run("why", "17", "903").exits(0).out()).startsWith("Cause: ");
      shell.run("cluster", "down").exits(0);
      assertThat(shell.run("why", "--from", evidence, "--json").exits(0).json().get("vertices"))
          .isEqualTo(answer.get("vertices"));
      Path saved = Path.of(evidence);
      Files.writeString(saved, Files.readString(saved).replace("\"now\":1", "\"now\":3"));
      assertThat(shell.run("why", "--from", evidence).exits(2).err())
          .contains(evidence, "checksum");
    } finally {
      shell.cluster().down();
    }
  }

  private static void awaitFreshRecords(Shell shell) {
    ClusterApi api = ClusterApi.to(shell.cluster().folder());
    Instant killedAt = api.status().join().time();
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () ->
                api.status().join().devices().stream()
                    .allMatch(device -> device.completeThrough().isAfter(killedAt)));
  }

  private static void assertRepeats(Shell shell, JsonNode first, String option, String value)
      throws Exception {
    JsonNode again =
        shell
            .run(
                "why",
                "17",
                "903",
                "--json",
                option,
                value,
                "--since",
                first.at("/window/since").asText(),
                "--until",
                first.at("/window/until").asText())
            .exits(0)
            .json();
    for (String field : List.of("verdict", "window", "loss", "causes", "vertices")) {
      assertThat(again.get(field))
          .as("%s with %s %s", field, option, value)
          .isEqualTo(first.get(field));
    }
  }
}
