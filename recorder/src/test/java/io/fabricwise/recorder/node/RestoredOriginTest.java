package io.fabricwise.recorder.node;

import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.recorder.backup.Backup;
import io.fabricwise.recorder.backup.Restore;
import io.fabricwise.recorder.store.DamagedStoreException;
import io.fabricwise.recorder.store.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the nodes know of their restore is one and the same, and is checked when it is read. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class RestoredOriginTest {
  private static final String A = "recorder-0";
  private static final String C = "recorder-2";

  @TempDir static Path shared;
  @TempDir Path directory;
  private ClusterFolder target;

  @BeforeAll
  static void takeBackup() throws Exception {
    try (SupervisedCluster source =
        new SupervisedCluster(LocalCluster.create(shared.resolve("source"), 1))) {
      Lines lines = new Lines(Times.of(Instant.now()) - Times.HOUR);
      lines.derive("app", Tuple.of("note", Map.of(), Map.of()));
      source.record(A, lines.take());
      new Backup(source.folder, shared.resolve("backup"), Set.of(StreamKind.STATE), (_, _) -> {})
          .take();
    }
  }

  @BeforeEach
  void restoreHostByHost() throws Exception {
    target = LocalCluster.create(directory, 3);
    for (String node : target.names()) {
      restore(List.of(node));
    }
  }

  @Test
  void hostsThatWereRestoredOneByOneGoByTheLast() throws Exception {
    Origin last = originOf(C).asAgreed();

    try (SupervisedCluster cluster = new SupervisedCluster(target)) {
      target.names().forEach(node -> assertThat(cluster.store(node).origin()).contains(last));
    }
  }

  @Test
  void hostsThatAnEarlierReleaseLeftAtOddsKnowAnAgentByTheNumberOfAny() throws Exception {
    Origin first = originOf(A);
    for (int i = 0; i < 3; i++) {
      Origin own =
          new Origin(
              first.backup(),
              first.takenAt(),
              first.restoredAt() + i,
              first.leastIncarnation() + i,
              first.lengths(),
              first.marks(),
              List.of(),
              true);
      Path data = target.dataDir(target.names().get(i));
      Files.writeString(data.resolve("restored.json"), Json.write(own) + "\n");
      Files.writeString(data.resolve("FORMAT"), "fabricwise store 5\n");
    }

    try (SupervisedCluster _ = new SupervisedCluster(target)) {
      eventually()
          .until(() -> originOf(A).equals(originOf(C)) && originOf(C).earlier().size() == 2);
    }

    Coverage.Life agent = new Coverage.Life(first.leastIncarnation(), Long.MAX_VALUE, 0, 1);
    assertThat(originOf(C).unknownBefore("new", agent))
        .extracting(Coverage.Hole::from)
        .containsExactly(first.takenAt());
    // Earlier releases would take the file for damage, so the label has to keep them out.
    assertThat(target.dataDir(C).resolve("FORMAT")).content().doesNotContain("store 4", "store 5");
  }

  @Test
  void aCommandThatKnowsNothingOfRestoresIsGivenTheirGapsAsAnIncarnation() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(target)) {
      Origin origin = cluster.store(A).origin().orElseThrow();
      RecordId id = new RecordId("new", origin.leastIncarnation(), 1);
      StateRecord first =
          new StateRecord(
              id, cluster.streams(A).now(), Op.RESTATED, Gaps.RESTATED, "", List.of(), null);
      cluster.record(A, Json.write(RecordJson.toJson(first)));

      JsonNode streams =
          Json.tree(cluster.ask(A).get("backup/streams", Map.of("device", "new")).join())
              .get("streams");

      assertThat(streams.findValues("incarnation"))
          .extracting(JsonNode::asLong)
          .containsExactly(id.incarnation() - 1, id.incarnation());
      assertThat(streams.at("/0/mark/time").asLong()).isEqualTo(origin.takenAt() - 1);
    }
  }

  @Test
  void suchACommandAlsoKeepsTheGapOfADeviceThatHasYetToReturn() throws Exception {
    Path backup = directory.resolve("second-backup");
    try (SupervisedCluster _ = new SupervisedCluster(target)) {
      new Backup(target, backup, Set.of(StreamKind.STATE), (_, _) -> {}).take();
    }
    Path manifest = backup.resolve("backup.json");
    ObjectNode contents = (ObjectNode) Json.tree(Files.readAllBytes(manifest)).get("contents");
    contents.remove("restores");
    String sum = Hashing.sha256().hashString(Json.write(contents), UTF_8).toString();
    Files.writeString(
        manifest, Json.write(Map.of("format", "1.1", "sha256", sum, "contents", contents)));
    ClusterFolder second = LocalCluster.create(directory.resolve("second"), 1);

    new Restore(backup, (_, _) -> {}).into(second, second.names());

    Origin origin = requireNonNull(Origin.read(second.dataDir(A)));
    long lost = originOf(A).takenAt();
    assertThat(
            origin.unknownBefore(
                "late", new Coverage.Life(origin.leastIncarnation(), Long.MAX_VALUE, 0, 1)))
        .anyMatch(gap -> gap.from() <= lost);
  }

  /** C1532. The command of 1c5b57d saves both the restores and the incarnation. */
  @Test
  void aBackupThatHasAGapInBothFormsHasItOnce() throws Exception {
    Path backup = directory.resolve("second-backup");
    JsonNode streams;
    try (SupervisedCluster cluster = new SupervisedCluster(target)) {
      RecordId id =
          new RecordId("new", cluster.store(A).origin().orElseThrow().leastIncarnation(), 1);
      StateRecord opening =
          new StateRecord(
              id, cluster.streams(A).now(), Op.RESTATED, Gaps.RESTATED, "", List.of(), null);
      cluster.record(A, Json.write(RecordJson.toJson(opening)));
      new Backup(target, backup, Set.of(StreamKind.STATE), (_, _) -> {}).take();
      streams =
          Json.tree(cluster.ask(A).get("backup/streams", Map.of("device", "new")).join())
              .get("streams");
    }
    Path manifest = backup.resolve("backup.json");
    JsonNode contents = Json.tree(Files.readAllBytes(manifest)).get("contents");
    ((ObjectNode) contents.at("/devices/1")).set("streams", streams);
    String sum = Hashing.sha256().hashString(Json.write(contents), UTF_8).toString();
    Files.writeString(
        manifest, Json.write(Map.of("format", "2.1", "sha256", sum, "contents", contents)));
    ClusterFolder second = LocalCluster.create(directory.resolve("second"), 1);

    new Restore(backup, (_, _) -> {}).into(second, second.names());

    try (SupervisedCluster cluster = new SupervisedCluster(second)) {
      assertThat(cluster.store(A).history(() -> 0).coverage("new", StreamKind.STATE).holes())
          .extracting(Coverage.Hole::from)
          .containsExactly(originOf(A).takenAt());
    }
  }

  /** W1235. */
  @Test
  void aLostWritersReturnIsARestartAndSoAGapUntilItHasRestated() throws Exception {
    String line = "{\"device\":\"lost\",\"incarnation\":2,\"time\":\"%s\",%s}";
    String note = "\"seq\":1,\"op\":\"insert\",\"relation\":\"note\",\"key\":{},\"value\":{}";
    try (SupervisedCluster cluster = new SupervisedCluster(target)) {
      long back = cluster.streams(A).now() - Times.MINUTE;
      long whole = back + 6 * Times.SECOND;
      Callable<Coverage> coverage =
          () -> cluster.store(A).history(() -> 0).coverage("lost", StreamKind.STATE);

      cluster.record(A, line.formatted(Times.instant(back), note));
      Coverage begun = eventually().until(coverage, it -> it.began() == back);
      assertThat(begun.beganUnannounced(begun.lives().getFirst())).isTrue();

      cluster.record(A, line.formatted(Times.instant(whole), "\"seq\":2,\"op\":\"restated\""));
      assertThat(eventually().until(coverage, it -> it.lives().getFirst().lastSeq() == 2).holes())
          .extracting(Coverage.Hole::to)
          .containsExactly(back, whole);
    }
  }

  @Test
  void aLostAgentsGapLastsUntilItReturns() throws Exception {
    assertGapLastsUntilAReturnAfter(Times.MINUTE);
    assertGapLastsUntilAReturnAfter(6 * Times.DAY);
  }

  @Test
  void evenAfterMoreThanAWeek() throws Exception {
    assertGapLastsUntilAReturnAfter(8 * Times.DAY);
  }

  private void assertGapLastsUntilAReturnAfter(long micros) throws IOException {
    Origin origin = originOf(A);
    long back = origin.restoredAt() + micros;

    assertThat(
            origin.unknownBefore(
                "monitor", new Coverage.Life(origin.leastIncarnation(), back, 0, 1)))
        .anyMatch(gap -> gap.to() == back);
  }

  @Test
  void anyFlippedBitIsNoticed() throws Exception {
    Path file = target.dataDir(C).resolve("restored.json");
    byte[] sound = Files.readAllBytes(file);
    for (int bit = 0; bit < 8 * sound.length; bit++) {
      byte[] flipped = sound.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(file, flipped);

      assertThatThrownBy(() -> originOf(C))
          .isInstanceOf(DamagedStoreException.class)
          .hasMessageContaining("restored.json");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRestoreThatHadFinishedSomeOfItsNodesCanBeRepeated(int finished) throws Exception {
    for (String node : target.names().subList(finished, 3)) {
      Files.writeString(target.dataDir(node).resolve("restore.unfinished"), "");
    }

    restore(target.names());

    for (String node : target.names()) {
      Restore.checkNotInterrupted(target, node);
      assertThat(originOf(node)).isEqualTo(originOf(A));
    }
  }

  @Test
  void butNotOverANodeThatHasRun() throws Exception {
    new SupervisedCluster(target).close();
    Files.writeString(target.dataDir(C).resolve("restore.unfinished"), "");

    assertThatThrownBy(() -> restore(target.names())).hasMessageContaining("already has data");
  }

  /** C1061. */
  @Test
  void aHostThatIsGivenAnotherBackupLaterIsToldToEmptyOnlyItself() throws Exception {
    Path other = directory.resolve("other-backup");
    try (var source = new SupervisedCluster(LocalCluster.create(directory.resolve("other"), 1))) {
      new Backup(source.folder, other, Set.of(StreamKind.STATE), (_, _) -> {}).take();
    }
    try (SupervisedCluster cluster = new SupervisedCluster(target)) {
      cluster.stopAll();
      cluster.wipe(A);
      new Restore(other, (_, _) -> {}).into(target, List.of(A));
      cluster.start(C);
      cluster.start(A);

      assertThat(eventually().until(cluster.failures::poll, Objects::nonNull))
          .hasMessageContaining("Empty its data folder");
    }
  }

  private void restore(List<String> nodes) throws IOException {
    new Restore(shared.resolve("backup"), (_, _) -> {}).into(target, nodes);
  }

  private Origin originOf(String node) throws IOException {
    return requireNonNull(Origin.read(target.dataDir(node)));
  }
}
