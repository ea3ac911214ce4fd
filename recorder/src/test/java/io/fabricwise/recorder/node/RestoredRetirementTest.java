package io.fabricwise.recorder.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.api.ChangeList;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.backup.Backup;
import io.fabricwise.recorder.backup.Restore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** W1531. A device that is retired in a backup may have come back in the time that is lost. */
@Timeout(600)
class RestoredRetirementTest {
  private static final String NODE = "recorder-0";
  private static final List<String> DEVICES = List.of("away", "next", "skips");

  @TempDir Path folder;

  private final long retired = Times.of(Instant.now()) - Times.MINUTE;

  @Test
  void itHasAGapFromTheBackupIfItReturnsWithAnIncarnationLeftOut() throws Exception {
    Path backup = folder.resolve("backup");
    try (var source = new SupervisedCluster(LocalCluster.create(folder.resolve("source"), 1))) {
      DEVICES.forEach(device -> source.record(NODE, changeAndRetire(device)));
      new Backup(source.folder, backup, Set.of(StreamKind.STATE), (_, _) -> {}).take();
    }
    ClusterFolder target = LocalCluster.create(folder.resolve("target"), 1);
    new Restore(backup, (_, _) -> {}).into(target, target.names());

    try (var restored = new SupervisedCluster(target);
        var copy = new SupervisedCluster(LocalCluster.create(folder.resolve("copy"), 1))) {
      long lost = restored.store(NODE).origin().orElseThrow().takenAt();
      long back = restored.streams(NODE).now();
      restored.record(NODE, comeBack("next", 3, back));
      restored.record(NODE, comeBack("skips", 9, back));
      DEVICES.forEach(device -> copy.record(NODE, export(restored, device)));

      for (SupervisedCluster cluster : List.of(restored, copy)) {
        assertThat(missing(cluster, retired + 1, lost - 2)).isEmpty();
        assertThat(missing(cluster, lost + 1, lost + 2))
            .containsExactly(new Missing("skips", Reason.GAP));
      }
      assertThat(export(copy, "skips")).isEqualTo(export(restored, "skips"));
    }
  }

  private String changeAndRetire(String device) {
    Tuple down = Tuple.of(Relations.SWITCH_DOWN, Map.of("switch", "tor-1"), Map.of());
    Tuple gap = Gaps.gap(StreamKind.STATE, retired, retired, "retired");
    Tuple gone = Tuple.of(Relations.RETIRED, Map.of(), Map.of());
    return line(new RecordId(device, 1, 1), retired - Times.MINUTE, Op.INSERT, down)
        + line(new RecordId(device, 2, 1), retired, Op.GAP, gap)
        + line(new RecordId(device, 2, 2), retired, Op.INSERT, gone)
        + Json.write(RecordJson.toJson(new RecordJson.Progress(device, 2, retired)));
  }

  private static String comeBack(String device, long incarnation, long time) {
    return line(new RecordId(device, incarnation, 1), time, Op.RESTATED, Gaps.RESTATED)
        + Json.write(RecordJson.toJson(new RecordJson.Progress(device, incarnation, time)));
  }

  private static String line(RecordId id, long time, Op op, Tuple tuple) {
    return Json.write(RecordJson.toJson(new StateRecord(id, time, op, tuple, "", List.of(), null)))
        + "\n";
  }

  private static String export(SupervisedCluster cluster, String device) {
    byte[] page = cluster.ask(NODE).get("export", Map.of("device", device)).join();
    return Json.read(page, ExportPage.class).lines().stream()
        .map(Json::write)
        .collect(joining("\n"));
  }

  private static List<Missing> missing(SupervisedCluster cluster, long since, long until) {
    Map<String, String> window = Map.of("since", Times.format(since), "until", Times.format(until));
    return Json.readReply(cluster.ask(NODE).get("changes", window).join(), ChangeList.class)
        .missing();
  }
}
