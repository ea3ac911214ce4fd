package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Device;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.recorder.store.Origin;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** C1133. */
class RestoredAndBootedTest extends Story {
  @Test
  void anAgentThatIsNumberedByTheClockIsStillKnownForOne() {
    long restoredAt = T - HOUR + 123_456;
    Origin origin =
        new Origin(
            "monday", T - 2 * HOUR, restoredAt, restoredAt, Map.of(), Map.of(), List.of(), true);
    List.of(a, b, c).forEach(machine -> machine.origin = origin);
    time.runFor(SECOND);
    List.of(a, b, c).forEach(Machine::cutPower);
    List.of(a, c).forEach(Machine::start);

    Device device = open(agent());
    device.insert(tuple(1), null);

    assertThat(time.runUntil(() -> device.acknowledgedSeq() >= 1, 10 * SECOND, 1000)).isTrue();
    assertThat(device.incarnation()).isGreaterThan(T);
    assertThat(gapBegins(origin, device.incarnation())).isEqualTo(origin.takenAt());
    assertThat(gapBegins(origin, T + SECOND)).as("a JSON writer's").isZero();
  }

  private static long gapBegins(Origin origin, long incarnation) {
    return origin.unknownBefore(DEVICE, new Coverage.Life(incarnation, T, 0, 1)).getFirst().from();
  }
}
