package io.fabricwise.recorder.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.recorder.backup.Backup;
import io.fabricwise.recorder.backup.Restore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A feed is sent again, in two requests, into a cluster whose backup has only the first. Each
 * progress line names the seq at which that cluster ends, so only the restore speaks against it.
 */
@Timeout(600)
class ResentFeedTest {
  private static final String NODE = "recorder-0";

  @TempDir Path folder;

  private final Lines lines = new Lines(Times.of(Instant.now()) - Times.MINUTE);

  /** L923 and C928. */
  @Test
  void neitherALiveProgressLineNorARestartInBetweenKeepsTheRestOut() throws Exception {
    try (SupervisedCluster cluster = afterTheFirstRequest()) {
      String live = progress("app", Times.of(Instant.now()), 1);
      assertThat(cluster.ask(NODE).record(live.getBytes(UTF_8)).join().refusal()).isNotNull();
      cluster.stopAll();
      cluster.startAll();

      lines.time += Times.SECOND;
      String progressBetween = progress("app", lines.time, 1);
      String last = note(2);
      cluster.record(NODE, progressBetween + last);
      cluster.record(NODE, last + progress("app", Times.of(Instant.now()), 2));
      cluster.record(NODE, progress("app", Times.of(Instant.now()), 2));
    }
  }

  @Test
  void norDoesOneThatItsWriterHasKeptSinceBeforeTheRestore() throws Exception {
    try (SupervisedCluster cluster = afterTheFirstRequest()) {
      byte[] rest = note(2).getBytes(UTF_8);
      byte[] kept = progress("app", lines.time + Times.SECOND, 1).getBytes(UTF_8);
      var _ = SupervisedCluster.insist(cluster.ask(NODE), kept);

      assertThat(SupervisedCluster.insist(cluster.ask(NODE), rest).refusal()).isNull();
    }
  }

  @Test
  void norOfAStreamThatBeganAfterTheBackup() throws Exception {
    try (SupervisedCluster cluster = afterTheFirstRequest()) {
      long lost = cluster.store(NODE).origin().orElseThrow().takenAt();
      cluster.record(NODE, restated("repo", 1, lost));
      byte[] behindARepeat =
          (progress("repo", lost, 1) + progress("repo", lost + 2, 1)).getBytes(UTF_8);
      assertThat(SupervisedCluster.insist(cluster.ask(NODE), behindARepeat).refusal()).isNotNull();
      byte[] kept = progress("repo", lost + 2, 1).getBytes(UTF_8);

      assertThat(SupervisedCluster.insist(cluster.ask(NODE), kept).refusal()).isNotNull();
      cluster.record(NODE, restated("repo", 2, lost + 1) + progress("repo", lost + 2, 2));
    }
  }

  @Test
  void norOneThatComesWithARecordFromBeyondTheRest() throws Exception {
    try (SupervisedCluster cluster = afterTheFirstRequest()) {
      String rest = note(2);
      String kept = progress("app", lines.time + 1, 1) + restated("app", 3, lines.time + 2);

      assertThat(SupervisedCluster.insist(cluster.ask(NODE), kept.getBytes(UTF_8)).acknowledged())
          .isZero();
      cluster.record(NODE, rest);
    }
  }

  /** L1121. */
  @Test
  void norOneThatComesBeforeItsIncarnationsFirstRecord() throws Exception {
    try (SupervisedCluster cluster = afterTheFirstRequest()) {
      long lost = cluster.store(NODE).origin().orElseThrow().takenAt();
      byte[] kept = restarted(progress("app", lost + 2, 0)).getBytes(UTF_8);
      byte[] rest = restarted(restated("app", 1, lost + 1)).getBytes(UTF_8);
      var _ = SupervisedCluster.insist(cluster.ask(NODE), kept);

      assertThat(SupervisedCluster.insist(cluster.ask(NODE), rest).refusal()).isNull();
    }
  }

  /** L1232. */
  @Test
  void anotherDevicesLinesOpenNoIncarnation() throws Exception {
    String quiet = note("quiet", 1);
    String latest = quiet.lines().findFirst().orElseThrow() + "\n";
    try (var cluster = new SupervisedCluster(restoredWith(quiet + note(1)))) {
      long lost = cluster.store(NODE).origin().orElseThrow().takenAt();
      String kept = restarted(progress("app", lost + 2, 0));
      for (String request :
          List.of(
              latest + kept,
              quiet + kept,
              progress("new", lost + 2, 0) + restated("new", 1, lost + 1))) {
        assertThat(SupervisedCluster.insist(cluster.ask(NODE), request.getBytes(UTF_8)).refusal())
            .as(request)
            .isNotNull();
      }

      cluster.record(NODE, latest + progress("new", lost + 2, 0));
      cluster.record(NODE, restarted(restated("app", 1, lost + 1)) + restated("new", 1, lost + 1));
      cluster.record(NODE, quiet + progress("idle", lost, 0));
    }
  }

