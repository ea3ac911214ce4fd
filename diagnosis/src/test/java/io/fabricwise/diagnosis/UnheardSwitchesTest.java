package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static io.fabricwise.model.StreamKind.STATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a switch did while it was unheard is not known, also once it has restated its tables. */
class UnheardSwitchesTest {
  private static final Tuple ROUTE = route("main", rack(2), "group", "to-2");
  private static final Tuple DISCARD = route("pinned", rack(2), "discard", "");
  private static final RecordId ANNOUNCED = new RecordId("config", 1, 3);
  private static final String SPINE = "spine-0-0";
  private static final Missing UNHEARD = new Missing(SPINE, Reason.GAP);

  private TinyFabric fabric = new TinyFabric();

  private static Answer why(History history, double since, double until) {
    return new Diagnoser()
        .why(history, Question.of("0", "2").during(instant(since), instant(until)));
  }

  /** It comes back with its cables, and with no route. */
  private void restartTheSpine(double unheardSince, double back) {
    fabric.at(back).restart(SPINE, unheardSince);
    for (String peer : List.of("agg-0-0", "agg-1-0")) {
      fabric.insert(SPINE, Tuple.of("link", Map.of("peer", peer), Map.of()), Source.INVENTORY);
    }
    fabric.derive(SPINE, TinyFabric.member(2, "agg-1-0"), ANNOUNCED);
    fabric.add(SPINE, Op.RESTATED, Gaps.RESTATED, null);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "40, true", "2, false", "40, false"})
  void aStandingDiscardDoesNotExplainWhatFellToItInAGap(int since, boolean coverWent) {
    fabric = new TinyFabric(0);
    RecordId line = fabric.addLine(11);
    Tuple cover = route("pinned", Prefix.parse("10.0.2.0/25"), "group", "to-2");
    List<Tuple> table = new ArrayList<>(List.of(ROUTE, DISCARD, cover));
    fabric.derive(SPINE, cover, line);
    RecordId discards = fabric.addLine(10);
    fabric.derive(SPINE, DISCARD, discards);
    fabric.at(20).silence(SPINE);
    if (coverWent) {
      fabric.at(22).removeLine(11);
      table.remove(cover);
    }
    fabric.at(25).restart(SPINE, 20);
    for (String peer : List.of("agg-0-0", "agg-1-0")) {
      fabric.insert(SPINE, Tuple.of("link", Map.of("peer", peer), Map.of()), Source.INVENTORY);
    }
    fabric.derive(SPINE, TinyFabric.member(2, "agg-1-0"), ANNOUNCED);
    table.forEach(
        it ->
            fabric.derive(
                SPINE, it, it.equals(ROUTE) ? ANNOUNCED : it.equals(cover) ? line : discards));
    fabric.add(SPINE, Op.RESTATED, Gaps.RESTATED, null);

    Answer answer = why(fabric.through(110), since, 55);

    assertThat(answer.missing().contains(UNHEARD)).isEqualTo(coverWent || since < 20);
  }

  @Test
  void aStandingDenyHidesNoOutageInAGap() {
    fabric = new TinyFabric(0);
    fabric.derive("tor-0", deny(rack(2).host(66), 0), fabric.addLine(11));
    History history = Withheld.gap(fabric.through(110), SPINE, STATE, 20, 40);

    assertThat(why(history, 10, 100).missing()).containsExactly(UNHEARD);
    assertThat(why(history, 50, 100).missing()).isEmpty();
  }

  @Test
  void aLossMayHaveBegunSoonerOnAnotherPath() {
    RecordId line = fabric.at(20).addLine(11);
    fabric.derive(SPINE, DISCARD, line);
    fabric.at(30).derive("spine-1-1", DISCARD, line);

    Answer answer = why(Withheld.gap(fabric.through(110), SPINE, STATE, 10, 40), 50, 100);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.loss().began()).isNull();
    assertThat(answer.attribution().trigger().vertex()).isEqualTo(line);
  }

  @Test
  void aRouteThatWentInAGapIsNotDatedByTheRestart() {
    fabric.insert(SPINE, ROUTE, Source.INVENTORY);
    fabric.underive("spine-1-1", ROUTE, fabric.at(20).addLine(11));
    restartTheSpine(10, 40);

    Answer answer = why(fabric.through(110), 50, 100);

    assertThat(answer.missing()).contains(UNHEARD);
    assertThat(answer.loss().grew()).isNull();
    assertThat(answer.context().earlier()).map(Loss::began).doesNotContain(instant(40));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovalBeforeAGapKeepsTheBlameUnlessEditsInItMayHaveRepeatedIt(boolean edited) {
    fabric.underive(SPINE, ROUTE, fabric.at(5).addLine(11));
    if (edited) {
      fabric.at(20).addLine(12);
      fabric.at(30).removeLine(12);
    }
    restartTheSpine(10, 40);

    assertThat(why(fabric.through(110), 50, 100).missing())
        .isEqualTo(edited ? List.of(UNHEARD) : List.of());
    assertThat(new Diagnoser().explain(fabric.history, SPINE, ROUTE.key(), instant(50)).missing())
        .isEqualTo(edited ? List.of(UNHEARD) : List.of());
  }

  @Test
  void aRemovalBeforeAGapIsInDoubtIfEventsInItMayHaveRepeatedIt() {
    fabric.underive(SPINE, ROUTE, fabric.at(5).link(Op.INSERT, "agg-1-0", "tor-3"));
    fabric.at(20).link(Op.DELETE, "agg-1-0", "tor-3");
    fabric.at(30).link(Op.INSERT, "agg-1-0", "tor-3");
    restartTheSpine(10, 40);
    History history = fabric.through(110);

    assertThat(new Diagnoser().explain(history, SPINE, ROUTE.key(), instant(50)).missing())
        .contains(UNHEARD);
  }

  @Test
  void orIfItsCauseWasUndoneThereAndSomethingElseKeepsTheEntryAway() {
    fabric.underive(SPINE, ROUTE, fabric.at(5).addLine(11));
    fabric.at(20).removeLine(11);
    fabric.at(30).link(Op.INSERT, "agg-1-0", "tor-3");
    restartTheSpine(10, 40);

    assertThat(why(fabric.through(110), 50, 100).missing()).contains(UNHEARD);
    assertThat(new Diagnoser().explain(fabric.history, SPINE, ROUTE.key(), instant(50)).missing())
        .contains(UNHEARD);
  }

  /** W1140. */
  @ParameterizedTest
  @ValueSource(doubles = {6, 19.95})
  void orIfItsCauseWasUndoneBeforeTheGapAndTheEntryWasNotYetBack(double undone) {
    fabric.underive(SPINE, ROUTE, fabric.at(5).addLine(11));
    fabric.at(undone).removeLine(11);
    fabric.at(30).addLine(12);
    restartTheSpine(20, 40);

    assertThat(why(fabric.through(110), 50, 100).missing()).contains(UNHEARD);
  }

  @Test
  void orIfTheFirstOfTwoEditsWasOnItsWayAsTheGapBegan() {
    fabric.underive(SPINE, ROUTE, fabric.at(5).addLine(11));
    fabric.at(9.95).addLine(12);
    fabric.at(30).removeLine(12);
    restartTheSpine(10, 40);

    assertThat(why(fabric.through(110), 50, 100).missing()).contains(UNHEARD);
  }

  /** W1140. A writer that comes back records no removal: it only leaves the line out. */
  @ParameterizedTest
  @CsvSource({"39,11,11,true", "41,11,11,true", "41,12,13,true", "41,12,12,false", "41,0,0,false"})
  void orIfTheEditsWereMadeWhileTheRepositoryWasUnheardToo(
      int back, int firstGone, int lastGone, boolean doubted) {
    fabric.addLine(12);
    fabric.addLine(13);
    fabric.underive(SPINE, ROUTE, fabric.at(5).addLine(11));
    List<StateRecord> lines = List.copyOf(fabric.through(10).export("config"));
    fabric.at(back).restart("config", 10);
    lines.stream()
        .filter(it -> it.tuple().number("line") < firstGone || it.tuple().number("line") > lastGone)
        .forEach(it -> fabric.insert("config", it.tuple(), it.source()));
    fabric.add("config", Op.RESTATED, Gaps.RESTATED, null);
    restartTheSpine(10, 40);

    assertThat(why(fabric.through(110), 50, 100).missing())
        .isEqualTo(doubted ? List.of(UNHEARD) : List.of());
  }

  @Test
  void butNotForFailuresAloneSinceTheyBringNothingBack() {
    fabric.underive(SPINE, ROUTE, fabric.at(5).link(Op.INSERT, "agg-1-0", "tor-3"));
    fabric.at(20).link(Op.INSERT, "agg-0-0", "tor-1");
    fabric.at(30).link(Op.INSERT, "agg-0-1", "tor-1");
    restartTheSpine(10, 40);
    History history = fabric.through(110);

    assertThat(new Diagnoser().explain(history, SPINE, ROUTE.key(), instant(50)).missing())
        .isEmpty();
  }

  @Test
  void aKeyThatCameAndWentInAGapIsNotExplainedAsNeverThere() {
    restartTheSpine(10, 40);
    History history = fabric.through(110);

    assertThat(new Diagnoser().explain(history, SPINE, DISCARD.key(), instant(50)).missing())
        .contains(UNHEARD);
    assertThat(new Diagnoser().explain(history, "tor-0", DISCARD.key(), instant(50)).missing())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"tor-0", "tor-2"})
  void aCauseThatTookOverBeforeASweepDoesNotBecomeTheTrigger(String on) {
    RuleApp app = new RuleApp(fabric, FilterHistory.PROGRAM);
    Tuple blackhole = new FilterHistory.Line("hole", on, 0, 0, 0, "discard").tuple();
    app.put(10, blackhole);
    app.put(20, new FilterHistory.Line("block", on, 900, 0, 0, "deny").tuple());
    app.remove(30, blackhole);
    fabric.at(80).derive(SPINE, ROUTE, ANNOUNCED);
    History swept = new SweptHistory(fabric.through(2_000), _ -> true, TinyFabric.micros(1_900));

    assertThat(why(swept, 1_950, 2_000).missing())
        .map(Missing::reason)
        .containsOnly(Reason.EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"spine-1-1", "tor-0"})
  void aBrokenWayBackIsNotHiddenByASwitchThatIsBehind(String behind) {
    fabric.underive("agg-0-1", TinyFabric.member(2, "spine-1-1"), fabric.at(1).addLine(11));
    fabric.derive("tor-0", deny(rack(0), 0), fabric.at(10).addLine(12));

    Answer answer = why(Withheld.late(fabric.through(110), behind, STATE, 98), 50, 100);

    assertThat(answer.context().wayBack().at()).containsExactly("tor-0");
    assertThat(answer.missing()).containsExactly(new Missing(behind, Reason.LAGGING));
  }

  private void restateTheSpinesOldKeysWithoutAGap() {
    fabric.through(10);
    fabric.at(13).restartWith(SPINE, Tuple.of("link", Map.of("peer", "agg-1-0"), Map.of()));
    fabric.insert(SPINE, Tuple.of("link", Map.of("peer", "agg-0-0"), Map.of()), Source.INVENTORY);
    fabric.install(SPINE, 2, ANNOUNCED);
  }

  @Test
  void aWriterThatHasJustComeBackMayHaveMoreToRestate() {
    restateTheSpinesOldKeysWithoutAGap();
    fabric.install(SPINE, 0, ANNOUNCED);

    assertThat(why(fabric.through(22), 14, 17).missing()).containsExactly(UNHEARD);
    assertThat(why(fabric.through(110), 14, 17).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  /** Its first life shows that this writer says when it has restated everything. */
  @Test
  void soMayOneThatTakesOverAMinute() {
    fabric.add(SPINE, Op.RESTATED, Gaps.RESTATED, null);
    restateTheSpinesOldKeysWithoutAGap();

    assertThat(why(fabric.through(110), 14, 17).missing()).contains(UNHEARD);
  }
}
