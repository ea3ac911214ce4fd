package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deny that drops nothing, beside other faults. */
class IdleDenyBesideFaultsTest extends FilterCase {
  private static final String PROGRAM =
      """
      relation deny(name: text | on: text, port: int).
      relation hole(name: text | on: text, dst: prefix).
      place: acl(@S, N, 900, 0.0.0.0/0, 10.0.2.0/24, P, "deny") :- deny(@"config", N, S, P).
      dig: route(@S, "pinned", D, N, "discard", "") :- hole(@"config", N, S, D).
      """;

  private final RuleApp app = new RuleApp(fabric, PROGRAM);

  IdleDenyBesideFaultsTest() {
    super(new TinyFabric(0));
  }

  private static Tuple deny(String on, int port) {
    return Tuple.of("deny", Map.of("name", "port-" + port), Map.of("on", on, "port", port));
  }

  private static Tuple hole(String on, Prefix dst) {
    return Tuple.of("hole", Map.of("name", "hole@" + on), Map.of("on", on, "dst", dst));
  }

  private void discardAll(String device, int from, int to) {
    for (int second = from; second < to; second++) {
      fabric.traffic(second, 1_000, 0);
      fabric.count(device, second, Outcome.DISCARD, 1_000);
    }
  }

  /** W1500. The deny comes during the outage or after it. */
  @ParameterizedTest
  @CsvSource({"tor-0, 30", "tor-2, 30", "tor-0, 60", "tor-2, 60"})
  void itDoesNotDisplaceAnOutageThatIsOver(String on, int at) {
    Tuple hole = hole("tor-0", rack(2));
    RecordId guilty = app.put(10, hole);
    if (at < 50) {
      app.put(at, deny(on, 23));
    }
    app.remove(50, hole);
    if (at > 50) {
      app.put(at, deny(on, 23));
    }
    drop(on, 0, 10, 0);
    discardAll("tor-0", 10, 50);
    drop(on, 50, 105, 0);

    Answer answer = whySince(5);

    assertConfirmed(answer, SINGLE, guilty);
    assertThat(answer.loss().ended()).isEqualTo(instant(50));
    assertThat(answer.loss().share()).isEqualTo(1.0);
  }

  /** W1560. */
  @ParameterizedTest
  @CsvSource({"tor-0, true", "tor-2, true", "tor-0, false", "tor-2, false"})
  void itLeavesTheShareOfALinkFailure(String on, boolean takenBack) {
    RecordId failure = fabric.at(20).link(Op.INSERT, "tor-0", "agg-0-1");
    app.put(45, deny(on, 23));
    if (takenBack) {
      app.remove(60, deny(on, 23));
    }
    drop(on, 0, 20, 0);
    loseHalfAtADeadLink(20);

    Answer answer = whySince(5);

    assertThat(answer.causes()).map(RootCause::vertex).containsExactly(failure);
    assertThat(answer.loss())
        .extracting(Loss::share, Loss::evidence, Loss::at)
        .containsExactly(0.5, Loss.Evidence.OBSERVED, List.of("tor-0"));
  }

  private void loseHalfAtADeadLink(int from) {
    for (int second = from; second < 105; second++) {
      fabric.traffic(second, 1_000, 500);
      fabric.count("tor-0", second, Outcome.DEAD_NEXT_HOP, 500);
    }
  }

  /** W1501. */
  @Test
  void itIsNoSecondCauseOfOneThatGoesOn() {
    RecordId guilty = app.put(10, hole("tor-2", rack(2)));
    app.put(60, deny("tor-0", 23));
    drop("tor-0", 0, 10, 0);
    discardAll("tor-2", 10, 105);

    Answer answer = whySince(5);

    assertConfirmed(answer, SINGLE, guilty);
    assertThat(answer.loss().symptom()).isEqualTo(Outcome.DISCARD);
  }

  /** W1500. The earlier drops may have been its own, from clients that have given up. */
  @Test
  void oneThatSharedAnothersDropsAndIsPutBackIsInDoubt() {
    app.put(10, deny("tor-2", 23));
    app.put(10, deny("tor-2", 443));
    app.remove(30, deny("tor-2", 23));
    app.remove(30, deny("tor-2", 443));
    app.put(60, deny("tor-2", 23));
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 30, 500);
    drop("tor-2", 30, 105, 0);

