package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.PAIR;
import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N93: the change at which a loss began is named, whatever its kind, or the answer says why not.
 */
class TriggerTest extends FilterCase {
  private static final Tuple PLANE_1 = member(2, "agg-0-1");
  private static final Tuple DISCARD = route("pinned", rack(2), "discard", "");

  /** Plane 1 is taken out of use, and then gets a discard route that loses nothing. */
  private RecordId hideADiscard(RecordId by) {
    fabric.at(2.1).underive("tor-0", PLANE_1, by);
    RecordId line = fabric.at(10).addLine(20);
    fabric.derive("agg-0-1", DISCARD, line);
    return line;
  }

  private RecordId hideADiscard() {
    return hideADiscard(fabric.at(2).addLine(10));
  }

  private RecordId unmodelledLine(double seconds, String device, int number) {
    RecordId line = fabric.at(seconds).addLine(number);
    fabric.derive(
        device,
        Tuple.of(Relations.UNMODELLED, Map.of("name", "l" + number), Map.of("text", "cost")),
        line);
    return line;
  }

  private static void assertTrigger(Answer answer, RecordId trigger, RecordId cause) {
    assertThat(answer.trigger().vertex()).isEqualTo(trigger);
    assertThat(answer.causes()).extracting(RootCause::vertex).contains(cause);
    assertThat(answer.missing()).isEmpty();
  }

  @Test
  void aSoleCauseIsItsOwnTrigger() {
    new RuleApp(fabric, FILTERS).put(50, filter("x", 300, 0, "deny"));

    Answer answer = whySince(5);
    assertThat(answer.causes()).containsExactly(answer.trigger());
  }

  @Test
  void whatNeverWorkedHasNone() {
    TinyFabric young = new TinyFabric(0);
    young.derive("tor-2", deny(rack(2), 0), young.addLine(12));

    Answer answer = new CauseCase(young) {}.why();
    assertThat(answer.verdict()).isEqualTo(Verdict.NEVER_WORKED);
    assertThat(answer.trigger()).isNull();
  }

  @Test
  void norHasItOneOnceALaterLineHasTakenOverFromTheFirstFault() {
    TinyFabric young = new TinyFabric(0);
    young.derive("tor-2", deny(rack(2), 0), young.addLine(12));
    young.derive("tor-0", deny(rack(2), 0), young.at(30).addLine(13));
    young.underive("tor-2", deny(rack(2), 0), young.at(40).removeLine(12));

    Answer answer = new CauseCase(young) {}.why();
    assertThat(answer.verdict()).isEqualTo(Verdict.CAUSE);
    assertThat(answer.trigger()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 70})
  void aLiftedDrainIsTheTriggerWhereverTheWindowBegins(int since) {
    RecordId discard = hideADiscard();
    RecordId lifted = fabric.at(50).removeLine(10);
    fabric.at(50.1).derive("tor-0", PLANE_1, lifted);

    assertTrigger(whySince(since), lifted, discard);
  }

  @Test
  void soIsALinkThatComesUp() {
    RecordId discard = hideADiscard(fabric.at(2).link(Op.INSERT, "tor-0", "agg-0-1"));
    RecordId up = fabric.at(50).link(Op.DELETE, "tor-0", "agg-0-1");
    fabric.at(50.1).derive("tor-0", PLANE_1, up);

    assertTrigger(whySince(20), up, discard);
  }

  @Test
  void soIsADeploy() {
    RecordId discard = hideADiscard();
    RecordId deploy =
        fabric
            .at(50)
            .insert(
                "app",
                Tuple.of("deploy", Map.of("app", "routing"), Map.of("version", "1.1")),
                new Source.Deploy("routing", "1.1"));
    fabric.at(50.1).derive("tor-0", PLANE_1, deploy);

    Answer answer = whySince(20);
    assertThat(answer.trigger().vertex()).isEqualTo(deploy);
    assertThat(answer.causes()).extracting(RootCause::vertex).contains(discard);
  }

