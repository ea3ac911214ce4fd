package io.fabricwise.recorder.node;

import static io.fabricwise.model.Checks.check;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Config;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.read.StableExpiry;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Expired;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.Listing;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy takes one export after another, and its source has swept records in between. */
class LaterExportsTest {
  private static final String A = "recorder-0";

  @TempDir Path directory;
  private final long start = Times.of(Instant.now()) - Times.DAY;

  @Test
  void eachTimeOfWhichItHasEveryRecordStaysKnown() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "")) {
      cluster.record(A, version(1, 1, 10) + version(1, 2, 20) + progress(1, 100));
      String second = expired(1, 1, 3, 150, 200) + version(1, 4, 160) + progress(1, 300);
      cluster.record(A, second);
      cluster.record(A, second);
      cluster.record(A, expired(1, 1, 5, 350, 400) + version(1, 6, 360) + progress(1, 500));
      assertKnown(cluster, A);

      cluster.store(A).flush();
      cluster.stop(A);
      cluster.stop("recorder-1");
      cluster.startAll();
      cluster.stop("recorder-2");
      cluster.wipe("recorder-2");
      cluster.startAll();
      cluster.folder.names().forEach(node -> assertKnown(cluster, node));
    }
  }

  private void assertKnown(SupervisedCluster cluster, String node) {
    Map.of(15, 1, 100, 2, 201, 4, 300, 4, 401, 6)
        .forEach(
            (second, seq) -> {
              Listing listing = tuples(cluster, node, second, second);
              assertThat(listing.missing()).as("at %s s", second).isEmpty();
              assertThat(listing.toString()).contains(new RecordId("app", 1, seq).toString());
            });
    for (int[] window : new int[][] {{101, 101}, {50, 250}, {200, 200}, {301, 301}, {250, 450}}) {
      assertThat(tuples(cluster, node, window[0], window[1]).missing())
          .containsExactly(new Missing("app", Reason.EXPIRED));
    }
  }

  @Test
  void aCauseThatIsCitedByKeyThenIsStillFound() throws Exception {
    RecordId citing = new RecordId("tor", 1, 1);
    Cause cause = new Cause.ByKey("app", Tuple.of("policy", Map.of(), Map.of()).key());
    Tuple entry = Tuple.of("entry", Map.of(), Map.of());
    try (SupervisedCluster cluster = new SupervisedCluster(LocalCluster.create(directory, 1))) {
      cluster.record(
          A,
          version(1, 1, 10)
              + version(1, 2, 20)
              + progress(1, 100)
              + line(
                  RecordJson.toJson(
                      new StateRecord(citing, at(15), Op.DERIVE, entry, "r", List.of(cause), null)))
              + expired(1, 3, 3, 150, 200)
              + version(1, 4, 160)
              + progress(1, 300));

      assertThat(cluster.explain(A, citing).missing()).isEmpty();
      assertThat(tuples(cluster, A, 100, 100).missing()).isEmpty();
    }
  }

  /** The source knows that no swept record had replaced the first version by then. */
  @Test
  @ExpectedToFail(value = "L70", withExceptions = AssertionError.class)
  void aKeptCitationByKeyResolvesInTheCopyAsInItsSource() throws Exception {
    RecordId citing = new RecordId("tor", 1, 1);
    Cause cause = new Cause.ByKey("app", Tuple.of("policy", Map.of(), Map.of()).key());
    Tuple entry = Tuple.of("entry", Map.of(), Map.of());
    String cites =
        line(
            RecordJson.toJson(
                new StateRecord(citing, at(15), Op.DERIVE, entry, "r", List.of(cause), null)));
    ClusterFolder folder = LocalCluster.create(directory.resolve("source"), 1);
    Config.DEFAULTS
        .overlaid("min_stay = 1s\npackets.age = 1h\ncounts.age = 1h\nchanges.age = 1h")
        .write(folder.path());
    try (SupervisedCluster source = new SupervisedCluster(folder);
        SupervisedCluster copy =
            new SupervisedCluster(LocalCluster.create(directory.resolve("copy"), 1))) {
      source.record(
          A,
          cites
              + version(1, 1, 10)
              + version(1, 2, 20)
              + version(1, 3, 30)
              + version(1, 4, 40)
              + progress(1, 100));
      eventually().until(() -> !source.explain(A, new RecordId("app", 1, 2)).complete());
      copy.record(A, cites + exportOf(source, "app"));

      check(source.explain(A, citing).complete(), "the source resolves it");
      assertThat(copy.explain(A, citing).missing()).isEmpty();
    }
  }

  /**
   * Each device keeps the first versions of two keys, which swept records replaced at 12 and 20 s,
   * but in the other order. So one export fits a history in which the first version of "a" was
   * current at 15 s, and one in which it was not.
   */
  @Test
  void aCitationByKeyThatAnExportCannotSettleHasExpiredInTheCopy() throws Exception {
    String history = versionsOf("app", "a", "b", "b", "a") + versionsOf("twin", "a", "b", "a", "b");
    List<Cause> kept = new ArrayList<>();
    for (String device : List.of("app", "twin")) {
      kept.addAll(List.of(new RecordId(device, 1, 1), new RecordId(device, 1, 2)));
    }
    RecordId ofApp = new RecordId("tor", 1, 2);
    RecordId ofTwin = new RecordId("tor", 1, 3);
    Tuple.Key key = Tuple.of("policy", Map.of("name", "a"), Map.of()).key();
    String cites =
        citing(new RecordId("tor", 1, 1), kept)
            + citing(ofApp, List.of(new Cause.ByKey("app", key)));
    String citesLate = citing(ofTwin, List.of(new Cause.ByKey("twin", key)));
    ClusterFolder folder = LocalCluster.create(directory.resolve("source"), 1);
    Config.DEFAULTS
        .overlaid("min_stay = 1s\npackets.age = 1h\ncounts.age = 1h\nchanges.age = 1h")
        .write(folder.path());
    try (SupervisedCluster source = new SupervisedCluster(folder);
        SupervisedCluster copy =
            new SupervisedCluster(LocalCluster.create(directory.resolve("copy"), 1))) {
      source.record(A, cites + history);
      eventually()
          .until(
              () ->
                  Stream.of("app", "twin")
                      .allMatch(device -> exportOf(source, device).contains("\"last_seq\":4")));
      assertThat(exportOf(source, "twin").replace("twin", "app"))
          .isEqualTo(exportOf(source, "app"));
      copy.record(A, cites + citesLate + exportOf(source, "app") + exportOf(source, "twin"));

      assertThat(source.explain(A, ofApp).missing()).isEmpty();
      assertThat(copy.explain(A, ofApp).missing())
          .containsExactly(new Missing("app", Reason.EXPIRED));
      assertThat(copy.explain(A, ofTwin).missing())
          .containsExactly(new Missing("twin", Reason.EXPIRED));
    }
  }

  /** Four versions of these keys, at 10, 11, 12 and 20 s, and then two more of each. */
  private String versionsOf(String device, String... firstKeys) {
    List<String> keys = Stream.concat(Stream.of(firstKeys), Stream.of("a", "b", "a", "b")).toList();
    int[] seconds = {10, 11, 12, 20, 30, 31, 40, 41};
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < seconds.length; i++) {
      Tuple tuple = Tuple.of("policy", Map.of("name", keys.get(i)), Map.of("version", i));
      RecordId id = new RecordId(device, 1, i + 1);
      lines.append(
          line(
              RecordJson.toJson(
                  new StateRecord(id, at(seconds[i]), Op.INSERT, tuple, "", List.of(), null))));
    }
    return lines + line(RecordJson.toJson(new RecordJson.Progress(device, 1, at(100))));
  }

  private String citing(RecordId id, List<Cause> causes) {
    Tuple entry = Tuple.of("entry", Map.of("n", id.seq()), Map.of());
    return line(
        RecordJson.toJson(new StateRecord(id, at(15), Op.DERIVE, entry, "r", causes, null)));
  }

  private static String exportOf(SupervisedCluster cluster, String device) {
    byte[] page = cluster.ask(A).get("export", Map.of("device", device, "expired", "name")).join();
    return Json.tree(page)
        .get("lines")
        .valueStream()
        .map(LaterExportsTest::line)
        .collect(Collectors.joining());
  }

  @Test
  void theTimeOfAnIncarnationThatItsSourceFreedHasExpired() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(LocalCluster.create(directory, 1))) {
      cluster.record(A, version(1, 1, 10) + progress(1, 100));
      cluster.record(
          A,
          version(3, 1, 140)
              + version(3, 2, 145)
              + expired(3, 3, 3, 150, 200)
              + version(3, 4, 160)
              + progress(3, 300));

      assertThat(tuples(cluster, A, 10, 100).missing()).isEmpty();
      assertThat(tuples(cluster, A, 120, 120).missing())
          .containsExactly(new Missing("app", Reason.EXPIRED));
    }
  }

  @Test
  void theTimeAfterANumberThatTheWriterSkippedStaysKnown() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(LocalCluster.create(directory, 1))) {
      cluster.record(A, version(1, 1, 10) + progress(1, 20) + version(7, 1, 30) + progress(7, 100));
      assertThat(tuples(cluster, A, 30, 100).missing()).isEmpty();

      cluster.record(A, expired(7, 2, 2, 150, 200) + version(7, 3, 160) + progress(7, 300));

      assertThat(tuples(cluster, A, 30, 100).missing()).isEmpty();
    }
  }

  @Test
  void aRestartThatHadYetToRecordItsTuplesAgainIsStillAGap() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(LocalCluster.create(directory, 1))) {
      cluster.record(
          A,
          version(1, 1, 10)
              + progress(1, 20)
              + progress(2, 30)
              + version(2, 1, 60)
              + progress(2, 100));
      assertThat(unknownToADiagnosis(cluster, 45)).contains(Reason.GAP);

      cluster.record(A, expired(2, 2, 2, 150, 200) + version(2, 3, 160) + progress(2, 300));

      assertThat(unknownToADiagnosis(cluster, 45)).contains(Reason.GAP);
      assertThat(unknownToADiagnosis(cluster, 60)).isEmpty();
      assertThat(unknownToADiagnosis(cluster, 201)).isEmpty();
    }
  }

  @Test
  void whatCameLaterIsNotDenied() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(LocalCluster.create(directory, 1))) {
      RecordId note = new RecordId("app", 1, 1);
      Tuple tuple = Tuple.of("note", Map.of(), Map.of());
      cluster.record(
          A,
          line(
                  RecordJson.toJson(
                      new StateRecord(note, at(10), Op.INSERT, tuple, "", List.of(), null)))
              + progress(1, 100)
              + expired(1, 2, 2, 150, 200)
              + version(1, 3, 160)
              + progress(1, 300));

      assertThat(cluster.explain(A, note).lagging())
          .containsExactly(new Lagging("app", Times.instant(at(300))));
      assertThat(tuples(cluster, A, 50, 50).records()).as("a table that it had later").isEmpty();
    }
  }

  private Optional<Reason> unknownToADiagnosis(SupervisedCluster cluster, int second) {
    long time = at(second);
    Read.Select policies = Read.Select.at("app", "policy", KeyFilter.ALL, time);
    return StableExpiry.ask(
        cluster.store(A).history(() -> start + Times.DAY),
        Times.instant(time),
        history -> new Marks(history).read(policies).coverage().unknownDuring(time, time));
  }

  private Listing tuples(SupervisedCluster cluster, String node, int since, int until) {
    Map<String, String> parameters =
        Map.of(
            "device",
            "app",
            "relation",
            "policy",
            "since",
            Times.format(at(since)),
            "until",
            Times.format(at(until)));
    return Json.read(cluster.ask(node).get("tuples", parameters).join(), Listing.class);
  }

  private long at(int second) {
    return start + second * SECOND;
  }

  private String version(long incarnation, long seq, int second) {
    Tuple policy = Tuple.of("policy", Map.of(), Map.of("since", second));
    RecordId id = new RecordId("app", incarnation, seq);
    return line(
        RecordJson.toJson(new StateRecord(id, at(second), Op.INSERT, policy, "", List.of(), null)));
  }

  private String expired(long incarnation, long firstSeq, long lastSeq, int second, int through) {
    RecordId first = new RecordId("app", incarnation, firstSeq);
    return line(new Expired(first, lastSeq, at(second), at(through), "").toJson());
  }

  private String progress(long incarnation, int second) {
    return line(RecordJson.toJson(new RecordJson.Progress("app", incarnation, at(second))));
  }

  private static String line(JsonNode json) {
    return Json.write(json) + "\n";
  }
}
