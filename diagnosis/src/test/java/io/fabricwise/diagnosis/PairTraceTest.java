package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static io.fabricwise.model.packet.Outcome.ACL_DENY;
import static io.fabricwise.model.packet.Outcome.DELIVERED;
import static io.fabricwise.model.packet.Outcome.LOOP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.PairTrace;
import io.fabricwise.model.answer.PairTrace.Way;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

class PairTraceTest {
  private static final Question PAIR = Question.of("0", "2");

  private final TinyFabric fabric = new TinyFabric();

  private static PairTrace at(History history, double seconds) {
    return new Diagnoser().trace(history, PAIR.during(null, instant(seconds)));
  }

  @Test
  void aHealthyPairHasOneMergedWayInEachDirection() {
    PairTrace trace = new Diagnoser().trace(fabric.through(10), PAIR);

    assertThat(trace.complete()).isTrue();
    assertThat(trace.at()).isEqualTo(instant(10));
    List<List<String>> hops =
        List.of(
            List.of("tor-0"),
            List.of("agg-0-0", "agg-0-1"),
            List.of("spine-0-0", "spine-0-1", "spine-1-0", "spine-1-1"),
            List.of("agg-1-0", "agg-1-1"),
            List.of("tor-2"));
    assertThat(trace.forward())
        .extracting(Way::outcome, Way::share, Way::hops)
        .containsExactly(tuple(DELIVERED, 1.0, hops));
    assertThat(trace.reply()).extracting(Way::hops).containsExactly(hops.reversed());
    assertThat(trace.forward().getFirst().path())
        .containsExactly("tor-0", "agg-0-0", "spine-0-0", "agg-1-0", "tor-2");
  }

  @Test
  void aDenyShowsOnlyWhileItStandsAndOnlyInItsDirection() {
    RecordId entry =
        fabric.derive("agg-1-0", deny(rack(2).upperHalf(), 0), fabric.at(5).addLine(12));
    fabric.underive("agg-1-0", deny(rack(2).upperHalf(), 0), fabric.at(20).removeLine(12));
    History history = fabric.through(60);

    PairTrace during = at(history, 5);

    Way denied = during.forward().getFirst();
    assertThat(denied.outcome()).isEqualTo(ACL_DENY);
    assertThat(denied.share()).isEqualTo(0.25);
    assertThat(denied.hops().get(1)).containsExactly("agg-0-0");
    assertThat(denied.headers()).containsExactly("10.0.0.0/24 to 10.0.2.128/25");
    assertThat(denied.entries().getLast()).isEqualTo(entry);
    assertThat(during.forward().stream().mapToDouble(Way::share).sum()).isEqualTo(1);
    assertThat(during.reply()).extracting(Way::outcome).containsExactly(DELIVERED);
    for (double whole : List.of(4.999999, 20.0, 600.0)) {
      assertThat(at(history, whole).forward()).extracting(Way::outcome).containsExactly(DELIVERED);
    }
  }

  @Test
  void aPortNarrowsTheWayThere() {
    fabric.derive("tor-2", deny(rack(2), 22), fabric.at(5).addLine(12));
    History history = fabric.through(10);

    assertThat(new Diagnoser().trace(history, PAIR.narrowed(22, null, null)).forward())
        .extracting(Way::outcome, Way::share)
        .containsExactly(tuple(ACL_DENY, 1.0));
    assertThat(new Diagnoser().trace(history, PAIR.narrowed(80, null, null)).forward())
        .extracting(Way::outcome, Way::share)
        .containsExactly(tuple(DELIVERED, 1.0));
  }

  @Test
  void aLoopEndsWithTheSwitchThatItComesBackTo() {
    fabric.derive("agg-0-0", route("pinned", rack(2), "next", "tor-0"), fabric.at(5).addLine(12));

    PairTrace trace = at(fabric.through(60), 10);

    assertThat(trace.forward())
        .extracting(Way::outcome, Way::share)
        .containsExactly(tuple(LOOP, 0.5), tuple(DELIVERED, 0.5));
    assertThat(trace.forward().getFirst().path()).containsExactly("tor-0", "agg-0-0", "tor-0");
    assertThat(trace.forward().getLast().hops().get(1)).containsExactly("agg-0-1");
  }

  @Test
  void aSwitchThatHasStoppedRecordingMakesItIncomplete() {
    fabric.at(5).silence("spine-0-0");
    History history = fabric.through(60);

    assertThat(at(history, 30).missing()).containsExactly(new Missing("spine-0-0", Reason.LAGGING));
    assertThat(at(history, 4).complete()).isTrue();
  }

  @Test
  void aMomentBeforeRecordingBeganHasNoWays() {
    PairTrace trace = at(fabric.through(60), -600);

    assertThat(trace.complete()).isFalse();
    assertThat(trace.forward()).isEmpty();
  }
}
