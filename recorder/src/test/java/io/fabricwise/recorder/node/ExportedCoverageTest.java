package io.fabricwise.recorder.node;

import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.streams.simulation.Batches;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A copy from exports vouches for what its source did, and for nothing that exports leave out. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ExportedCoverageTest {
  private static final String A = "recorder-0";
  private final long start = (Times.of(Instant.now()) / Times.SECOND - 600) * Times.SECOND;

  @TempDir static Path directory;
  private static SupervisedCluster source;
  private static SupervisedCluster copy;

  @BeforeAll
  static void startClusters() throws Exception {
    source = new SupervisedCluster(LocalCluster.create(directory.resolve("source"), 1));
    copy = new SupervisedCluster(LocalCluster.create(directory.resolve("copy"), 3));
  }

  @AfterAll
  static void stop() throws Exception {
    source.close();
    copy.close();
  }

  @Test
  void countsThatTheSourceHadHaveExpiredInTheCopy() throws Exception {
    for (int run = 1; run <= 2; run++) {
      source.record(A, restated("tor", run, 100 * run) + progress("tor", run, 100 * run + 50));
      count(source, "tor", run);
    }
    copy.record(A, export(source, "tor"));
    source.record(A, progress("tor", 2, 280, 1));
    String lines = export(source, "tor");
    assertThat(export(source, Map.of("device", "tor"))).isEqualTo(lines);

    copy.record(A, lines);
    source.record(A, lines);
    copy.stop(A);
    copy.wipe(A);
    copy.startAll();

    assertThat(export(copy, "tor")).isEqualTo(lines);
    assertThat(coverage(copy, "tor", StreamKind.COUNTS).unknownDuring(at(270), at(280)))
        .contains(Reason.EXPIRED);
    assertThat(coverage(copy, "tor", StreamKind.COUNTS).began()).isEqualTo(at(100));
    assertThat(coverage(source, "tor", StreamKind.COUNTS).expiredBefore()).isZero();
  }

  @Test
  void anIncarnationBeginsWhenItDidThoughItsFirstRecordCameLaterOrNever() {
    source.record(
        A, progress("quiet", 1, 0, 0) + restated("quiet", 1, 30) + progress("quiet", 1, 49));
    source.record(A, progress("quiet", 2, 50, 0) + progress("quiet", 2, 100, 0));

    copy.record(A, export(source, "quiet"));
    copy.record(A, export(source, "quiet"));

    assertThat(export(copy, "quiet")).isEqualTo(export(source, "quiet"));
    assertThat(coverage(copy, "quiet", StreamKind.STATE))
        .isEqualTo(coverage(source, "quiet", StreamKind.STATE));
  }

  @Test
  void theDefaultsKeepAnIncarnationsBeginningToo() {
    source.record(A, progress("idle", 1, 0, 0) + progress("idle", 1, 50, 0));

    assertThat(export(source, Map.of("device", "idle"))).isEqualTo(export(source, "idle"));
  }

  /** L1058. */
  @Test
  void earlierCountsThatTheCopyHasFromABackupStay() {
    for (SupervisedCluster cluster : List.of(source, copy)) {
      cluster.record(A, restated("leaf", 1, 100) + progress("leaf", 1, 150));
      count(cluster, "leaf", 1);
    }
    source.record(A, restated("leaf", 2, 200) + progress("leaf", 2, 250));
    count(source, "leaf", 2);

    copy.record(A, export(source, "leaf"));

    Coverage counts = coverage(copy, "leaf", StreamKind.COUNTS);
    assertThat(counts.expiredBefore()).isZero();
    assertThat(counts.unknownDuring(at(200), at(200))).contains(Reason.EXPIRED);
    assertThat(counts.unknownDuring(at(250), at(250))).contains(Reason.EXPIRED);
  }

  private void count(SupervisedCluster cluster, String device, int run) {
    Batch counts =
        Batches.batch(device, 1, Batches.countsBlock(at(100 * run)))
            .setIncarnation(run)
            .setKind(Kind.KIND_COUNTS)
            .setBegan(at(100 * run))
            .build();
    eventually()
        .until(
            () ->
                cluster.streams(A).append(Batches.frame(List.of(counts))).join().getRefusalsCount()
                    == 0);
  }

  private static Coverage coverage(SupervisedCluster cluster, String device, StreamKind kind) {
    Set<StreamKind> all = EnumSet.allOf(StreamKind.class);
    eventually()
        .until(
            () -> cluster.streams(A).refresh(List.of(device), all, Times.MINUTE).join().isEmpty());
    return cluster.store(A).history(() -> 0).coverage(device, kind);
  }

  private static String export(SupervisedCluster cluster, String device) {
    return export(cluster, Map.of("device", device, "expired", "name"));
  }

  private static String export(SupervisedCluster cluster, Map<String, String> asked) {
    ExportPage page =
        eventually()
            .until(
                () -> Json.read(cluster.ask(A).get("export", asked).join(), ExportPage.class),
                each -> each.incomplete() == null);
    return page.lines().stream().map(line -> Json.write(line) + "\n").collect(Collectors.joining());
  }

  private String restated(String device, long incarnation, int second) {
    RecordId id = new RecordId(device, incarnation, 1);
    return Json.write(
            RecordJson.toJson(
                new StateRecord(id, at(second), Op.RESTATED, Gaps.RESTATED, "", List.of(), null)))
        + "\n";
  }

  private String progress(String device, long incarnation, int second) {
    return Json.write(RecordJson.toJson(new RecordJson.Progress(device, incarnation, at(second))))
        + "\n";
  }

  private String progress(String device, long incarnation, int second, long afterSeq) {
    var progress = new RecordJson.Progress(device, incarnation, at(second));
    return Json.write(RecordJson.toJson(progress, afterSeq)) + "\n";
  }

  private long at(int second) {
    return start + second * Times.SECOND;
  }
}
