package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.client.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Records go in as JSON Lines and come back, on a real cluster of three processes. */
class RecordingTest {
  @TempDir static Path folder;
  private static Shell shell;

  @BeforeAll
  static void startCluster() throws Exception {
    shell = new Shell(folder);
    JsonNode nodes = shell.run("cluster", "up", "--json").exits(0).json().get("nodes");
    assertThat(nodes)
        .hasSize(3)
        .allSatisfy(
            node ->
                assertThat(node.fieldNames())
                    .toIterable()
                    .containsExactly("name", "pid", "url", "data_dir"));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    shell.run("cluster", "down").exits(0);
  }

  private static String line(String device, int seq, String text) {
    return """
        {"device":"%s","incarnation":1,"seq":%d,"time":"2026-03-01T10:00:%02d.000000Z","op":"insert","relation":"note",\
        "key":{"n":%d},"value":{"text":"%s"},"source":{"file":"notes.conf","line":%d}}
        """
        .formatted(device, seq, seq, seq, text, seq);
  }

  private static String progress(String device, int second, long afterSeq) {
    return progress(device, second).replace("}", ",\"after_seq\":" + afterSeq + "}");
  }

  private static String progress(String device, int second) {
    return """
        {"device":"%s","incarnation":1,"time":"2026-03-01T10:00:%02d.000000Z","op":"progress"}
        """
        .formatted(device, second);
  }

  private static String export(String device) throws Exception {
    return shell.run("export", "--device", device).exits(0).out();
  }

  @Test
  void aProofIsIncompleteUntilItsCauseArrives() throws Exception {
    shell
        .pipe(
            """
        {"device":"app","incarnation":1,"seq":1,"time":"2026-03-01T10:00:02Z","op":"derive","relation":"wanted","key":{},"value":{},"rule":"place","causes":["late/1/1"]}
        """,
            "record",
            "-")
        .exits(0);
    assertThat(shell.run("explain", "app/1/1", "--json").exits(3).json().get("missing").toString())
        .isEqualTo("[{\"device\":\"late\",\"reason\":\"in_flight\"}]");

    shell.pipe(line("late", 1, "here"), "record", "-").exits(0);

    for (String node : shell.cluster().folder().names()) {
      assertThat(
              shell
                  .run("explain", "app/1/1", "--json", "--node", node)
                  .exits(0)
                  .json()
                  .get("vertices")
                  .findValuesAsText("id"))
          .containsExactly("late/1/1", "app/1/1");
    }
  }

  /** K1. */
  @Test
  void aProgressLineThatNamesASeqWhichTheClusterLacksIsAHole() throws Exception {
    String named = progress("named", 5, 2);
    for (String before : List.of("", line("named", 1, "a"), "")) {
      assertThat(shell.pipe(before + named, "record", "-").exits(2).err()).contains("a hole");
    }

    shell.pipe(line("named", 2, "b") + line("named", 3, "c"), "record", "-").exits(0);
    assertThat(shell.pipe(named, "record", "-").exits(2).err()).contains("seq 3 is recorded");
    shell.pipe(progress("named", 5, 3), "record", "-").exits(0);
  }

  /** K1. Nothing tells this device from one whose records are lost. */
  @Test
  void oneThatNamesNoSeqIsRefusedUnlessItsInputIsAnExport() throws Exception {
    String lines = progress("unnamed", 1) + progress("unnamed", 5);

    assertThat(shell.pipe(lines, "record", "-").exits(2).err()).contains("line 1", "after_seq");
    assertThat(shell.run("status", "--json").out()).doesNotContain("unnamed");

    shell.pipe(lines, "record", "--export", "-").exits(0);
    assertThat(export("unnamed")).isEqualTo(progress("unnamed", 1, 0) + progress("unnamed", 5, 0));
  }