  /** L1255 and L1312. */
  @Test
  void anUnknownDevicesKeptLineInAnothersResendKeepsNothingOut() throws Exception {
    String resend = note(1);
    try (var cluster = new SupervisedCluster(restoredWith(resend))) {
      long lost = cluster.store(NODE).origin().orElseThrow().takenAt();
      var _ =
          SupervisedCluster.insist(
              cluster.ask(NODE), (resend + progress("new", lost + 2, 0)).getBytes(UTF_8));

      cluster.record(NODE, restated("new", 1, lost + 1));
    }
  }

  /** C1313. */
  @Test
  void aFeedGoesOnPastDevicesWithNoRecordYetAndMayBeSentOnceMore() throws Exception {
    String latest = recordAlone("app", 1);
    try (var cluster = new SupervisedCluster(restoredWith(latest))) {
      long lost = cluster.store(NODE).origin().orElseThrow().takenAt();
      String idle = progress("idle", lost, 0) + progress("idle", Times.of(Instant.now()), 0);
      String first = latest + progress("late", lost, 0) + progress("restarted", lost, 0) + idle;
      String second = restated("late", 1, lost + 1) + restarted(restated("restarted", 1, lost + 1));

      for (String request : List.of(first, second, first, second, first + second)) {
        assertThat(SupervisedCluster.insist(cluster.ask(NODE), request.getBytes(UTF_8)))
            .isEqualTo(new Recorded(request.lines().count(), null));
      }
      String named = latest + progress("new", lost, 1);
      assertThat(SupervisedCluster.insist(cluster.ask(NODE), named.getBytes(UTF_8)).refusal())
          .isNotNull()
          .matches(refusal -> refusal.reason().contains("hole"));
      cluster.record(NODE, restated("new", 1, lost - 1));
    }
  }

  /** C1370. What is left out vouches for nothing, so lost records still go in. */
  @Test
  void aDeviceThatWasLeftOutStopsNoLaterRequestUntilItHasARecord() throws Exception {
    String latest = recordAlone("app", 1);
    try (var cluster = new SupervisedCluster(restoredWith(latest))) {
      long lost = cluster.store(NODE).origin().orElseThrow().takenAt();
      String kept = progress("idle", lost + 2, 0);
      String live = progress("idle", Times.of(Instant.now()), 0);
      cluster.record(NODE, latest + kept + live);
      cluster.stopAll();
      cluster.startAll();

      for (String request : List.of(latest + live + latest, live + latest, live, kept)) {
        assertThat(SupervisedCluster.insist(cluster.ask(NODE), request.getBytes(UTF_8)))
            .isEqualTo(new Recorded(request.lines().count(), null));
      }
      byte[] named = after(live, 1).getBytes(UTF_8);
      assertThat(SupervisedCluster.insist(cluster.ask(NODE), named).refusal()).isNotNull();
      cluster.record(NODE, restated("idle", 1, lost));
      for (String bare : List.of(kept, live)) {
        assertThat(
                SupervisedCluster.insist(cluster.ask(NODE), after(bare, 1).getBytes(UTF_8))
                    .refusal())
            .isNotNull();
      }
      cluster.record(NODE, restated("idle", 2, lost + 1) + after(live, 2));
    }
  }

  /** L1238. */
  @Test
  void aLineKeptSinceAnEarlierRestoreIsNoLoadedHistory() throws Exception {
    ClusterFolder first = restoredWith(note(1));
    Path backup = folder.resolve("second-backup");
    long lost;
    try (SupervisedCluster cluster = new SupervisedCluster(first)) {
      lost = cluster.store(NODE).origin().orElseThrow().takenAt();
      new Backup(first, backup, EnumSet.of(StreamKind.STATE), (_, _) -> {}).take();
    }
    ClusterFolder second = LocalCluster.create(folder.resolve("second"), 1);
    new Restore(backup, (_, _) -> {}).into(second, second.names());
    try (SupervisedCluster cluster = new SupervisedCluster(second)) {
      cluster.record(NODE, restated("repo", 1, lost));
      byte[] kept = progress("repo", lost + 2, 1).getBytes(UTF_8);

      assertThat(SupervisedCluster.insist(cluster.ask(NODE), kept).refusal()).isNotNull();
    }
  }

