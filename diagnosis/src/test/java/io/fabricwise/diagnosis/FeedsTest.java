package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What real feeds do: restart, add and renumber racks, and write entries in their own way. */
class FeedsTest {
  private static final Question WHY = Question.of("0", "2");
  private static final RecordId ANNOUNCED = new RecordId("config", 1, 3);
  private static final Prefix NEW = Prefix.parse("10.0.22.0/24");

  private final TinyFabric fabric = new TinyFabric();

  private Answer ask(Question question) {
    return new Diagnoser().why(fabric.through(600), question);
  }

  private void restartTor2(double seconds) {
    fabric.through(seconds - 1);
    fabric.at(seconds).restartWith("tor-2", attached(rack(2)));
    fabric.at(seconds + 0.1).install("tor-2", 2, ANNOUNCED);
  }

  private static Tuple attached(Prefix prefix) {
    return Tuple.of("attached", Map.of("prefix", prefix), Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestartIsAGapAndNoOutage(boolean saysWhenItHasRestated) {
    restartTor2(60);
    // The replies need these.
    fabric.install("tor-2", 0, ANNOUNCED);
    for (String peer : List.of("agg-1-0", "agg-1-1")) {
      fabric.insert("tor-2", Tuple.of("link", Map.of("peer", peer), Map.of()), Source.INVENTORY);
    }
    if (saysWhenItHasRestated) {
      fabric.add("tor-2", Op.RESTATED, Gaps.RESTATED, null);
    }

    assertThat(ask(WHY).loss()).isNull();
    assertThat(ask(WHY).missing()).containsExactly(new Missing("tor-2", Reason.GAP));
    assertThat(ask(WHY.during(instant(61), null)).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aLossThatOutlivesARestartBeganBeforeIt() {
    RecordId line = fabric.at(30).addLine(12);
    fabric.derive("tor-2", deny(rack(2), 0), line);
    restartTor2(60);
    fabric.at(60.2).derive("tor-2", deny(rack(2), 0), line);
    fabric.add("tor-2", Op.RESTATED, Gaps.RESTATED, null);

    Answer answer = ask(WHY);

    assertThat(answer.complete()).isTrue();
    assertThat(answer.loss().began()).isEqualTo(instant(30));
    assertThat(answer.context().earlier()).isEmpty();
  }

  @Test
  void aLossThatWasRepairedAndMadeAgainInAGapHasNoKnownBeginning() {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(30).addLine(12));
    fabric.at(50).silence("tor-2");
    fabric.at(52).removeLine(12);
    RecordId again = fabric.at(55).addLine(13);
    fabric.at(60).restart("tor-2", 50);
    fabric.insert("tor-2", attached(rack(2)), Source.INVENTORY);
    fabric.install("tor-2", 2, ANNOUNCED);
    fabric.derive("tor-2", deny(rack(2), 0), again);
    fabric.at(61).add("tor-2", Op.RESTATED, Gaps.RESTATED, null);

    assertThat(ask(WHY).loss().began()).isNull();
  }

  /** Lists a prefix on tor-2, and has its routes arrive one switch a second. */
  private void addPrefix(int rack, double seconds) {
    fabric.at(seconds).insert("inventory", listing(rack, NEW), Source.INVENTORY);
    fabric.insert("tor-2", attached(NEW), Source.INVENTORY);
    RecordId line = fabric.at(seconds + 0.1).addLine(50);
    List<String> way = List.of("tor-0", "agg-0-0", "spine-0-0", "agg-1-0", "tor-2");
    for (int hop = 0; hop < way.size(); hop++) {
      Tuple entry =
          hop == 4 ? route("main", NEW, "local", "") : route("main", NEW, "next", way.get(hop + 1));
      fabric.at(seconds + 2 * (hop + 1)).derive(way.get(hop), entry, line);
    }
  }

  private static Tuple listing(int rack, Prefix prefix) {
    return Tuple.of("rack", Map.of("rack", rack, "prefix", prefix), Map.of("switch", "tor-2"));
  }

  @Test
  void aNewRackHadNoOutageBeforeItExistedNorWhileItsRoutesSpread() {
    addPrefix(22, 180);

    assertThat(ask(Question.of("0", "22")).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(ask(Question.of("0", "22").during(instant(185), null)).verdict())
        .isEqualTo(Verdict.NO_FAULT);
    assertThat(ask(Question.of("0", "22").during(null, instant(100))).missing())
        .containsExactly(new Missing("inventory", Reason.UNRECORDED));
  }

  @Test
  void aFaultInTheFirstStateIsNoStartUpHoweverSoonANewLineEndsIt() {
    Tuple detour = route("main", NEW, "next", "agg-0-0");
    RecordId announced = fabric.at(100).addLine(50);
    fabric.derive("tor-0", detour, announced);
    RecordId withdrawn = fabric.at(101).addLine(51);
    fabric.underive("tor-0", detour, withdrawn);
    fabric.at(180).insert("inventory", listing(22, NEW), Source.INVENTORY);
    fabric.insert("tor-2", attached(NEW), Source.INVENTORY);
    fabric.derive("tor-2", route("main", NEW, "local", ""), announced);
    fabric.derive("agg-0-0", route("main", NEW, "group", "to-2"), announced);
    fabric.derive("spine-0-0", route("main", NEW, "group", "to-2"), announced);
    fabric.derive("spine-0-1", route("main", NEW, "group", "to-2"), announced);
    fabric.derive("agg-1-0", route("main", NEW, "group", "to-2"), announced);
    fabric.derive("tor-0", route("pinned", NEW, "next", "agg-0-0"), fabric.at(182).addLine(52));

    Answer answer = ask(Question.of("0", "22"));

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(withdrawn);
    assertThat(answer.loss().ended()).isEqualTo(instant(182));
  }

  @Test
  void renumberingARackIsNoLossAndHidesNone() {
    RecordId line = fabric.at(60).addLine(7);
    fabric.derive("tor-2", deny(rack(2), 0), line);
    fabric.underive("tor-2", deny(rack(2), 0), fabric.at(120).removeLine(7));
    addPrefix(2, 180);
    fabric.at(210).add("inventory", Op.DELETE, listing(2, rack(2)), Source.INVENTORY);
    fabric.at(211).underive("tor-0", route("main", rack(2), "group", "to-2"), fabric.removeLine(3));

    Answer answer = ask(WHY);

    assertThat(answer.complete()).isTrue();
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(answer.loss().ended()).isEqualTo(instant(120));
    assertThat(ask(WHY.during(instant(150), null)).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aFaultOnARacksSecondPrefixIsFound() {
    addPrefix(2, 100);
    RecordId line = fabric.at(200).addLine(7);
    fabric.derive("tor-2", deny(NEW, 0), line);

    assertThat(ask(WHY).causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(ask(WHY).loss().share()).isEqualTo(0.5);
  }

  @ParameterizedTest
  @CsvSource({
    "acl, dst, any, 'dst'",
    "acl, dst, 10.0.2.0/255.255.255.0, 'dst'",
    "acl, src, , 'src'",
    "acl, port, ssh, 'port'",
    "route, action, drop, 'action'",
    "route, table, static, 'table'"
  })
  void anEntryThatIsNotUnderstoodIsNotHarmless(
      String relation, String field, String value, String named) {
    Tuple sound =
        relation.equals("acl") ? deny(rack(2), 0) : route("pinned", rack(2), "discard", "");
    Map<String, Object> key = new HashMap<>(sound.keyFields());
    Map<String, Object> values = new HashMap<>(sound.valueFields());
    (key.containsKey(field) ? key : values).compute(field, (_, _) -> value);
    Tuple odd = Tuple.of(relation, key, values);
    fabric.derive("agg-1-0", odd, fabric.at(60).addLine(9));
    fabric.underive("agg-1-0", odd, fabric.at(90).removeLine(9));

    Answer answer = ask(WHY);

    assertThat(answer.missing()).containsExactly(new Missing("agg-1-0", Reason.UNMODELLED));
    assertThat(answer.context().unmodelled())
        .singleElement()
        .satisfies(entry -> assertThat(entry.text()).contains("field '" + named + "'"))
        .satisfies(entry -> assertThat(entry.line()).isEqualTo("net.conf:9"));
    assertThat(ask(WHY.during(instant(91), null)).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(ask(Question.of("0", "1")).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void twoHostsAreNotBlamedForTheOtherHalfOfTheirRack() {
    fabric.derive(
        "tor-0", route("pinned", rack(2).lowerHalf(), "discard", ""), fabric.at(60).addLine(9));
    for (int second = 61; second < 70; second++) {
      fabric.traffic(second, 1_000, 500);
      fabric.count("tor-0", second, Outcome.DISCARD, 500);
    }

    Answer spared = ask(Question.of("10.0.0.5", "10.0.2.200"));

    assertThat(spared.verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(spared.context().only()).isEqualTo("10.0.0.5/32 to 10.0.2.200/32");
    assertThat(ask(Question.of("10.0.0.5", "10.0.2.100")).loss().share()).isEqualTo(1);
  }

  @Test
  void aNextHopThatIsNoRecordedSwitchMayBeALiveServer() {
    fabric.derive(
        "tor-2",
        route("pinned", rack(2).upperHalf(), "next", "10.0.2.10"),
        fabric.at(60).addLine(9));

    Answer answer = ask(WHY);

    assertThat(answer.missing()).containsExactly(new Missing("tor-2", Reason.UNMODELLED));
    assertThat(answer.loss()).isNull();
    assertThat(answer.lagging()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLossMayHaveBegunAtWhatIsNotUnderstoodUnlessPacketsArrived(boolean arrived) {
    fabric.derive("tor-2", route("pinned", rack(2), "next", "10.0.2.10"), fabric.at(60).addLine(9));
    fabric.derive("tor-0", deny(rack(2), 0), fabric.at(70).addLine(10));
    fabric.traffic(69, arrived ? 100 : 0, arrived ? 100 : 0);

    assertThat(ask(WHY).missing().contains(new Missing("tor-2", Reason.UNMODELLED)))
        .isEqualTo(!arrived);
  }

  @Test
  void aSilentSwitchMayBeDeadIfItsMonitorIsSilentToo() {
    fabric.at(50).silence("monitor");
    fabric.at(60).silence("tor-0");

    assertThat(ask(WHY).missing()).extracting(Missing::device).containsExactly("monitor", "tor-0");
  }

  @Test
  void aPairThatOnceDeliveredDidWork() {
    RecordId old = fabric.at(-3).addLine(9);
    fabric.derive("tor-0", route("fallback", rack(2), "discard", ""), old);
    RecordId removal = fabric.at(60).removeLine(3);
    fabric.underive("tor-0", route("main", rack(2), "group", "to-2"), removal);
    Diagnoser blamingTheFirstState =
        new Diagnoser(
            (_, incident) -> {
              StateRecord line = fabric.history.export("config").get((int) old.seq() - 1);
              List<RootCause> causes =
                  List.of(RootCause.Config.of(line, (Source.Line) line.source()));
              return new Findings(
                  incident.moment(),
                  causes,
                  CauseRelation.SINGLE,
                  true,
                  true,
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  Optional.empty(),
                  List.of(),
                  List.of(),
                  Findings.Undoing.NONE);
            });

    assertThat(blamingTheFirstState.why(fabric.through(600), WHY).verdict())
        .isEqualTo(Verdict.CAUSE);
  }
}
