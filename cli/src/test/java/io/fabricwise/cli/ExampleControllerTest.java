package io.fabricwise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The walk through docs/integration.md, with the controller and the recorders as processes. */
@Timeout(300)
class ExampleControllerTest {
  @TempDir Path folder;
  private Process controller;

  @AfterEach
  void stop() throws Exception {
    if (controller != null) {
      controller.destroyForcibly().waitFor();
    }
    new Shell(folder).run("cluster", "down").exits(0);
  }

  @Test
  void itsConfigFaultAndItsBugAreFoundAndItRestatesWhatTheClusterLoses() throws Exception {
    Shell shell = new Shell(folder);
    shell.run("cluster", "up").exits(0);
    Path policy = Files.copy(Path.of("../example/policy.txt"), folder.resolve("policy.txt"));
    controller =
        new ProcessBuilder(
                Shell.java(
                    io.fabricwise.example.Main.class,
                    shell.clusterPath().toString(),
                    policy.toString()))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    awaitReply("ready");

    tell("deploy 1.1");
    Files.writeString(
        policy, "block old 10.0.0.0/16 -> 10.0.2.0/24 on leaf-2\n", StandardOpenOption.APPEND);
    tell("reload");
    tell("down leaf-1 spine-0");
    tell("deploy 1.2");

    assertThat(likelyCause(shell, "2", "file", "line", "change"))
        .containsExactly("policy.txt", "13", "added");
    assertThat(likelyCause(shell, "3", "app", "version", "rule"))
        .containsExactly("trellis", "1.2", "spine_route");
    assertThat(shell.run("why", "0", "1", "--json").exits(0).json().get("verdict").asText())
        .isEqualTo("no_fault");

    // With every disk goes every record, and the running controller says all that it knows again.
    shell.run("cluster", "down").exits(0);
    for (String node : shell.cluster().folder().names()) {
      MoreFiles.deleteRecursively(shell.cluster().folder().dataDir(node));
    }
    shell.run("cluster", "up").exits(0);
    await()
        .atMost(Duration.ofSeconds(90))
        .until(
            () -> shell.run("why", "0", "2", "--since", "3s").out(),
            text -> text.contains("policy.txt:13") && !text.contains("INCOMPLETE"));
  }

  /** IPv6 racks, no counts, no controller, a cause cited by key and an entry that cites nothing. */
  @Test
  void jsonLinesAloneAreEnough() throws Exception {
    Shell shell = new Shell(folder);
    shell.run("cluster", "up").exits(0);
    String day = LocalDate.now(ZoneOffset.UTC).minusDays(1).toString();
    String records = Files.readString(Path.of("../example/records.jsonl"));
    shell.pipe(records.replace("2026-12-30", day), "record", "-").exits(0);
    String until = day + "T10:10:00Z";

    JsonNode there =
        shell.run("why", "1", "2001:db8:2::7", "--until", until, "--json").exits(0).json();
    assertThat(there.get("causes")).hasSize(1);
    assertThat(there.at("/causes/0/file").asText()).isEqualTo("acl.conf");
    assertThat(there.at("/loss/evidence").asText()).isEqualTo("predicted");

    JsonNode back = shell.run("why", "2", "1", "--until", until, "--json").exits(3).json();
    assertThat(back.get("causes")).hasSize(1);
    assertThat(back.at("/causes/0/key/name").asText()).isEqualTo("by-hand");
    assertThat(back.get("missing").toString())
        .isEqualTo("[{\"device\":\"tor-1\",\"reason\":\"unrecorded\"}]");
  }

  private void tell(String command) throws IOException {
    new PrintStream(controller.getOutputStream(), true, UTF_8).println(command);
    awaitReply("ok");
  }

  private void awaitReply(String start) throws IOException {
    BufferedReader replies = controller.inputReader(UTF_8);
    assertThat(replies.readLine()).startsWith(start);
  }

  /** A loss is not a spell until the controller has had time to end it, so this waits for one. */
  private static List<String> likelyCause(Shell shell, String rack, String... fields) {
    JsonNode answer =
        await()
            .atMost(Duration.ofSeconds(60))
            .until(
                () -> shell.run("why", "0", rack, "--json").json(),
                it -> it.path("complete").asBoolean() && !it.get("loss").isNull());
    assertThat(answer.get("causes")).hasSize(1);
    assertThat(answer.get("confirmed").asBoolean()).isFalse();
    List<String> values = new ArrayList<>();
    for (String field : fields) {
      values.add(answer.get("causes").get(0).path(field).asText());
    }
    return values;
  }
}
