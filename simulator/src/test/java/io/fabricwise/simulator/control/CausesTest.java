package io.fabricwise.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stories in which the obvious suspect is not the cause, or not the only one. Rack 0 sends to 7.
 */
class CausesTest {
  private static final String DENY =
      "acl, devices: agg-2-0, priority: 5, action: deny, src: any, dst: 'rack:7'";
  private static final String PERMIT =
      "acl, devices: agg-2-0, priority: 9, action: permit, src: any, dst: 'rack:7%s'";
  private static final String OMIT = "omits_route, rule: rack_routes, devices: %s, dst: 'rack:%d'";

  private final List<String> changes = new ArrayList<>();
  private String head = Rehearsal.FABRIC;
  private RecordedRehearsal recorded;

  private void line(String id, String when, String statement) {
    changes.add(
        "{id: %s, at: %s, kind: config, file: acl.conf, line: %d, stmt: {type: %s}}"
            .formatted(id, when, changes.size() + 1, statement));
  }

  private void change(String id, String when, String rest) {
    changes.add("{id: %s, at: %s, kind: %s}".formatted(id, when, rest));
  }

  private void deploy(String id, String when, String bug, boolean declared) {
    change(
        id,
        when,
        "app_deploy, app: routing, version: '1.%d'%s"
            .formatted(
                changes.size() + 1,
                bug.isEmpty() ? "" : ", bug: {type: %s, declared: %s}".formatted(bug, declared)));
  }

  private RecordedRehearsal record() {
    recorded = new RecordedRehearsal(Rehearsal.of(head, changes.toArray(String[]::new)));
    return recorded;
  }

  private Answer blames(CauseRelation relation, String... ids) {
    Answer answer = (recorded == null ? record() : recorded).why(0, 7, 60);
    assertThat(answer.missing()).isEmpty();
    assertThat(RecordedRehearsal.blamed(answer)).isEqualTo(recorded.blameOf(List.of(ids)));
    assertThat(answer.relation()).isEqualTo(relation);
    return answer;
  }

  @Test
  void anOldUndrainIsARepair() {
    line("drain", "1, until: 9.9", "drain, device: agg-2-0");
    line("deny", "10", DENY);

    assertThat(blames(CauseRelation.SINGLE, "deny").confirmed()).isTrue();
  }

  @Test
  void anUndrainThatExposesAFaultIsACause() {
    line("drain", "1", "drain, device: agg-2-0");
    line("deny", "5", DENY);
    change("undrain", "10", "config, removes: drain");

    blames(CauseRelation.JOINT, "deny", "undrain");
  }

  @Test
  void aLinkThatComesBackIsNeverACause() {
    change("cut", "1, until: 10", "link_down, links: [[agg-2-0, tor-7]]");
    line("deny", "5", DENY);

    blames(CauseRelation.SINGLE, "deny");
  }

  @ParameterizedTest
  @ValueSource(strings = {"3", "10"})
  void aRemovedPermitIsNamedWithTheDenyUnderIt(String when) {
    line("permit", "initial", PERMIT.formatted(""));
    line("deny", "5", DENY);
    change("removal", when, "config, removes: permit");

    blames(CauseRelation.JOINT, "deny", "removal");
  }

  @Test
  void aPermitThatWasAlwaysTooNarrowIsNamed() {
    line("permit", "initial", PERMIT.formatted("/lo"));
    line("deny", "initial", DENY);

    assertThat(blames(CauseRelation.JOINT, "deny", "permit").verdict())
        .isEqualTo(Verdict.NEVER_WORKED);
  }

  @Test
  void aRackThatWasNeverAnnouncedNeverWorked() {
    line("none", "initial", "announce, rack: 7, home: none");

    assertThat(blames(CauseRelation.SINGLE, "none").verdict()).isEqualTo(Verdict.NEVER_WORKED);
  }

