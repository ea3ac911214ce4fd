package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A line makes a route that discards. Someone deletes the route, and nothing records why. */
class RepairByDeleteAndAddTest extends CauseCase {
  private static final Tuple GOOD = route("main", rack(2), "group", "to-2");
  private static final Tuple BAD = route("main", rack(2), "discard", "");
  private static final String AGG = "agg-0-0";

  private RecordId save(double second, String text) {
    return save(second, 7, "r" + second, text);
  }

  private RecordId save(double second, int line, String revision, String text) {
    return fabric
        .at(second)
        .insert(
            "config",
            Tuple.of("text", Map.of("line", line), Map.of("text", text)),
            new Source.Line("net.conf", line, revision, "ops", text));
  }

  private RecordId spoil(String... switches) {
    RecordId sound = save(1, "forward");
    List.of(switches).forEach(it -> fabric.derive(it, GOOD, sound));
    RecordId line = save(10, "drop");
    List.of(switches).forEach(it -> fabric.at(10.5).derive(it, BAD, line));
    return line;
  }

  private void delete(double second, String device, Tuple entry) {
    fabric.at(second).add(device, Op.DELETE, entry, null);
  }

  private static void assertBlames(Answer answer, RecordId line, RecordId repair, double ended) {
    assertComplete(answer, CauseRelation.SINGLE, line);
    assertThat(answer.loss().symptom()).isEqualTo(Outcome.DISCARD);
    assertThat(answer.loss().began()).isEqualTo(instant(10.5));
    assertThat(answer.loss().ended()).isEqualTo(instant(ended));
    assertThat(answer.context().repair().vertex()).isEqualTo(repair);
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 15, 20.5, 21.5})
  void theLineIsBlamedIfItsRepairAddsTheRouteAgain(double since) {
    RecordId line = spoil(AGG);
    RecordId repair = save(20, "forward");
    delete(21, AGG, BAD);
    fabric.at(22).derive(AGG, GOOD, repair);

    assertBlames(whySince(since), line, repair, 22);
  }

  @Test
  void alsoIfTheRepairIsSavedAfterTheDeletion() {
    RecordId line = spoil(AGG);
    delete(15, AGG, BAD);
    RecordId repair = save(20, "forward");
    fabric.at(22).derive(AGG, GOOD, repair);

    assertBlames(whySince(5), line, repair, 22);
  }

  @ParameterizedTest
  @ValueSource(doubles = {21.5, 22.5})
  void alsoOnSeveralSwitches(double secondDeletion) {
    RecordId line = spoil(AGG, "agg-0-1");
    RecordId repair = save(20, "forward");
    delete(21, AGG, BAD);
    delete(secondDeletion, "agg-0-1", BAD);
    fabric.at(22).derive(AGG, GOOD, repair);
    fabric.at(23).derive("agg-0-1", GOOD, repair);

    assertBlames(whySince(5), line, repair, 23);
    assertThat(whySince(5).loss().share()).isEqualTo(1);
  }

  @Test
  void andNotTheDefaultThatDiscardsInBetween() {
    fabric.derive(AGG, route("main", Prefix.ANY_V4, "discard", ""), fabric.addLine(9));
    RecordId line = spoil(AGG);
    RecordId repair = save(20, "forward");
    delete(21, AGG, BAD);
    fabric.at(22).derive(AGG, GOOD, repair);

    assertBlames(whySince(5), line, repair, 22);
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 50})
  void whileTheRouteStaysAwayTheAnswerIsIncomplete(double since) {
    spoil(AGG);
    delete(21, AGG, BAD);

    assertThat(whySince(since).missing()).contains(new Missing(AGG, Reason.UNRECORDED));
  }

  @Test
  void aSoundRouteThatIsDeletedBesideTheFaultIsNoPartOfItsRepair() {
    spoil(AGG);
    delete(15, "agg-0-1", GOOD);
    RecordId repair = save(20, "forward");
    fabric.at(22).derive(AGG, GOOD, repair);
    fabric.at(23).derive("agg-0-1", GOOD, repair);

    assertThat(whySince(5).missing()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {24, 42})
  void aLaterRepairWithNoRevisionIsNoPartOfIt(double later) {
    spoil(AGG, "agg-0-1");
    Tuple deny = TinyFabric.deny(rack(2), 0);
    RecordId lasting = save(15, 8, "", "deny");
    fabric.derive("tor-2", deny, lasting);
    delete(20, AGG, BAD);
    delete(20, "agg-0-1", BAD);
    RecordId first = save(21, 7, "", "forward");
    fabric.at(22).derive(AGG, GOOD, first);
    fabric.derive("agg-0-1", GOOD, first);
    RecordId second = save(later, 8, "", "");
    fabric.underive("tor-2", deny, second);

    assertComplete(whySince(5), CauseRelation.SINGLE, lasting);
  }

  /** W9002. */
  @ParameterizedTest
  @ValueSource(strings = {"", "one-commit"})
  void theDeletionDoesNotHideALaterFaultThatIsRepairedWithIt(String revision) {
    spoil(AGG, "agg-0-1");
    delete(20, AGG, BAD);
    delete(20, "agg-0-1", BAD);
    Tuple deny = TinyFabric.deny(rack(2), 0);
    RecordId later = save(30, 8, "", "deny");
    fabric.derive("tor-2", deny, later);
    RecordId first = save(60, 7, revision, "forward");
    RecordId second = save(60.1, 8, revision, "");
    fabric.at(61).derive(AGG, GOOD, first);
    fabric.derive("agg-0-1", GOOD, first);
    fabric.at(62).underive("tor-2", deny, second);

    Answer answer = whySince(5);
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(later);
    assertThat(answer.loss().symptom()).isEqualTo(Outcome.ACL_DENY);
  }

  /** W9002. */
  @ParameterizedTest
  @CsvSource({
    "15, false, to-2",
    "30, false, to-2",
    "30, true, to-2",
    "30, false, other",
    "30, true, other"
  })
  void norASoundRouteFurtherOnThatIsDeletedTooAndWrittenAgain(
      double deleted, boolean fromTheBadLine, String newGroup) {
    Tuple local = route("main", rack(2), "local", "to-2");
    RecordId line = spoil(AGG, "agg-0-1");
    if (fromTheBadLine) {
      fabric.derive("tor-2", route("main", rack(2), "discard", ""), line);
      fabric.at(11).derive("tor-2", local, line);
    }
    if (deleted < 20) {
      delete(deleted, "tor-2", local);
    }
    delete(20, AGG, BAD);
    delete(20, "agg-0-1", BAD);
    if (deleted > 20) {
      delete(deleted, "tor-2", local);
    }
    RecordId repair = save(60, "forward");
    fabric.at(61).derive(AGG, GOOD, repair);
    fabric.derive("agg-0-1", GOOD, repair);
    fabric.at(62).derive("tor-2", route("main", rack(2), "local", newGroup), repair);

    assertThat(whySince(5).missing()).contains(new Missing("tor-2", Reason.UNRECORDED));
  }

  @Test
  void aSecondDeletionThatTheFirstHidIsPartOfTheRepair() {
    RecordId line = spoil(AGG, "agg-0-1");
    Tuple local = route("main", rack(2), "local", "");
    fabric.derive("tor-2", BAD, line);
    RecordId repair = save(20, "forward");
    delete(21, AGG, BAD);
    delete(21, "agg-0-1", BAD);
    delete(21.5, "tor-2", BAD);
    fabric.at(22).derive(AGG, GOOD, repair);
    fabric.derive("agg-0-1", GOOD, repair);
    fabric.at(23).derive("tor-2", local, repair);

    assertBlames(whySince(5), line, repair, 23);
  }

  @Test
  void linesWithNoRevisionThatAreOnTheirWayTogetherAreOneRepair() {
    RecordId one = save(10, 7, "", "drop");
    RecordId other = save(10, 8, "", "drop");
    fabric.at(10.5).derive(AGG, BAD, one);
    fabric.derive("agg-0-1", BAD, other);
    RecordId first = save(20, 7, "", "forward");
    RecordId second = save(20.1, 8, "", "forward");
    delete(21, AGG, BAD);
    delete(21, "agg-0-1", BAD);
    fabric.at(22).derive(AGG, GOOD, first);
    fabric.at(23).derive("agg-0-1", GOOD, second);

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).containsOnly(one, other);
  }
}