  @Test
  void soIsAFailover() {
    RecordId discard = hideADiscard();
    RecordId failover =
        fabric
            .at(50)
            .insert(
                "monitor",
                Tuple.of("app_failover", Map.of("app", "routing"), Map.of()),
                new Source.Event("app_failover", List.of(), "routing"));
    fabric.at(50.1).derive("tor-0", PLANE_1, failover);

    assertTrigger(whySince(20), failover, discard);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soIsTheInventoryOrASchedule(boolean inventory) {
    RecordId discard = hideADiscard();
    RecordId change =
        fabric
            .at(50)
            .insert(
                "config",
                line("in_service", "agg-0-1"),
                inventory ? Source.INVENTORY : Source.CLOCK);
    fabric.at(50.1).derive("tor-0", PLANE_1, change);

    assertTrigger(whySince(20), change, discard);
  }

  @Test
  void aTimerStandsForTheChangeThatWaitedForIt() {
    RecordId discard = hideADiscard();
    RecordId lifted = fabric.at(40).removeLine(10);
    RecordId timer = fabric.at(50).insert("app", line("waited", "agg-0-1"), Source.CLOCK);
    fabric.derive("tor-0", PLANE_1, fabric.derive("app", line("usable", "agg-0-1"), timer, lifted));

    assertTrigger(whySince(20), lifted, discard);
  }

  @Test
  void soIsTheRemovalOfAMoreSpecificRoute() {
    RecordId summary = fabric.at(10).addLine(20);
    fabric.derive("agg-1-0", route("main", Prefix.parse("10.0.0.0/16"), "discard", ""), summary);
    RecordId removed = fabric.at(50).removeLine(3);
    fabric.underive("agg-1-0", route("main", rack(2), "group", "to-2"), removed);

    assertTrigger(whySince(20), removed, removed);
  }

  @Test
  void aTriggerWhoseUndoingEndsTheLossIsACauseToo() {
    RuleApp app =
        new RuleApp(
            fabric,
            """
            relation drain(name: text).
            relation hole(name: text).
            steer: route(@"tor-0", "pinned", 10.0.2.0/24, "d", "next", "agg-0-0") :- drain(@"config", _).
            drop: route(@"agg-0-1", "pinned", 10.0.2.0/24, "h", "discard", "") :- hole(@"config", _).
            """);
    app.put(2, line("drain", "plane-1"));
    RecordId hole = app.put(10, line("hole", "old"));
    RecordId lifted = app.remove(50, line("drain", "plane-1"));

    Answer answer = whySince(20);
    assertThat(answer.trigger().vertex()).isEqualTo(lifted);
    assertConfirmed(answer, CauseRelation.JOINT, hole, lifted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHarmlessChangeOfTheSameInstantIsNot(boolean harmlessFirst) {
    RecordId discard = hideADiscard();
    RecordId harmless = fabric.at(harmlessFirst ? 49 : 50.05).addLine(30);
    RecordId lifted = fabric.at(50).removeLine(10);
    fabric.at(50.1).underive("agg-0-0", member(2, "spine-0-0"), harmless);
    fabric.derive("tor-0", PLANE_1, lifted);

    assertTrigger(whySince(20), lifted, discard);
  }

  @Test
  void anOlderLossOfOtherPortsDoesNotLendItsTrigger() {
    RecordId discard = hideADiscard();
    shut(11, "tor-2", 22);
    RecordId lifted = fabric.at(50).removeLine(10);
    fabric.at(50.1).derive("tor-0", PLANE_1, lifted);

    assertTrigger(whySince(20), lifted, discard);
  }

  @Test
  void aRecordWithoutOriginIsNamedItselfAndLeavesTheAnswerIncomplete() {
    hideADiscard();
    unmodelledLine(49, "agg-0-0", 40);
    RecordId entry = fabric.at(50).insert("tor-0", PLANE_1, null);

    Answer answer = whySince(20);
    assertThat(answer.trigger().vertex()).isEqualTo(entry);
    assertThat(answer.missing()).containsExactly(new Missing("tor-0", Reason.UNRECORDED));
  }

  @Test
  void theNearestUnmodelledLineOnASwitchConcernedStandsForItAndOthersArePossible() {
    hideADiscard();
    unmodelledLine(30, "agg-0-1", 40);
    RecordId rival = unmodelledLine(45, "tor-0", 41);
    RecordId cost = unmodelledLine(49, "agg-0-1", 42);
    fabric.at(50).insert("tor-0", PLANE_1, null);

    Answer answer = whySince(20);
    assertThat(answer.trigger().vertex()).isEqualTo(cost);
    assertThat(answer.possible()).extracting(RootCause::vertex).containsExactly(rival);
    assertThat(answer.complete()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itAlsoStandsForAnOldLineThatAnAdapterHadBeenWaitingFor(boolean ofTheFirstState) {
    fabric.insert(
        "tor-0", Tuple.of(Relations.UNSEEN, Map.of("part", "kernel"), Map.of()), Source.INVENTORY);
    hideADiscard();
    RecordId awaited = ofTheFirstState ? new RecordId("config", 1, 1) : fabric.at(12).addLine(13);
    RecordId lifted = unmodelledLine(49, "agg-0-1", 42);
    fabric.at(50).derive("tor-0", PLANE_1, awaited);

    Answer answer = whySince(20);
    // A later line may have been deployed late, so both are named.
    assertThat(answer.trigger().vertex()).isEqualTo(ofTheFirstState ? lifted : awaited);
    assertThat(answer.possible())
        .extracting(RootCause::vertex)
        .isEqualTo(ofTheFirstState ? List.of() : List.of(lifted));
    assertThat(answer.missing()).contains(new Missing("tor-0", Reason.UNRECORDED));
  }

  @Test
  void soDoesAChangeThatReachedTheWayInAGap() {
    hideADiscard();
    RecordId lifted = fabric.at(50).removeLine(10);
    fabric
        .at(52)
        .add("tor-0", Op.GAP, Gaps.gap(StreamKind.STATE, micros(49), micros(52), "x"), null);
    fabric.derive("tor-0", PLANE_1, lifted);
    fabric.at(53).add("tor-0", Op.RESTATED, Gaps.RESTATED, null);

    Answer answer = whySince(70);
    assertThat(answer.trigger()).isNull();
    assertThat(answer.missing()).containsExactly(new Missing("tor-0", Reason.GAP));
  }

  @Test
  void anOldDiscardIsNotTheTriggerIfAGapHidesWhatSentThePacketsItsWay() {
    RecordId detour = fabric.at(2).addLine(10);
    Tuple pin = route("pinned", rack(2), "next", "agg-0-0");
    fabric.derive("tor-0", pin, detour);
    fabric.derive("agg-0-1", DISCARD, fabric.at(10).addLine(20));
    RecordId lifted = fabric.at(50).removeLine(10);
    fabric
        .at(52)
        .add("tor-0", Op.GAP, Gaps.gap(StreamKind.STATE, micros(49), micros(52), "x"), null);
    fabric.underive("tor-0", pin, lifted);
    fabric.at(53).add("tor-0", Op.RESTATED, Gaps.RESTATED, null);

    Answer answer = whySince(70);
    assertThat(answer.trigger()).isNull();
    assertThat(answer.missing()).containsExactly(new Missing("tor-0", Reason.GAP));
  }

  /** Returns the line whose removal sent the packets to a discard route. */
  private RecordId unpinBeforeChurn() {
    Tuple pin = route("pinned", rack(2), "next", "agg-0-0");
    fabric.derive("tor-0", pin, fabric.at(2).addLine(10));
    fabric.derive("agg-0-1", DISCARD, fabric.at(10).addLine(20));
    RecordId lifted = fabric.at(50).removeLine(10);
    fabric.underive("tor-0", pin, lifted);
    // Of an entry that came and went, a sweep leaves no sign of how often.
    Tuple permit = Tuple.of("acl", deny(rack(2), 0).keyFields(), Map.of("action", "permit"));
    fabric.derive("tor-0", permit, fabric.at(55).addLine(30));
    fabric.underive("tor-0", permit, fabric.at(56).removeLine(30));
    return lifted;
  }

  @Test
  void norIsItIfASweepDoes() {
    unpinBeforeChurn();

    Answer answer =
        new Diagnoser()
            .why(
                new SweptHistory(fabric.through(110), "tor-0"::equals, micros(60)),
                Question.of("0", "2").during(instant(70), instant(100)));
    assertThat(answer.trigger()).isNull();
    assertThat(answer.missing()).containsExactly(new Missing("tor-0", Reason.EXPIRED));
  }

  @Test
  void theImpactOfATriggerThatASweepHidesIsNotKnownToBeEmpty() {
    RecordId lifted = unpinBeforeChurn();
    SweptHistory swept = new SweptHistory(fabric.through(110), "tor-0"::equals, micros(60));

    LossList impact =
        new Diagnoser()
            .lossSearch(swept, fabric.history.devices())
            .impact(lifted.toString(), instant(70), instant(100), 100);
    assertThat(impact.pairs().isEmpty() && impact.missing().isEmpty()).isFalse();
  }

  @Test
  void aLaterChangeThatAddsToTheLossIsNotTheTriggerThoughATransientDatesIt() {
    RecordId down = fabric.at(50).link(Op.INSERT, "agg-0-1", "spine-1-0");
    RecordId first = fabric.at(50.1).addLine(20);
    fabric.derive("tor-0", deny(rack(2).withLength(25), 0), first);
    fabric.at(50.2).underive("agg-0-1", member(2, "spine-1-0"), down);
    fabric.derive("tor-0", deny(rack(2), 0), fabric.at(60).addLine(21));

    assertThat(whySince(20).trigger().vertex()).isEqualTo(first);
  }

  @Test
  void theImpactOfALiftedDrainHasThePair() {
    hideADiscard();
    RecordId lifted = fabric.at(50).removeLine(10);
    fabric.at(50.1).derive("tor-0", PLANE_1, lifted);

    assertThat(impact(lifted, 20).pairs()).extracting(LossList.Pair::racks).contains(PAIR);
    assertThat(impact(lifted, 70).pairs()).extracting(LossList.Pair::racks).contains(PAIR);
  }

  @Test
  void norIsItKnownToBeEmptyIfAGapHidesItsEffect() {
    hideADiscard();
    RecordId lifted = fabric.at(50).removeLine(10);
    fabric
        .at(52)
        .add("tor-0", Op.GAP, Gaps.gap(StreamKind.STATE, micros(49), micros(52), "x"), null);
    fabric.derive("tor-0", PLANE_1, lifted);
    fabric.at(53).add("tor-0", Op.RESTATED, Gaps.RESTATED, null);

    assertThat(impact(lifted, 70).missing()).contains(new Missing("tor-0", Reason.GAP));
  }

  @Test
  void aChainThatBreaksOffLeavesTheAnswerIncomplete() {
    hideADiscard();
    fabric.at(50).derive("tor-0", PLANE_1, new RecordId("elsewhere", 1, 7));

    Answer answer = whySince(20);
    assertThat(answer.missing()).extracting(Missing::device).contains("elsewhere");
  }
}
