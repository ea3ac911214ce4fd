package io.fabricwise.recorder.node;

import static io.fabricwise.model.Checks.check;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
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
import io.fabricwise.model.StreamKind;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
   * but in the other order. So the first version of "a" was current at 15 s on only one of them,
   * and only {@code lasted} and {@code precedes}, which older exports lack, tell them apart.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCitationByKeyThatAnExportCannotSettleHasExpiredInTheCopy(boolean withLasted)
      throws Exception {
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
      assertThat(withoutLasted(exportOf(source, "twin")).replace("twin", "app"))
          .isEqualTo(withoutLasted(exportOf(source, "app")));
      String exports = exportOf(source, "app") + exportOf(source, "twin");
      copy.record(A, cites + citesLate + (withLasted ? exports : withoutLasted(exports)));

      assertThat(source.explain(A, ofApp).missing()).isEmpty();
      assertThat(copy.explain(A, ofApp).missing())
          .isEqualTo(withLasted ? List.of() : List.of(new Missing("app", Reason.EXPIRED)));
      assertThat(copy.explain(A, ofTwin).missing())
          .containsExactly(new Missing("twin", Reason.EXPIRED));
    }
  }

  private static String withoutLasted(String export) {
    return export.replaceAll(",\"lasted\":\"[^\"]*\"|,\"precedes\":\\d+", "");
  }

  /**
   * A fifth of the citations keep their versions, and the rest come after the sweep. One copy also
   * holds the first records from before it, so it stores no line that speaks for them. It may say
   * "expired" more often, but never names another version.
   */
  @Test
  void copiesOfRandomHistoriesResolveCitationsAsTheirSourceDoes() throws Exception {
    Random random = new Random(70);
    List<String> devices = IntStream.range(0, 4).mapToObj(i -> "app-" + i).toList();
    StringBuilder history = new StringBuilder();
    StringBuilder early = new StringBuilder();
    Map<RecordId, RecordId> meant = new LinkedHashMap<>();
    ListMultimap<String, String> cites = ArrayListMultimap.create();
    for (int second = 1; second <= 60; second++) {
      for (String device : devices) {
        RecordId id = new RecordId(device, (second + 29) / 30, (second - 1) % 30 + 1);
        Tuple tuple = Tuple.of("policy", keyOf(id), Map.of("version", second));
        String version =
            line(
                RecordJson.toJson(
                    new StateRecord(id, at(10 * second), Op.INSERT, tuple, "", List.of(), null)));
        history.append(version);
        early.append(second <= 12 ? version : "");
        if (id.seq() == 30) {
          history.append(
              line(
                  RecordJson.toJson(
                      new RecordJson.Progress(device, id.incarnation(), at(10 * second + 9)))));
        }
        Map<String, Integer> key = keyOf(id.withSeq(1 + random.nextLong(id.seq())));
        RecordId current = id;
        while (!keyOf(current).equals(key)) {
          current = current.withSeq(current.seq() - 1);
        }
        String by = random.nextInt(5) == 0 ? "tor" : "late";
        RecordId citing = new RecordId(by, 1, cites.get(by).size() + 1);
        Cause cause = new Cause.ByKey(device, Tuple.Key.of("policy", key));
        cites.put(by, citing(citing, List.of(cause), 10 * second + 5));
        meant.put(citing, current);
      }
    }
    String kept = String.join("", cites.get("tor"));
    String late = String.join("", cites.get("late"));
    ClusterFolder folder = LocalCluster.create(directory.resolve("source"), 1);
    Config.DEFAULTS
        .overlaid("min_stay = 1s\npackets.age = 1h\ncounts.age = 1h\nchanges.age = 1h")
        .write(folder.path());
    try (SupervisedCluster source = new SupervisedCluster(folder);
        SupervisedCluster copy = lone("copy");
        SupervisedCluster copyOfCopy = lone("copy-of-copy");
        SupervisedCluster fuller = lone("fuller")) {
      source.record(A, kept + history);
      eventually()
          .until(
              () ->
                  devices.stream()
                      .map(
                          each -> source.store(A).history(() -> 0).coverage(each, StreamKind.STATE))
                      .allMatch(coverage -> coverage.expiredBefore() > at(600)));
      source.record(A, late);
      copy.record(A, kept + late);
      copyOfCopy.record(A, kept + late);
      fuller.record(A, kept + late + early);
      for (String device : devices) {
        copy.record(A, exportOf(source, device));
        copyOfCopy.record(A, exportOf(copy, device));
        fuller.record(A, exportOf(source, device));
      }

      List<Boolean> resolved = new ArrayList<>();
      meant.forEach(
          (citing, version) -> {
            List<RecordId> inSource = causesIn(source, citing);
            resolved.add(!inSource.isEmpty());
            assertThat(causesIn(copy, citing)).as("%s", citing).isEqualTo(inSource);
            assertThat(causesIn(copyOfCopy, citing)).as("%s", citing).isEqualTo(inSource);
            assertThat(causesIn(fuller, citing)).isSubsetOf(version);
          });
      assertThat(resolved).contains(true, false);
    }
  }

  private static Map<String, Integer> keyOf(RecordId id) {
    return Map.of("name", new SplittableRandom(id.toString().hashCode()).nextInt(5));
  }

  private SupervisedCluster lone(String name) throws Exception {
    return new SupervisedCluster(LocalCluster.create(directory.resolve(name), 1));
  }

  private static List<RecordId> causesIn(SupervisedCluster cluster, RecordId citing) {
    return cluster.explain(A, citing).vertices().stream()
        .filter(vertex -> vertex.id().equals(citing))
        .flatMap(vertex -> vertex.causes().stream())
        .toList();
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
    return citing(id, causes, 15);
  }

  private String citing(RecordId id, List<Cause> causes, int second) {
    Tuple entry = Tuple.of("entry", Map.of("n", id.seq()), Map.of());
    return line(
        RecordJson.toJson(new StateRecord(id, at(second), Op.DERIVE, entry, "r", causes, null)));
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
              + line(RecordJson.toJson(new RecordJson.Progress("app", 2, at(30)), 0))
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