  /** The padding makes the first part end with the opening line. */
  @Test
  void anOlderExportsOpeningLineIsTakenThoughItsRecordIsInTheNextPart() throws Exception {
    String first = line("wide", 1, "a").replace("\n", " ".repeat(200_000) + "\n");
    String opening = progress("widened", 0).replace("\n", " ".repeat(100_000) + "\n");

    shell
        .pipe(first + opening + line("widened", 1, "a") + progress("widened", 5), "record", "-")
        .exits(0);
    assertThat(export("widened")).startsWith(progress("widened", 0, 0));
  }

  /** W9019. */
  @Test
  void statusListsGapsInCountsAndPackets() throws Exception {
    String gap =
        """
        {"device":"shedding","incarnation":1,"seq":%d,"time":"2026-03-01T10:00:09Z","op":"gap","value":{"stream":"%s","from":"2026-03-01T10:00:03Z","to":"2026-03-01T10:00:05Z","reason":"overload"}}
        """;
    shell.pipe(gap.formatted(1, "counts") + gap.formatted(2, "packets"), "record", "-").exits(0);

    assertThat(shell.run("status", "--json").json().get("devices"))
        .filteredOn(device -> device.get("device").asText().equals("shedding"))
        .flatMap(device -> device.get("gaps").findValuesAsText("stream"))
        .containsExactly("counts", "packets");
    assertThat(shell.run("status").out())
        .containsPattern("shedding.*gap in counts from .*10:00:03.*gap in packets");
  }

  @Test
  void aDeviceMaySendOnlyProgressAroundAnothersRestart() throws Exception {
    String restarted = progress("restarting", 5).replace("\"incarnation\":1", "\"incarnation\":2");

    shell
        .pipe(
            progress("quiet", 0, 0) + progress("restarting", 0) + restarted + progress("quiet", 6),
            "record",
            "-")
        .exits(0);
  }

  @Test
  void anEntryWithAnUnreadableAddressIsStoredAndNamed() throws Exception {
    String head =
        "{\"incarnation\":1,\"time\":\"2026-03-01T10:00:00Z\",\"op\":\"insert\",\"source\":\"inventory\",";
    String lines =
        """
        "device":"inventory","seq":1,"relation":"rack","key":{"rack":1,"prefix":"10.0.1.0/24"},"value":{"switch":"leaf"}}
        "device":"inventory","seq":2,"relation":"rack","key":{"rack":2,"prefix":"10.0.2.0/24"},"value":{"switch":"leaf"}}
        "device":"leaf","seq":1,"relation":"attached","key":{"prefix":"10.0.2.0/24"},"value":{}}
        "device":"leaf","seq":2,"relation":"route","key":{"table":"main","dst":"10.0.2.0/24","name":"r"},"value":{"action":"local","via":""}}
        "device":"leaf","seq":3,"relation":"acl","key":{"name":"x","priority":5,"src":"any","dest":"10.0.2.0/24","port":0},"value":{"action":"deny"}}
        """
            .replaceAll("(?m)^\"", head + "\"");
    shell.pipe(lines + progress("leaf", 9), "record", "-").exits(0);

    assertThat(shell.run("why", "1", "2", "--until", "2026-03-01T10:00:08Z").exits(3).out())
        .contains("INCOMPLETE: leaf", "its field 'src' is 'any'");
    shell.pipe(export("leaf"), "record", "-").exits(0);
  }

  @Test
  void aSilentDeviceLagsUntilItIsRetiredAndKeepsItsHistory() throws Exception {
    shell.pipe(line("scrapped", 1, "a") + progress("scrapped", 9), "record", "-").exits(0);
    assertThat(shell.run("status").exits(0).out()).contains("scrapped");

    assertThat(shell.run("device", "retire", "scrapped").exits(0).out())
        .contains("an incarnation above 2.");
    shell.run("device", "retire", "never-heard-of").exits(2);

    assertThat(shell.run("status", "--json").exits(0).json().get("devices"))
        .filteredOn(device -> device.get("device").asText().equals("scrapped"))
        .singleElement()
        .matches(device -> device.get("retired").asBoolean() && !device.get("lagging").asBoolean());
    assertThat(export("scrapped"))
        .startsWith(line("scrapped", 1, "a"))
        .as("no stream of counts, which nobody would mark once the device is back")
        .doesNotContain("counts");
  }

