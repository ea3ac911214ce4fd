package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.recorder.streams.Streams.NodeStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AbsencesTest {
  private static final NodeStatus DOWN = new NodeStatus("b", false, true);
  private static final NodeStatus BEHIND = new NodeStatus("b", true, false);
  private static final NodeStatus LEVEL = new NodeStatus("b", true, true);

  private final Absences absences = new Absences();

  @Test
  void packetsAreCachedFromALastingAbsenceUntilTheNeighbourHasCaughtUp() {
    assertThat(at(0, DOWN)).isFalse();
    assertThat(at(10, DOWN)).isTrue();
    assertThat(at(50, BEHIND)).isTrue();
    assertThat(at(70, LEVEL)).isFalse();
  }

  @Test
  void notForOneThatHasOnlyStalled() {
    assertThat(at(0, DOWN)).isFalse();
    assertThat(at(1, BEHIND)).isFalse();
    assertThat(at(10, BEHIND)).isFalse();
  }

  @Test
  void norForALongOutageOrAStranger() {
    NodeStatus stranger = new NodeStatus("z", false, true);
    assertThat(at(0, stranger)).isFalse();
    assertThat(at(10, stranger)).isFalse();
    assertThat(at(10, DOWN)).isFalse();
    assertThat(at(600, DOWN)).isFalse();
  }

  private boolean at(int seconds, NodeStatus node) {
    return absences.awaitsACopy(List.of(node), Set.of("b"), seconds * SECOND);
  }
}
