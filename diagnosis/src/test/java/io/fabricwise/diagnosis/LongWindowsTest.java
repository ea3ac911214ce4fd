package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.model.packet.Outcome;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Ten times the changes in a window take about ten times the work, as told by what it allocates.
 */
class LongWindowsTest {
  private static final int APART_SECONDS = 4;

  /** Something that comes in one second, and goes two later. */
  enum Flap {
    HARMLESS_PERMIT,
    DENY,
    DENY_OF_A_PORT,
    LINK;

    void play(TinyFabric fabric, double second) {
      if (this == LINK) {
        RecordId cut = fabric.at(second).link(Op.INSERT, "agg-0-0", "spine-0-1");
        fabric.at(second + 0.001).underive("agg-0-0", member(2, "spine-0-1"), cut);
        RecordId back = fabric.at(second + 2).link(Op.DELETE, "agg-0-0", "spine-0-1");
        fabric.derive("agg-0-0", member(2, "spine-0-1"), back);
        return;
      }
      Tuple deny = deny(rack(2), this == DENY_OF_A_PORT ? 22 : 0);
      Tuple entry =
          this == HARMLESS_PERMIT
              ? Tuple.of("acl", deny.keyFields(), Map.of("action", "permit"))
              : deny;
      fabric.derive("tor-2", entry, fabric.at(second).addLine(11));
      fabric.underive("tor-2", entry, fabric.at(second + 2).removeLine(11));
    }
  }

  private static long bytesToAnswer(Flap flap, int times) {
    TinyFabric fabric = new TinyFabric();
    int end = APART_SECONDS * (times + 1);
    for (int second = 0; second < end; second++) {
      fabric.traffic(second, 1_000, flap == Flap.DENY && second % APART_SECONDS < 2 ? 0 : 1_000);
      if (flap == Flap.DENY && second % APART_SECONDS < 2) {
        fabric.count("tor-2", second, Outcome.ACL_DENY, 1_000);
      }
    }
    for (int i = 0; i <= times; i++) {
      flap.play(fabric, APART_SECONDS * i);
    }
    History history = fabric.through(end + 10);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Answer answer =
        new Diagnoser().why(history, Question.of("0", "2").during(instant(3), instant(end)));
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(answer.missing()).isEmpty();
    return bytes;
  }

  @ParameterizedTest
  @EnumSource
  void workGrowsWithTheChanges(Flap flap) {
    // A JVM's first answer also pays for loading classes.
    var _ = bytesToAnswer(flap, 100);

    assertThat(bytesToAnswer(flap, 1_000)).isLessThan(15 * bytesToAnswer(flap, 100));
  }
}
