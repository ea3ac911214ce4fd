package io.fabricwise.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.client.DeniedException;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** An input goes in parts to a cluster that was restored. */
class FeedTest {
  private final Map<String, Long> lengths = new HashMap<>();
  private final Feed feed = new Feed(body -> completedFuture(load(body)), false);
  private int requests;
  private boolean refusesForGood = true;

  private Recorded load(byte[] body) {
    requests++;
    Set<String> numbered = new HashSet<>();
    List<String> lines = new String(body, UTF_8).lines().toList();
    long saved = 0;
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).isBlank()) {
        continue;
      }
      JsonNode line = Json.parse(lines.get(i));
      String device = line.get("device").asText();
      long seq = line.path("seq").asLong();
      if (seq == 0 && !numbered.contains(device)) {
        return new Recorded(saved, new Recorded.Refusal(i + 1, "restored", refusesForGood));
      } else if (seq > lengths.getOrDefault(device, 0L) + 1) {
        return new Recorded(saved, new Recorded.Refusal(i + 1, "a hole", true));
      }
      numbered.add(device);
      lengths.merge(device, seq, Math::max);
      saved++;
    }
    return new Recorded(saved, null);
  }

  private static String record(String device, int seq) {
    return "{\"device\":\"%s\",\"incarnation\":1,\"seq\":%d,\"key\":{\"seq\":9}}"
        .formatted(device, seq);
  }

  private static String progress(String device) {
    return "{\"device\":\"%s\",\"incarnation\":1,\"op\":\"progress\"}".formatted(device);
  }

  private Recorded send(String... lines) throws Exception {
    return feed.send(String.join("\n", lines).getBytes(UTF_8));
  }

  @Test
  void aLineThatWouldPassTheRecordAfterItGetsNoSeq() {
    String at = ",\"time\":\"2027-01-04T10:00:0%dZ\"}";
    for (int second : List.of(4, 6)) {
      String input =
          progress("a").replaceFirst("}$", at.formatted(second))
              + "\n"
              + record("a", 1).replaceFirst("}$", at.formatted(5));
      Line mark = new AfterSeqs(true).addTo(Line.allOf(input.getBytes(UTF_8))).getFirst();
      assertThat(mark.lacksAfterSeq()).isEqualTo(second > 5);
    }
  }

  @Test
  void progressLinesFollowTheRecordsOfEarlierPartsWhichAreNotCountedAgain() throws Exception {
    send(record("a", 1), record("b", 1));

    assertThat(send(record("c", 1), "", progress("a"), progress("b"), progress("a")))
        .isEqualTo(new Recorded(4, null));
    assertThat(requests).isEqualTo(3);
  }

  @Test
  void soDoThoseThatAreOnlyPutOff() throws Exception {
    refusesForGood = false;
    send(record("a", 1));

    assertThat(send(progress("a"))).isEqualTo(new Recorded(1, null));
  }

  /** L1121. */
  @Test
  void oneThatOpensAnIncarnationFollowsTheIncarnationBefore() throws Exception {
    send(record("a", 1), record("b", 1));

    assertThat(send(progress("a").replace(":1,", ":2,"), progress("b").replace(":1,", ":3,")))
        .isEqualTo(new Recorded(2, null));
  }

  /** C1233. */
  @Test
  void aDevicesVeryFirstLineFollowsTheInputsBeginning() throws Exception {
    String beginning = record("a", 1);
    Recorded refused = new Recorded(0, new Recorded.Refusal(1, "restored", true));
    Feed resent =
        new Feed(
            body -> {
              String lines = new String(body, UTF_8);
              return completedFuture(
                  lines.startsWith(beginning)
                      ? new Recorded(lines.lines().count(), null)
                      : refused);
            },
            false);
    resent.send(beginning.getBytes(UTF_8));

    assertThat(resent.send(progress("new").getBytes(UTF_8))).isEqualTo(new Recorded(1, null));
    assertThat(resent.send(progress("new").getBytes(UTF_8)))
        .as("its next line, since the first was left out")
        .isEqualTo(new Recorded(1, null));
  }

  @Test
  void anOlderRecordIsNotTakenForTheLast() throws Exception {
    send(record("a", 1), record("a", 2), record("a", 3), record("b", 1));
    lengths.put("a", 1L);
    send(record("a", 1), progress("a"));

    assertThat(send(progress("b"), progress("a")))
        .isEqualTo(new Recorded(1, new Recorded.Refusal(2, "a hole", true)));
  }

  @Test
  void aDeviceWithNoRecordInThisInputStaysRefused() throws Exception {
    send(record("a", 1));

    assertThat(send(progress("a"), "", progress("b")))
        .isEqualTo(new Recorded(1, new Recorded.Refusal(3, "restored", true)));
  }

  @Test
  void aDeviceWithoutRecordsGoesBackToItsFirstLine() throws Exception {
    String first = progress("idle").replace("}", ",\"after_seq\":0} ");
    Recorded refused = new Recorded(0, new Recorded.Refusal(1, "restored", true));
    Feed resent =
        new Feed(
            body -> {
              String lines = new String(body, UTF_8);
              return completedFuture(
                  lines.startsWith(first) ? new Recorded(lines.lines().count(), null) : refused);
            },
            false);
    resent.send((first + "\n" + progress("idle")).getBytes(UTF_8));

    assertThat(resent.send(progress("idle").getBytes(UTF_8))).isEqualTo(new Recorded(1, null));
  }

  /** K1. */
  @Test
  void aProgressLineNamesTheRecordBeforeItInWhicheverPart() throws Exception {
    assertThat(named(false, record("a", 2), progress("a"), record("a", 3) + "\n" + progress("a")))
        .containsExactly("2", "3");
  }

  @Test
  void orElseTheOneBeforeTheNext() throws Exception {
    assertThat(
            named(
                false,
                String.join("\n", progress("a"), progress("b"), record("a", 1), record("b", 7))))
        .containsExactly("0", "6");
  }

  @Test
  void anIncarnationHasNoRecordsOnlyIfTheInputIsAnExport() throws Exception {
    String second = progress("a").replace(":1,", ":2,");
    String counted = progress("a").replace("}", ",\"without\":\"counts\"}");

    assertThat(named(false, record("b", 1), progress("a"))).containsExactly("");
    assertThat(named(true, progress("a"))).containsExactly("0");
    assertThat(named(false, progress("a") + "\n" + second)).containsExactly("0", "0");
    assertThat(named(false, record("a", 1), second)).containsExactly("0");
    assertThat(named(false, progress("a") + "\n" + counted)).containsExactly("0", "0");
  }

  @Test
  void anOpeningLineWaitsForTheLineThatPlacesIt() {
    String opening = progress("b") + "\n";
    String ended = record("a", 1) + "\n" + progress("a") + "\n";

    assertThat(feed.bytesToHoldBack(ended.getBytes(UTF_8))).isZero();
    assertThat(feed.bytesToHoldBack((ended + opening).getBytes(UTF_8))).isEqualTo(opening.length());
  }

  /** The {@code after_seq} with which each progress line is sent. */
  private static List<String> named(boolean isExport, String... parts) throws Exception {
    List<String> sent = new ArrayList<>();
    Feed live =
        new Feed(
            body -> {
              List<String> lines = new String(body, UTF_8).lines().toList();
              sent.addAll(lines);
              return completedFuture(new Recorded(lines.size(), null));
            },
            isExport);
    for (String part : parts) {
      live.send(part.getBytes(UTF_8));
    }
    return sent.stream()
        .filter(line -> line.contains("progress"))
        .map(line -> Json.parse(line).path("after_seq").asText())
        .toList();
  }

  /** C993. */
  @Test
  void pipedLinesWaitForTheClusterUntilItDeniesTheCaller() throws Exception {
    Iterator<Future<Recorded>> replies =
        List.<Future<Recorded>>of(
                completedFuture(new Recorded(1, new Recorded.Refusal(2, "a node is away", false))),
                failedFuture(new IOException("no node answered")),
                completedFuture(new Recorded(2, null)),
                failedFuture(new DeniedException("revoked")))
            .iterator();
    Feed piped = new Feed(_ -> replies.next(), false);
    byte[] lines = (record("a", 1) + "\n" + record("b", 1)).getBytes(UTF_8);
    List<String> said = new ArrayList<>();
    Retries.Waiter waiter = (putOff, _) -> said.add(putOff.reason());

    assertThat(Retries.send(piped, lines, waiter)).isEqualTo(new Recorded(2, null));
    assertThatThrownBy(() -> Retries.send(piped, lines, waiter)).hasMessage("revoked");
    assertThat(said).containsExactly("a node is away", "no node answered");
  }

  @Test
  void longRecordsAreRepeatedInSeveralRequests() throws Exception {
    String padding = " ".repeat(3 << 20);
    send(record("a", 1) + padding, record("b", 1) + padding);

    assertThat(send(progress("a"), progress("b"))).isEqualTo(new Recorded(2, null));
    assertThat(requests).isEqualTo(4);
  }
}
