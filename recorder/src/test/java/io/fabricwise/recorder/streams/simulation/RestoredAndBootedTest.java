package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.recorder.store.Origin;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** C1133. */
class RestoredAndBootedTest extends Story {
  private static final long RESTORED_AT = T - HOUR + 123_456;

  private final Origin origin =
      new Origin(
          "monday", T - 2 * HOUR, RESTORED_AT, RESTORED_AT, Map.of(), Map.of(), List.of(), true);

  RestoredAndBootedTest() {
    List.of(a, b, c).forEach(machine -> machine.origin = origin);
    time.runFor(SECOND);
  }

  @Test
  void anAgentThatIsNumberedByTheClockIsStillKnownForOne() {
    List.of(a, b, c).forEach(Machine::cutPower);
    List.of(a, c).forEach(Machine::start);

    Device device = open(agent());
    device.insert(tuple(1), null);

    assertThat(time.runUntil(() -> device.acknowledgedSeq() >= 1, 10 * SECOND, 1000)).isTrue();
    assertThat(device.incarnation()).isGreaterThan(T);
    assertThat(gapBegins(device.incarnation())).isEqualTo(origin.takenAt());
    assertThat(gapBegins(T + SECOND)).as("a JSON writer's").isZero();
  }

  @Test
  void soAreTheDevicesThatItAddsAfterOneBootBesideADeadNode() {
    c.kill();
    time.runFor(2 * SECOND);
    a.stopCleanly();
    a.cutPower();
    a.start();
    time.runFor(3 * SECOND);
    Agent agent = agent();

    for (int n = 0; n < 12; n++) {
      Device device = outcome(agent.open("added-" + n));
      device.insert(tuple(1), null);

      assertThat(time.runUntil(() -> device.acknowledgedSeq() >= 1, 10 * SECOND, 1000)).isTrue();
      assertThat(device.incarnation()).isGreaterThan(T);
      assertThat(gapBegins(device.incarnation())).isEqualTo(origin.takenAt());
    }
  }

  private long gapBegins(long incarnation) {
    return origin.unknownBefore(DEVICE, new Coverage.Life(incarnation, T, 0, 1)).getFirst().from();
  }
}