    assertThat(whySince(5).missing()).contains(new Missing("tor-2", Reason.UNRECORDED));
  }

  /** W1506. The later fault takes the idle host's way before the entry does. */
  @Test
  void anIdleDiscardNeitherDatesNorTriggersALaterLinkFailure() {
    app.put(10, hole("tor-2", rack(2).host(200)));
    RecordId failure = fabric.at(30).link(Op.INSERT, "tor-0", "agg-0-1");
    drop("tor-0", 0, 30, 0);
    loseHalfAtADeadLink(30);

    Answer answer = whySince(5);

    assertThat(answer.trigger().vertex()).isEqualTo(failure);
    assertThat(answer.loss().began()).isEqualTo(instant(30));
  }

  /** W1617. The host may have come into use while nothing dropped its packets. */
  @Test
  void aHostsSilenceEndsWhenItIsLetIn() {
    Tuple quarantine = hole("tor-2", rack(2).host(200));
    app.put(0, quarantine);
    app.remove(20, quarantine);
    RecordId used = app.put(40, hole("tor-0", rack(2).host(200)));
    Map<String, Object> idle = Map.of("on", "tor-0", "dst", rack(2).host(5));
    app.put(40, Tuple.of("hole", Map.of("name", "idle"), idle));
    drop("tor-0", 0, 40, 0);
    for (int second = 40; second < 105; second++) {
      fabric.traffic(second, 1_000, 700);
      fabric.count("tor-0", second, Outcome.DISCARD, 300);
    }

    assertThat(whySince(5).causes()).map(RootCause::vertex).contains(used);
  }

  /** W9001. The host may have come into use while its own drops could not be told. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aHostsSilenceDoesNotOutlastAWiderFaultOrAPause(boolean wider, boolean moves) {
    Tuple quarantine = hole(moves ? "tor-2" : "tor-0", rack(2).host(200));
    Tuple all = Tuple.of("hole", Map.of("name", "all"), Map.of("on", "tor-0", "dst", rack(2)));
    RecordId used = app.put(0, quarantine);
    if (wider) {
      app.put(20, all);
      app.remove(40, all);
    }
    if (moves) {
      app.remove(40, quarantine);
      used = app.put(40, hole("tor-0", rack(2).host(200)));
    }
    Map<String, Object> idle = Map.of("on", "tor-0", "dst", rack(2).host(5));
    app.put(40, Tuple.of("hole", Map.of("name", "idle"), idle));
    drop("tor-0", 0, 20, 0);
    discardAll("tor-0", 20, wider ? 40 : 20);
    for (int second = 40; second < 105; second++) {
      fabric.traffic(second, 1_000, 700);
      fabric.count("tor-0", second, Outcome.DISCARD, 300);
    }

    Answer answer = whySince(5);
    RecordId guilty = used;
    assertThat(answer)
        .satisfiesAnyOf(
            it -> assertThat(it.causes()).map(RootCause::vertex).contains(guilty),
            it -> assertThat(it.missing()).contains(new Missing("tor-0", Reason.UNRECORDED)));
  }

  /** W1503. */
  @ParameterizedTest
  @CsvSource({"tor-0, 5", "tor-2, 5", "tor-0, 50", "tor-2, 50"})
  void itDoesNotExcuseADiscardThatIsPutBack(String on, int since) {
    Tuple half = hole("tor-2", Prefix.parse("10.0.2.128/25"));
    app.put(0, half);
    app.remove(10, half);
    app.put(15, deny(on, 23));
    RecordId whole = app.put(20, hole("tor-0", rack(2)));
    RecordId again = app.put(30, half);
    drop(on, 0, 20, 0);
    discardAll("tor-0", 20, 105);
    Header upper = new Header(rack(0).host(1), rack(2).host(200), 6, 999, 443);
    record("tor-0", upper, Outcome.DISCARD, 20, 105);

    assertConfirmed(whySince(since), EACH_SUFFICIENT, whole, again);
  }
}