  /** C1233. */
  @Test
  void aDeviceThatTheBackupLacksOpensAnIncarnationBesideItsOwnRecord() throws Exception {
    try (SupervisedCluster cluster = afterTheFirstRequest()) {
      long lost = cluster.store(NODE).origin().orElseThrow().takenAt();
      String record = restated("new", 1, lost + 1);

      cluster.record(NODE, progress("new", lost, 0) + record);
      cluster.record(NODE, record + restarted(progress("new", lost + 2, 0)));
    }
  }

  private static String after(String line, long seq) {
    return line.replace("\"after_seq\":0", "\"after_seq\":" + seq);
  }

  private static String restarted(String line) {
    return line.replace("\"incarnation\":1", "\"incarnation\":2");
  }

  /** L1059. */
  @Test
  void whatTheSourceRecordedUntilTheFirstStartMayBeHalfResentToo() throws Exception {
    ClusterFolder target = restoredWith(note(1));
    long meanwhile = Times.of(Instant.now());
    new SupervisedCluster(target).close();
    long afterwards = Times.of(Instant.now());
    try (SupervisedCluster cluster = new SupervisedCluster(target)) {
      cluster.record(NODE, restated("repo", 1, meanwhile) + progress("repo", meanwhile, 1));
      byte[] live = progress("repo", Times.of(Instant.now()), 1).getBytes(UTF_8);

      assertThat(SupervisedCluster.insist(cluster.ask(NODE), live).refusal()).isNotNull();
      cluster.record(NODE, restated("repo", 2, afterwards));
      cluster.record(NODE, progress("repo", Times.of(Instant.now()), 2));
    }
  }

  private static String restated(String device, long seq, long time) {
    RecordId id = new RecordId(device, 1, seq);
    var record = new StateRecord(id, time, Op.RESTATED, Gaps.RESTATED, "", List.of(), null);
    return Json.write(RecordJson.toJson(record)) + "\n";
  }

  /** C1006. Until then, it could be a lost one that is half sent again. */
  @Test
  void aStreamThatTheBackupLacksTakesProgressAloneOnceItHasARecordSinceTheRestore()
      throws Exception {
    try (SupervisedCluster cluster = afterTheFirstRequest()) {
      cluster.record(NODE, recordAlone("repo", 1));
      byte[] early = progress("repo", Times.of(Instant.now()), 1).getBytes(UTF_8);
      assertThat(SupervisedCluster.insist(cluster.ask(NODE), early).refusal()).isNotNull();

      lines.time = Times.of(Instant.now());
      cluster.record(NODE, recordAlone("repo", 2));
      byte[] later = progress("repo", lines.time, 2).getBytes(UTF_8);

      assertThat(SupervisedCluster.insist(cluster.ask(NODE), later).refusal()).isNull();
    }
  }

  private SupervisedCluster afterTheFirstRequest() throws Exception {
    String first = note(1);
    SupervisedCluster restored = new SupervisedCluster(restoredWith(first));
    restored.record(NODE, first);
    return restored;
  }

  private ClusterFolder restoredWith(String first) throws Exception {
    Path backup = folder.resolve("backup");
    try (var source = new SupervisedCluster(LocalCluster.create(folder.resolve("source"), 1))) {
      source.record(NODE, first);
      new Backup(source.folder, backup, EnumSet.allOf(StreamKind.class), (_, _) -> {}).take();
    }
    ClusterFolder target = LocalCluster.create(folder.resolve("target"), 1);
    new Restore(backup, (_, _) -> {}).into(target, target.names());
    return target;
  }

  private String note(int number) {
    return note("app", number);
  }

  private String note(String device, int number) {
    lines.derive(device, Tuple.of("note", Map.of("n", number), Map.of()));
    return lines.take();
  }

  private String recordAlone(String device, int number) {
    return note(device, number).lines().findFirst().orElseThrow() + "\n";
  }

  private static String progress(String device, long time, long afterSeq) {
    return Json.write(RecordJson.toJson(new RecordJson.Progress(device, 1, time), afterSeq)) + "\n";
  }
}
