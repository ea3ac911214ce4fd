package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.codec.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Runs the command as a user would: in a process of its own, against one cluster folder. */
public record Shell(Path folder) {
  public record Run(int exitCode, String out, String err) {
    JsonNode json() {
      return Json.parse(out);
    }

    Run exits(int expected) {
      assertThat(exitCode).as("exit code; it printed:%n%s%n%s", out, err).isEqualTo(expected);
      return this;
    }
  }

  public Run run(String... arguments) throws Exception {
    return pipe("", arguments);
  }

  static List<String> java(Class<?> main, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName()));
    command.addAll(List.of(arguments));
    return command;
  }

  Run pipe(String input, String... arguments) throws Exception {
    Path in = Files.writeString(Files.createTempFile(folder, "in", ""), input);
    Path out = Files.createTempFile(folder, "out", "");
    Path err = Files.createTempFile(folder, "err", "");
    ProcessBuilder builder =
        new ProcessBuilder(java(Main.class, arguments))
            .redirectInput(in.toFile())
            .redirectOutput(out.toFile())
            .redirectError(err.toFile());
    if (Collections.disjoint(List.of(arguments), List.of("demo", "lab", "sim", "bench"))) {
      // Half of a short command's CPU would go to a compiler whose work it never gets to use.
      builder.command().addAll(1, List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    }
    builder.environment().put("FABRICWISE_CLUSTER", clusterPath().toString());
    return new Run(builder.start().waitFor(), Files.readString(out), Files.readString(err));
  }

  Path clusterPath() {
    return folder.resolve("cluster");
  }

  LocalCluster cluster() {
    return new LocalCluster(ClusterFolder.read(clusterPath()), List.of());
  }
}