  @Test
  void anOldPinAndANewFailureAreNotTheFirstState() {
    line("pin", "initial", "route, devices: tor-0, dst: 'rack:7', via: agg-0-1");
    change("cut", "9", "switch_down, devices: agg-0-1");

    assertThat(blames(CauseRelation.JOINT, "pin", "cut").verdict()).isEqualTo(Verdict.CAUSE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tor-0", "tor-7"})
  void aDeadTorIsTheCause(String tor) {
    change("down", "9", "switch_down, devices: " + tor);

    blames(CauseRelation.SINGLE, "down");
  }

  @Test
  void onlyTheLastFailureOfAFlappingLinkIsNamed() {
    line("pin", "1", "route, devices: tor-0, dst: 'rack:7', via: agg-0-1");
    change("first", "3, until: 6", "link_down, links: [[tor-0, agg-0-1]]");
    change("second", "9, until: 12", "link_down, links: [[tor-0, agg-0-1]]");

    List<RootCause> causes = blames(CauseRelation.JOINT, "pin", "second").causes();
    assertThat(causes).hasSize(2);
    assertThat(causes.getLast().time()).isAfter(causes.getFirst().time().plusSeconds(7));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theBlameStaysWithTheFirstVersion(boolean declared) {
    deploy("before", "2", "", true);
    deploy("bug", "5", OMIT.formatted("spine-1-0", 7), declared);
    deploy("after", "8", "", true);
    deploy("other", "11", OMIT.formatted("spine-0-0", 4), declared);

    Answer answer = blames(CauseRelation.SINGLE, "bug");
    // The harmless versions could hide the same bug, so they are taken on trust.
    assertThat(answer.context().untried()).isNotEmpty();
    assertThat(answer.confirmed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEarlierChangeOfTheSameRuleIsInnocent(boolean declared) {
    deploy("other", "2", OMIT.formatted("spine-0-0", 4), declared);
    deploy(
        "harmless",
        "3",
        "wrong_next_hop, rule: rack_routes, devices: tor-0, dst: 'rack:7', via: agg-0-1",
        declared);
    deploy("bug", "5", OMIT.formatted("spine-1-0", 7), declared);

    blames(CauseRelation.SINGLE, "bug");
  }

  @Test
  void twoVersionsOfOneRuleCanBothBeAtFault() {
    deploy("first", "2", OMIT.formatted("spine-0-0", 7), true);
    deploy("second", "5", OMIT.formatted("spine-1-0", 7), true);

    blames(CauseRelation.EACH_SUFFICIENT, "first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBugThatShowsForAWhileIsNamedAfterwards(boolean declared) {
    deploy("bug", "2", OMIT.formatted("spine-1-0", 7) + ", during: [20, 30]", declared);

    assertThat(blames(CauseRelation.SINGLE, "bug").loss().ended()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRollbackIsNoCause(boolean declared) {
    deploy(
        "bug",
        "2, until: 6",
        "wrong_next_hop, rule: r, devices: tor-0, dst: 'rack:7', via: agg-0-1",
        declared);
    line("deny", "10", DENY);

    blames(CauseRelation.SINGLE, "deny");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBugInTheFirstStateNeverWorked(boolean declared) {
    deploy("bug", "initial", OMIT.formatted("spine-1-0", 7), declared);

    assertThat(blames(CauseRelation.SINGLE, "bug").verdict()).isEqualTo(Verdict.NEVER_WORKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplayedLineHasThreeCauses(boolean declared) {
    line("deny", "1, until: 3", DENY);
    deploy("bug", "5", "replays_removed_line, rule: restore, of: deny", declared);
    change("failover", "9", "app_failover, app: routing");

    blames(CauseRelation.JOINT, "deny", "bug", "failover");
  }

  @ParameterizedTest
  @ValueSource(strings = {"per_rack", "per_pod"})
  void aFullTableRejectsARouteThatComesBack(String routes) {
    head += "tables: {computed_routes: " + routes + "}\n";
    line("none", "initial, until: 9", "announce, rack: 7, home: none");
    line("import", "3", "import_routes, devices: 'spine-1-*'");

    assertThat(RecordedRehearsal.blamed(record().why(0, 7, 60)))
        .containsAll(recorded.blameOf(List.of("import")))
        .isSubsetOf(recorded.blameOf(List.of("import", "none")));
  }

  @Test
  void aRouteThatAnUndoRestoresIsStillRefusedByAFullTable() {
    line("import", "3", "import_routes, devices: tor-0");
    change("cut", "6", "link_down, links: [[agg-2-0, tor-7]]");
    assertThat(blames(CauseRelation.JOINT, "import", "cut").confirmed()).isTrue();

    line("none", "9", "announce, rack: 7, home: none");
    record();
    assertThat(blames(CauseRelation.EACH_SUFFICIENT, "import", "cut", "none").confirmed()).isTrue();
  }

  @Test
  void anAppThatCouldNotMatterMayBeSilent() {
    line("deny", "10", DENY);
    record().cutOff("app-qos", 2).cutOff("app-routing", 2).cutOff("app-te", 2);

    blames(CauseRelation.SINGLE, "deny");
  }

  @Test
  void theAppBehindTheDropMayNotBeSilent() {
    line("deny", "10", DENY);

    assertThat(record().cutOff("app-acl", 2).why(0, 7, 60).missing())
        .extracting(Missing::device)
        .containsOnly("app-acl");
  }
}
