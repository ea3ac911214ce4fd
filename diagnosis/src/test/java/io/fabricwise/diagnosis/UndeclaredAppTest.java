package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A controller that reports its derivations and declares no rules. Rack 0 sends to rack 2. */
class UndeclaredAppTest {
  private static final RecordId ANNOUNCEMENT = new RecordId("config", 1, 3);
  private static final Tuple ROUTE = route("main", rack(2), "group", "to-2");

  private final TinyFabric fabric = new TinyFabric();

  private Answer why() {
    return new Diagnoser()
        .why(fabric.through(60), Question.of("0", "2").during(instant(0), instant(60)));
  }

  private RecordId deploy(String version) {
    return fabric.insert(
        "app",
        Tuple.of("deploy", Map.of("app", "routing"), Map.of("version", version)),
        new Source.Deploy("routing", version));
  }

  private RecordId wanted(int number, Cause... causes) {
    return fabric.derive("app", Tuple.of("wanted", Map.of("n", number), Map.of()), causes);
  }

  private void assertLikely(CauseRelation relation, RecordId... vertices) {
    Answer answer = why();
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(vertices);
    assertThat(answer.relation()).isEqualTo(relation);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.confirmed()).isFalse();
  }

  @Test
  void bothTextsOfAWidenedLineAreStillNamedOnceItIsRemoved() {
    Tuple narrow = route("pinned", Prefix.parse("10.0.2.64/26"), "discard", "");
    Tuple wide = route("pinned", rack(2), "discard", "");
    RecordId added = writeStatic(10, Op.INSERT, narrow);
    fabric.derive("agg-0-0", narrow, fabric.derive("app", pin(narrow), added));
    RecordId widened = writeStatic(20, Op.INSERT, wide);
    RecordId pinned = fabric.derive("app", pin(wide), widened);
    fabric.derive("agg-0-0", wide, pinned);
    fabric.underive("agg-0-0", narrow, pinned);
    RecordId unpinned = fabric.underive("app", pin(wide), writeStatic(30, Op.DELETE, wide));
    fabric.at(30.1).underive("agg-0-0", wide, unpinned);

    CauseCase.assertComplete(why(), CauseRelation.EACH_SUFFICIENT, added, widened);
  }

  private RecordId writeStatic(double at, Op op, Tuple route) {
    Tuple line = Tuple.of("static", Map.of("name", "s"), Map.of("dst", route.get("dst")));
    return fabric
        .at(at)
        .add("config", op, line, new Source.Line("net.conf", 7, "r" + at, "ops", ""));
  }

  private static Tuple pin(Tuple route) {
    return Tuple.of("pin", Map.of("name", "s"), Map.of("dst", route.get("dst")));
  }

  @Test
  void anEditWhoseUndoBringsBackAnOlderDenyIsNoJointCause() {
    Prefix narrow = Prefix.parse("10.0.2.192/26");
    RecordId old = write(5, Op.INSERT, 7, setMember("old", narrow));
    RecordId filter = write(10, Op.INSERT, 9, filterOf("old"));
    fabric.derive("tor-2", deny(narrow, 0), fabric.derive("app", guard(narrow), filter, old));
    RecordId edit = write(20, Op.INSERT, 9, filterOf("new"));
    fabric.underive("tor-2", deny(narrow, 0), fabric.underive("app", guard(narrow), edit));
    RecordId member = write(30, Op.INSERT, 10, setMember("new", rack(2)));
    fabric.derive("tor-2", deny(rack(2), 0), fabric.derive("app", guard(rack(2)), member, edit));
    RecordId removal = write(40, Op.DELETE, 9, filterOf("new"));
    RecordId lifted = fabric.at(40.002).underive("app", guard(rack(2)), removal);
    fabric.at(40.005).underive("tor-2", deny(rack(2), 0), lifted);

    assertThat(why().causes()).extracting(RootCause::vertex).containsExactly(member);
  }

  @Test
  void aLineThatCameAndWentDuringAnOutageIsNoCause() {
    RecordId home = write(-1, Op.INSERT, 2, announce("home", "tor-2"));
    fabric.derive("tor-0", ROUTE, fabric.derive("app", site("tor-2"), home));
    RecordId removal = write(10, Op.DELETE, 2, announce("home", "tor-2"));
    fabric.underive("tor-0", ROUTE, fabric.underive("app", site("tor-2"), removal));
    Tuple local = route("main", rack(2), "local", "");
    RecordId passing = write(20, Op.INSERT, 7, announce("x", "tor-0"));
    fabric.derive("tor-0", local, fabric.derive("app", site("tor-0"), passing));
    RecordId gone = write(30, Op.DELETE, 7, announce("x", "tor-0"));
    fabric.underive("tor-0", local, fabric.underive("app", site("tor-0"), gone));
    RecordId last = write(40, Op.INSERT, 8, announce("y", "tor-0"));
    fabric.derive("tor-0", local, fabric.derive("app", site("tor-0"), last));

    Answer answer = why();

    assertThat(answer.causes())
        .extracting(RootCause::vertex)
        .contains(removal)
        .noneMatch(cause -> answer.complete() && List.of(passing, gone).contains(cause));
  }

  @ParameterizedTest
  @CsvSource({"tor-0, false", "tor-0, true", "tor-2, false", "tor-2, true"})
  void bothTextsOfADenyBehindARemovedRouteAreNamed(String device, boolean repaired) {
    Prefix first = Prefix.parse("10.0.2.192/26");
    Prefix second = Prefix.parse("10.0.2.0/25");
    RecordId home = write(-1, Op.INSERT, 2, announce("home", "tor-2"));
    fabric.derive("tor-0", ROUTE, fabric.derive("app", site("tor-2"), home));
    RecordId removal = write(10, Op.DELETE, 2, announce("home", "tor-2"));
    fabric.underive("tor-0", ROUTE, fabric.underive("app", site("tor-2"), removal));
    RecordId added = write(20, Op.INSERT, 9, filterOf("first"));
    fabric.derive(device, deny(first, 0), fabric.derive("app", guard(first), added));
    RecordId edit = write(30, Op.INSERT, 9, filterOf("second"));
    fabric.underive(device, deny(first, 0), fabric.underive("app", guard(first), edit));
    fabric.derive(device, deny(second, 0), fabric.derive("app", guard(second), edit));
    if (repaired) {
      RecordId gone = write(40, Op.DELETE, 9, filterOf("second"));
      RecordId back = write(40, Op.INSERT, 2, announce("home", "tor-2"));
      RecordId lifted = fabric.at(40.002).underive("app", guard(second), gone);
      RecordId located = fabric.derive("app", site("tor-2"), back);
      fabric.at(40.005).underive(device, deny(second, 0), lifted);
      fabric.derive("tor-0", ROUTE, located);
    }

    CauseCase.assertComplete(why(), CauseRelation.EACH_SUFFICIENT, removal, added, edit);
  }

  private RecordId write(double at, Op op, int number, Tuple line) {
    return fabric
        .at(at)
        .add("config", op, line, new Source.Line("app.conf", number, "r" + at, "ops", ""));
  }

  private static Tuple setMember(String set, Prefix prefix) {
    return Tuple.of("set_member", Map.of("set", set, "prefix", prefix), Map.of());
  }

  private static Tuple filterOf(String set) {
    return Tuple.of("filter", Map.of("name", "block"), Map.of("set", set));
  }

  private static Tuple guard(Prefix dst) {
    return Tuple.of("guard", Map.of("name", "block", "dst", dst), Map.of());
  }

  private static Tuple announce(String name, String leaf) {
    return Tuple.of("announce", Map.of("name", name), Map.of("prefix", rack(2), "leaf", leaf));
  }

  private static Tuple site(String leaf) {
    return Tuple.of("site", Map.of("prefix", rack(2)), Map.of("leaf", leaf));
  }

  @Test
  void anEntryIsFollowedToItsLine() {
    RecordId line = fabric.at(10).addLine(40);
    fabric.derive("tor-2", deny(rack(2), 0), wanted(1, line));

    assertLikely(CauseRelation.SINGLE, line);
  }

  @Test
  void aMissingRouteIsFollowedToTheLineThatWasRemoved() {
    RecordId removal = fabric.at(10).removeLine(3);
    for (String device : List.of("tor-0", "agg-0-0", "agg-0-1", "spine-0-1")) {
      fabric.underive(device, ROUTE, removal);
    }
    fabric.underive("agg-0-0", TinyFabric.member(2, "spine-0-0"), removal);
    fabric.underive("agg-0-0", TinyFabric.member(2, "spine-0-1"), removal);

    assertLikely(CauseRelation.SINGLE, removal);
  }

  @Test
  void aLinkThatFailedUnderAWithdrawnRouteMightHaveBeenRoutedAround() {
    Tuple direct = route("main", rack(2), "next", "agg-0-0");
    fabric.derive("tor-0", direct, wanted(1, ANNOUNCEMENT));
    fabric.underive("tor-0", direct, fabric.at(10).removeLine(3));
    fabric.at(20).link(Op.INSERT, "tor-0", "agg-0-0");

    assertThat(why().missing()).containsExactly(new Missing("app", Reason.UNRECORDED));
  }

  @Test
  void aLinkThatTheAppDidNotRouteAroundIsACause() {
    Tuple direct = route("main", rack(2), "next", "agg-0-0");
    fabric.derive("tor-0", direct, wanted(1, ANNOUNCEMENT));
    RecordId failure = fabric.at(10).link(Op.INSERT, "tor-0", "agg-0-0");
    RecordId removal = fabric.at(20).removeLine(3);
    fabric.underive("tor-0", direct, removal);

    assertLikely(CauseRelation.EACH_SUFFICIENT, failure, removal);
  }

  @Test
  void aRemovedLineIsBlamedUntilItsRouteIsBack() {
    RecordId removal = fabric.at(5).removeLine(3);
    fabric.at(8).underive("tor-0", ROUTE, removal);
    fabric.at(20).addLine(3);

    assertLikely(CauseRelation.SINGLE, removal);
  }

  @Test
  void aRemovedLineIsBlamedThoughTheAppHasSeenItComeBack() {
    Tuple wanted = Tuple.of("wanted", Map.of("n", 1), Map.of());
    fabric.derive("tor-0", ROUTE, wanted(1, ANNOUNCEMENT));
    RecordId removal = fabric.at(5).removeLine(3);
    RecordId unwanted = fabric.at(6).underive("app", wanted, removal);
    RecordId repair = fabric.at(7).addLine(3);
    fabric.at(8).underive("tor-0", ROUTE, unwanted);
    fabric.at(9).derive("app", wanted, repair);

    assertLikely(CauseRelation.SINGLE, removal);
  }

  @Test
  void twoFaultsOnConsecutiveHopsAreBothNamed() {
    RecordId first = fabric.at(10).addLine(40);
    fabric.derive("tor-0", deny(rack(2), 0), first);
    RecordId second = fabric.at(20).addLine(41);
    fabric.derive("agg-0-0", deny(rack(2), 0), second);
    fabric.derive("agg-0-1", deny(rack(2), 0), second);

    assertLikely(CauseRelation.EACH_SUFFICIENT, first, second);
  }

  @Test
  void anotherOutputFromTheSameInputsIsTheNewVersionsBug() {
    RecordId intent = wanted(1, ANNOUNCEMENT);
    fabric.at(10);
    RecordId bug = deploy("1.1");
    Tuple wrong = route("main", rack(2), "discard", "");
    fabric.at(10.2).derive("spine-1-1", wrong, intent);
    fabric.at(20);
    fabric.derive("spine-1-1", wrong, deploy("1.2"), intent);

    assertLikely(CauseRelation.SINGLE, bug);
    assertThat(why().causes().getFirst())
        .isInstanceOfSatisfying(
            RootCause.Controller.class, cause -> assertThat(cause.rule()).isEqualTo("rule"));
  }

  @Test
  void aRolloutMayBeSlowToReachAnEntry() {
    RecordId intent = wanted(1, ANNOUNCEMENT);
    fabric.derive("spine-1-1", ROUTE, intent);
    fabric.at(10);
    RecordId bug = deploy("1.1");
    fabric.at(40).derive("spine-1-1", route("main", rack(2), "discard", ""), intent);

    assertLikely(CauseRelation.SINGLE, bug);
  }

  @Test
  void anAclActionThatForwardingDoesNotKnowIsUnmodelled() {
    Tuple drop = Tuple.of("acl", deny(rack(2), 0).keyFields(), Map.of("action", "drop"));
    fabric.at(10).derive("tor-2", drop, fabric.addLine(40));

    Answer answer = why();

    assertThat(answer.missing()).containsExactly(new Missing("tor-2", Reason.UNMODELLED));
    assertThat(answer.context().unmodelled().getFirst().text()).contains("'action' is 'drop'");
  }

  @Test
  void aRouteThatANewVersionTakesAwayIsItsBug() {
    fabric.at(10);
    RecordId bug = deploy("1.1");
    fabric.underive("spine-1-1", ROUTE, bug);

    assertLikely(CauseRelation.SINGLE, bug);
  }

  @Test
  void aVersionThatCompilesANewLineIsInnocent() {
    fabric.at(10);
    RecordId deploy = deploy("1.1");
    RecordId line = fabric.at(10.1).addLine(40);
    fabric.derive("tor-2", deny(rack(2), 0), wanted(1, line, deploy), deploy);

    assertLikely(CauseRelation.SINGLE, line);
  }

  @Test
  void anEntryOfUnrecordedOriginIsNamedAndIncomplete() {
    RecordId entry = fabric.at(10).insert("agg-1-0", deny(rack(2), 0), null);
    fabric.at(20).insert("agg-1-0", deny(rack(2), 0), null);

    Answer answer = why();

    assertThat(answer.causes()).singleElement().isInstanceOf(RootCause.Entry.class);
    assertThat(answer.causes().getFirst().vertex()).isEqualTo(entry);
    assertThat(answer.missing()).containsExactly(new Missing("agg-1-0", Reason.UNRECORDED));
  }

  @Test
  void aCauseCitedByKeyIsResolved() {
    RecordId line = fabric.at(10).addLine(40);
    fabric.derive(
        "tor-2",
        deny(rack(2), 0),
        new Cause.ByKey("config", Tuple.Key.of("line", Map.of("line", 40))));

    assertLikely(CauseRelation.SINGLE, line);
  }
}