  @Test
  void aFileSavedOnWindowsExportsAsTheCleanOneAndCanBeRecordedTwice() throws Exception {
    String clean =
        line("windows", 1, "größe 租户") + line("windows", 2, "b") + progress("windows", 9, 2);
    String saved =
        "\uFEFF"
            + clean.replace("\n", "\r\n\r\n").replace("10:00:02.000000Z", "11:00:02+01:00").strip();

    assertThat(shell.pipe(saved, "record", "-", "--json").exits(0).out())
        .isEqualTo("{\"acknowledged\":3}\n");
    assertThat(export("windows")).isEqualTo(clean);

    shell.pipe(clean, "record", "-").exits(0);
    assertThat(export("windows")).isEqualTo(clean);
  }

  @Test
  void aBadLineIsNamedAndEverythingBeforeItIsSaved() throws Exception {
    String good = line("careless", 1, "a") + line("careless", 2, "b");
    Map<String, String> mistakes =
        Map.of(
            "{\"device\": oops\n",
            "bad JSON",
            line("careless", 4, "d"),
            "hole",
            line("careless", 3, "c")
                .replace("note\"", "rewrite\"")
                .replace("\"n\"", "\"name\"")
                .replace("\"text\":", "\"dst\":\"10.0.0.0/8\",\"to\":"),
            "must have the fields [dst, name]",
            line("careless", 2, "other"),
            "other content",
            line("careless", 3, "c").replace("2026", "2126"),
            "ahead",
            line("careless", 3, "c").replace("10:00:03", "09:00:03"),
            "its time");

    for (var mistake : mistakes.entrySet()) {
      Shell.Run run =
          shell
              .pipe(good + mistake.getKey() + line("careless", 3, "after"), "record", "-", "--json")
              .exits(2);

      assertThat(run.err()).contains("line 3", mistake.getValue());
      assertThat(run.json().get("acknowledged").asInt()).isEqualTo(2);
      assertThat(export("careless")).isEqualTo(good);
    }
  }

  @Test
  void aBadLineDeepInALongFileIsNamedAndAllBeforeItIsExported() throws Exception {
    List<String> lines =
        IntStream.rangeClosed(1, 30_000)
            .mapToObj(seq -> line("long", 1, "é" + seq).replace("\"seq\":1", "\"seq\":" + seq))
            .toList();
    String good = String.join("", lines.subList(0, 27_000));
    String rest = String.join("", lines.subList(27_000, lines.size()));

    assertThat(shell.pipe(good + "\noops\n" + rest, "record", "-").exits(2).err())
        .contains("line 27002: bad JSON", "27000 acknowledged");
    assertThat(export("long")).isEqualTo(good);
  }

  @Test
  void progressOnItsOwnClosesThePast() throws Exception {
    shell.pipe(line("closed", 1, "a"), "record", "-").exits(0);
    shell.pipe(progress("closed", 5, 1), "record", "-").exits(0);

    shell.pipe(line("closed", 2, "too late"), "record", "-").exits(2);

    assertThat(export("closed")).isEqualTo(line("closed", 1, "a") + progress("closed", 5, 1));
    assertThat(
            shell
                .run("explain", "closed", "note", "n=1", "--at", "2026-03-01T10:00:04Z")
                .exits(0)
                .out())
        .contains("notes.conf:1");
    assertThat(shell.run("status", "--json").exits(0).json().get("devices"))
        .anySatisfy(
            device ->
                assertThat(device.toString())
                    .contains("\"closed\"", "10:00:05", "\"lagging\":true"));
  }

