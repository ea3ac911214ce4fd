package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Reason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MistypedKeysTest {
  @Test
  void aMemberWhoseGroupIsANumberIsNotTakenForAbsent() {
    TinyFabric fabric = new TinyFabric();
    var line = fabric.at(10).addLine(12);
    fabric.derive(
        "tor-0", Tuple.of("member", Map.of("group", 7, "next", "agg-0-0"), Map.of()), line);
    fabric.derive("tor-0", TinyFabric.route("main", TinyFabric.rack(2), "group", "7"), line);

    Answer answer =
        new Diagnoser()
            .why(fabric.through(40), Question.of("0", "2").during(instant(0), instant(30)));

    assertThat(answer)
        .satisfiesAnyOf(
            it -> assertThat(it.loss()).isNull(),
            it -> assertThat(it.missing()).map(Missing::device).contains("tor-0"));
  }

  private static Answer withGroupSevenAnd(Tuple... entries) {
    TinyFabric fabric = new TinyFabric();
    var line = fabric.at(10).addLine(12);
    for (Tuple entry : entries) {
      fabric.derive("tor-0", entry, line);
    }
    fabric.derive("tor-0", TinyFabric.route("main", TinyFabric.rack(2), "group", "7"), line);
    return new Diagnoser()
        .why(fabric.through(40), Question.of("0", "2").during(instant(0), instant(30)));
  }

  private static Tuple member(Object group, Object next) {
    return Tuple.of("member", Map.of("group", group, "next", next), Map.of());
  }

  @Test
  void aMistypedEntryBesideASoundOneIsNamed() {
    Tuple portDown = Tuple.of("port_down", Map.of("peer", 5), Map.of());
    for (Tuple mistyped : List.of(member(7, "nowhere"), member("7", 5), portDown)) {
      assertThat(withGroupSevenAnd(member("7", "agg-0-0"), mistyped).missing())
          .as("%s", mistyped)
          .map(Missing::device)
          .contains("tor-0");
    }
  }

  @Test
  void aMistypedMemberOfAnotherGroupChangesNothing() {
    assertThat(withGroupSevenAnd(member("7", "agg-0-0"), member(8, "nowhere")).missing()).isEmpty();
  }

  @Test
  void aMemberWithAMisspelledKeyIsNotTakenForAbsent() {
    Tuple member = Tuple.of("member", Map.of("grp", "7", "next", "agg-0-0"), Map.of());

    assertThat(withGroupSevenAnd(member).missing()).map(Missing::device).contains("tor-0");
  }

  @ParameterizedTest
  @CsvSource({
    "link,peer,agg-0-0,neighbour,agg-0-0",
    "attached,prefix,10.0.2.0/24,prefix,10.0.2/24"
  })
  void norIsALinkOrAnAttachment(
      String relation, String field, String value, String written, String as) {
    TinyFabric fabric = new TinyFabric();
    String device = relation.equals("link") ? "tor-0" : "tor-2";
    MemoryHistory whole = fabric.through(40);
    MemoryHistory history = new MemoryHistory();
    for (String name : whole.devices()) {
      for (StateRecord it : whole.export(name)) {
        boolean spoiled =
            name.equals(device)
                && it.tuple().relation().equals(relation)
                && it.tuple().get(field).toString().equals(value);
        Tuple tuple = spoiled ? Tuple.of(relation, Map.of(written, as), Map.of()) : it.tuple();
        history.add(
            new StateRecord(
                it.id(), it.time(), it.op(), tuple, it.rule(), it.causes(), it.source()));
      }
      history.mark(new StreamId(name, 1, StreamKind.STATE), TinyFabric.micros(-10), whole.now());
    }

    Answer answer =
        new Diagnoser().why(history, Question.of("0", "2").during(instant(0), instant(30)));

    assertThat(answer.missing()).contains(new Missing(device, Reason.UNMODELLED));
    assertThat(answer.context().unmodelled()).asString().contains("no readable field '" + field);
  }

  @Test
  void aMisspelledMemberBesideASoundOneIsNamed() {
    Tuple member = Tuple.of("member", Map.of("grp", "7", "next", "nowhere"), Map.of());

    assertThat(withGroupSevenAnd(member("7", "agg-0-0"), member).missing())
        .map(Missing::device)
        .contains("tor-0");
  }

  private static Answer withOnASpine(Tuple entry, boolean fault) {
    TinyFabric fabric = new TinyFabric();
    fabric.derive("spine-0-0", entry, fabric.at(10).addLine(12));
    if (fault) {
      fabric.derive("tor-2", TinyFabric.deny(TinyFabric.rack(2), 0), fabric.at(20).addLine(13));
    }
    return new Diagnoser()
        .why(fabric.through(40), Question.of("0", "2").during(instant(0), instant(30)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEntryThatLacksAFieldIsNamedOnAnySwitchOfThePath(boolean fault) {
    Map<String, Object> route = Map.of("table", "pinned", "dst", TinyFabric.rack(2), "name", "r");
    Map.of(
            Tuple.of("member", Map.of("grp", "to-2", "next", "nowhere"), Map.of()), "'group'",
            Tuple.of("member", Map.of("group", "to-2", "hop", "nowhere"), Map.of()), "'next'",
            Tuple.of("port_down", Map.of("port", "agg-1-0"), Map.of()), "'peer'",
            Tuple.of("route", route, Map.of("via", "nowhere")), "'action'")
        .forEach(
            (entry, field) -> {
              Answer answer = withOnASpine(entry, fault);
              assertThat(answer.missing())
                  .as("%s", entry)
                  .contains(new Missing("spine-0-0", Reason.UNMODELLED));
              assertThat(answer.context().unmodelled()).asString().contains("field " + field);
            });
  }

  @Test
  void anotherRelationThatIsCalledMemberChangesNothing() {
    Tuple user = Tuple.of("member", Map.of("user", "ops"), Map.of());

    assertThat(withOnASpine(user, false).missing()).isEmpty();
  }
}
