package io.fabricwise.simulator.run.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabricwise.simulator.run.check.Score.Grade;
import io.fabricwise.simulator.run.plan.Asking;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AskedEventTest {
  private static final String SCENARIO =
      """
      duration_s: 20
      fabric: {pod_groups: [{pods: 3, tors_per_pod: 2, planes: [0]}], spines_per_plane: 2}
      incidents:
      - questions: [{id: recorded, at: 15, src: 0, dst: 3, about: [0, 11], truth: {verdict: no_fault}}]
      """;

  @Test
  void aMissKeepsWhatItSaidWithoutItsProof(@TempDir Path folder) throws IOException {
    Asking asking = Plan.of(ScenarioReader.parse("test", SCENARIO)).questions().getFirst();
    ObjectNode answer = JsonNodeFactory.instance.objectNode().put("verdict", "unknown");
    answer.putArray("vertices").add(1);
    Path file = folder.resolve("asked.jfr");
    try (var recording = new Recording()) {
      recording.start();
      AskedEvent.record(new Asked(asking, 1, Score.RIGHT, null, "", ""), answer);
      AskedEvent.record(new Asked(asking, 2, Score.EXCUSED, null, "", ""), answer);
      AskedEvent.record(new Asked(asking, 3, new Score(Grade.FAILED, ""), null, "busy", ""), null);
      recording.dump(file);
    }

    assertThat(RecordingFile.readAllEvents(file))
        .filteredOn(event -> event.hasField("said") && event.getString("id").equals("recorded"))
        .extracting(event -> event.getString("said"))
        .containsExactlyInAnyOrder("", "{\"verdict\":\"unknown\"}", "busy");
    assertThat(answer.has("vertices")).isTrue();
  }
}