  @Test
  void recordedTextCannotDrawOnTheTerminal() throws Exception {
    shell.pipe(line("sly", 1, "\\u001b[2J\\u009b\\nCause: forged"), "record", "-").exits(0);

    assertThat(shell.run("explain", "sly/1/1").exits(0).out())
        .contains("\\u001b[2J\\u009b\\u000aCause: forged");
  }

  @Test
  void acknowledgedLinesOutliveAnyOneNodeAndAWholeRestart() throws Exception {
    StringBuilder recorded = new StringBuilder();
    int seq = 0;
    for (String node : shell.cluster().folder().names()) {
      shell.cluster().kill(node);
      recorded.append(line("durable", ++seq, "without " + node));
      shell.pipe(recorded.toString(), "record", "-").exits(0);
      shell.run("cluster", "up").exits(0);
      assertThat(shell.run("export", "--device", "durable", "--node", node).exits(0).out())
          .isEqualTo(recorded.toString());
    }
    for (String node : shell.cluster().folder().names()) {
      shell.cluster().kill(node);
    }
    shell.run("cluster", "up").exits(0);

    assertThat(export("durable")).isEqualTo(recorded.toString());
  }

  @Test
  void credentialsAreIssuedRotatedAndRevokedOnTheRunningCluster() throws Exception {
    String reader = folder.resolve("reader").toString();
    shell.run("credential", "issue", "on-call", "--role", "reader", "--out", reader).exits(0);
    assertThat(
            shell.pipe(line("forged", 1, "a"), "record", "-", "--cluster", reader).exits(1).err())
        .contains("a reader credential may not");

    shell.run("credential", "rotate", "on-call", "--out", reader).exits(0);
    shell.run("credential", "rotate", "recorder-1").exits(0);
    shell.run("credential", "rotate", "admin").exits(0);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () ->
                shell
                        .run("status", "--cluster", reader, "--node", "recorder-1", "--json")
                        .out()
                        .split("\"up\"")
                        .length
                    == 4);

    shell.run("credential", "revoke", "on-call").exits(0);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> shell.run("status", "--cluster", reader).exitCode() == 1);
    assertThat(shell.run("credential", "list").exits(0).out())
        .contains("admin", "recorder-1")
        .doesNotContain("on-call");
  }

  @Test
  void statusSaysSoWhenTooFewNodesAnswerToListEveryDevice() throws Exception {
    LocalCluster cluster = shell.cluster();
    shell.pipe(line("counted", 1, "a") + progress("counted", 5), "record", "-").exits(0);
    try {
      cluster.kill("recorder-1");
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> shell.run("status", "--node", "recorder-0").exitCode() == 0);
      cluster.kill("recorder-2");
      assertThat(shell.run("status", "--node", "recorder-0").exits(3).out())
          .startsWith("INCOMPLETE");
      // W6653. The last node vouches for nothing once it has missed the others.
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () ->
                  assertThat(shell.run("status", "--node", "recorder-0").exits(3).out())
                      .contains("devices have recorded.", "  unknown")
                      .doesNotContain("state records", "has sent no progress", "from the start"));
    } finally {
      shell.run("cluster", "up").exits(0);
    }
  }

  @Test
  void aFailureIsOneJsonDocumentToo() throws Exception {
    assertThat(shell.run("why", "17", "--json").exits(2).json().get("error").asText())
        .contains("17 903");
    assertThat(shell.run("status", "--jason", "--json").exits(2).json().get("error").asText())
        .contains("--jason");
  }

  @Test
  void wrongUsageExitsTwoWithAReason() throws Exception {
    assertThat(shell.run("why", "17").exits(2).err()).contains("17 903");
    assertThat(shell.run("why", "17", "903", "--since", "soon").exits(2).err()).contains("'soon'");
    assertThat(shell.run("record", "absent.jsonl").exits(2).err())
        .contains("absent.jsonl: no such file");
    assertThat(shell.run("status", "--node", "recorder-9").exits(2).err())
        .contains("recorder-0, recorder-1, recorder-2");
  }
}
