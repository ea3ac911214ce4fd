package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OddNamesTest {
  private static final String HEAD =
      "{\"device\":\"..\",\"incarnation\":1,\"time\":\"2026-03-01T10:00:00Z\",";

  @Test
  void whateverWasRecordedCanBeAskedAboutAndBackedUp(@TempDir Path folder) throws Exception {
    List<String> keys = List.of("\"conf/../" + "x".repeat(20_000) + "\"", "1.5", "\"100\"");
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < keys.size(); i++) {
      lines
          .append(HEAD)
          .append(
              "\"seq\":%d,\"op\":\"insert\",\"relation\":\"r\",\"key\":{\"k\":%s}}\n"
                  .formatted(i + 1, keys.get(i)));
    }
    Shell shell = new Shell(folder);
    shell.run("cluster", "up", "--nodes", "1").exits(0);
    try {
      shell.pipe(lines + HEAD + "\"op\":\"progress\"}\n", "record", "-").exits(0);

      for (int i = 0; i < keys.size(); i++) {
        String typed = "k=" + keys.get(i).replace("\"", "");
        JsonNode found =
            shell
                .run("explain", "..", "r", typed, "--at", "2026-03-01T10:00:00Z", "--json")
                .exits(0)
                .json();
        assertThat(found.at("/roots/0").asText()).isEqualTo("../1/" + (i + 1));
      }
      shell.run("backup", folder.resolve("backup").toString()).exits(0);
    } finally {
      shell.run("cluster", "down");
    }
  }
}
