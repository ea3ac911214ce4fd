package io.fabricwise.diagnosis;

import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static io.fabricwise.model.answer.CauseRelation.JOINT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.RootCause;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of several versions is blamed, and in which of its rules. */
class LaterVersionsTest extends CauseCase {
  private static final String DECLARED =
      """
      relation block(name: text).
      relation site(name: text).
      relation wanted(name: text).
      output member(group: text, next: text).
      """;
  private static final String DENY =
      "acl(@\"tor-2\", N, 500, 0.0.0.0/0, 10.0.2.0/24, 0, \"deny\") :- ";
  private static final String ENFORCED = "block(@\"config\", N), N != \"audit\".\n";
  private static final String DIRECT = "place: " + DENY + ENFORCED;
  private static final String WANT = "want: wanted(@\"app\", N) :- " + ENFORCED;
  private static final String PLACE = "place: " + DENY + "wanted(@\"app\", N).\n";
  private static final String GUARD =
      "guard: " + DENY.replace("500", "300") + "site(@\"config\", N).\n";

  /** The pair needs both the route and its group to get past a discard. */
  private static final String ROUTING =
      """
      sink: route(@"tor-0", "main", 10.0.2.0/24, "a", "discard", "") :- site(@"config", _).
      up: route(@"tor-0", "pinned", 10.0.2.0/24, N, "group", "old") :- site(@"config", N), N != "x".
      members: member(@"tor-0", "old", "agg-0-0") :- site(@"config", _).
      """;

  private static String buggy(String rules) {
    return rules.replace("\"audit\"", "\"off\"").replace("\"x\"", "\"s\"");
  }

  @Test
  void aHelperThatALaterVersionReadsIsNoCause() {
    RuleApp app = new RuleApp(fabric, DECLARED + DIRECT);
    RecordId block = app.put(1, line("block", "b"));
    app.deploy(10, "1.1", DECLARED + WANT + DIRECT);
    app.deploy(20, "1.2", DECLARED + WANT + PLACE);

    assertConfirmed(why(), SINGLE, block);
  }

  @Test
  void renamingABuggyRuleDoesNotClearItsVersion() {
    RuleApp app = new RuleApp(fabric, DECLARED + DIRECT);
    RecordId bug = app.deploy(10, "1.1", DECLARED + buggy(DIRECT));
    app.deploy(20, "1.2", DECLARED + buggy(DIRECT).replace("place:", "put:"));
    RecordId block = app.put(30, line("block", "audit"));

    assertConfirmed(why(), JOINT, bug, block);
  }

  @Test
  void aVersionThatRenamesGroupsIsNotBlamedBesideTheBuggyOne() {
    RuleApp app = new RuleApp(fabric, DECLARED + ROUTING);
    app.describe(line("site", "s"));
    RecordId bug = app.deploy(10, "1.1", DECLARED + buggy(ROUTING));
    app.deploy(20, "1.2", DECLARED + buggy(ROUTING).replace("old", "new"));

    assertConfirmed(why(), SINGLE, bug);
  }

  @Test
  void twoBugsStayApartWhenBothRulesAreRenamed() {
    RuleApp app = new RuleApp(fabric, DECLARED + ROUTING + DIRECT);
    app.describe(line("site", "s"));
    app.describe(line("block", "audit"));
    RecordId first = app.deploy(10, "1.1", DECLARED + buggy(ROUTING) + DIRECT);
    String both = DECLARED + buggy(ROUTING + DIRECT);
    RecordId second = app.deploy(20, "1.2", both);
    app.deploy(30, "1.3", both.replace("\nup:", "\nout:").replace("place:", "put:"));

    assertConfirmed(why(), EACH_SUFFICIENT, first, second);
  }

  @Test
  void aBugIsNamedThoughThePairNeedsWhatALaterVersionAdded() {
    String noSites = DECLARED + ROUTING.replace("N != \"x\"", "N == \"x\"");
    RuleApp app = new RuleApp(fabric, noSites + DIRECT);
    RecordId bug = app.deploy(10, "1.1", noSites + buggy(DIRECT));
    app.deploy(20, "1.2", DECLARED + ROUTING + buggy(DIRECT).replace("500", "600"));
    app.describe(line("site", "s"));
    RecordId block = app.put(30, line("block", "audit"));

    assertConfirmed(why(), JOINT, bug, block);
  }

  @Test
  void whatOnlyAMixOfVersionsBearsOutIsNotConfirmed() {
    String idle = DIRECT.replace("!= \"audit\"", "== \"none\"");
    String other = DIRECT.replace("place:", "other:");
    RuleApp app = new RuleApp(fabric, DECLARED + idle + other);
    app.deploy(10, "1.1", DECLARED + DIRECT + other);
    app.deploy(20, "1.2", DECLARED + DIRECT + idle.replace("place:", "other:"));
    app.put(30, line("block", "b"));

    assertThat(why().complete()).isFalse();
    assertThat(why().confirmed()).isFalse();
  }

  @Test
  void aHarmlessVersionBeneathTwoBugsIsNoCause() {
    RuleApp app = new RuleApp(fabric, DECLARED + ROUTING + DIRECT);
    app.describe(line("site", "s"));
    app.describe(line("block", "audit"));
    String routing = ROUTING.replace("N != ", "N != \"y\", N != ");
    String direct = DIRECT.replace("500", "600");
    app.deploy(10, "1.1", DECLARED + routing + direct);
    RecordId first = app.deploy(20, "1.2", DECLARED + buggy(routing) + direct);
    RecordId second = app.deploy(30, "1.3", DECLARED + buggy(routing + direct));

    assertConfirmed(why(), EACH_SUFFICIENT, first, second);
  }

  @Test
  void removingAnOlderBugDoesNotClearANewerOne() {
    String stale = "stale: " + DENY + "site(@\"config\", N).\n";
    RuleApp app = new RuleApp(fabric, DECLARED + stale + DIRECT);
    app.describe(line("site", "s"));
    RecordId bug = app.deploy(10, "1.1", DECLARED + stale + buggy(DIRECT));
    app.deploy(20, "1.2", DECLARED + buggy(DIRECT));
    RecordId block = app.put(30, line("block", "audit"));

    assertConfirmed(why(), JOINT, bug, block);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeployThatMendsOneBugAndBringsAnotherIsNamed(boolean lossHadABreak) {
    String stale = "stale: " + DENY + "block(@\"config\", N), N == \"off\".\n";
    String sound = DIRECT.replace("N != ", "N != \"off\", N != ");
    RuleApp app = new RuleApp(fabric, DECLARED + sound);
    app.put(1, line("block", "off"));
    RecordId early = lossHadABreak ? null : app.put(5, line("block", "audit"));
    app.deploy(10, "1.1", DECLARED + stale + sound);
    RecordId bug = app.deploy(20, "1.2", DECLARED + buggy(DIRECT));
    RecordId[] causes =
        early == null
            ? new RecordId[] {bug, app.put(30, line("block", "audit"))}
            : new RecordId[] {early, bug};

    assertConfirmed(why(), JOINT, causes);
  }

  @Test
  void aBugIsNamedThoughThePairNeedsWhatItsOwnDeployAdded() {
    RuleApp app = new RuleApp(fabric, DECLARED + GUARD + DIRECT);
    RecordId bug = app.deploy(10, "1.1", DECLARED + GUARD + permit(400) + buggy(DIRECT));
    app.put(20, line("site", "s"));
    RecordId block = app.put(30, line("block", "audit"));

    assertConfirmed(why(), JOINT, bug, block);
  }

  /** W1234. Half of its undo would put the deny under the permit, as no version ever did. */
  @ParameterizedTest
  @CsvSource({"1,true", "2,true", "1,false"})
  void aRenumberingIsNoCauseThoughItsDeployAlsoMendsSomething(int staleLines, boolean removed) {
    String stale = "stale: " + DENY.replace("500", "450") + "block(@\"config\", N), N != \"b\".\n";
    String deny = DIRECT.replace("!= \"audit\"", "== \"b\"");
    RuleApp app = new RuleApp(fabric, DECLARED + permit(400) + stale + deny);
    app.put(1, line("site", "s"));
    app.deploy(
        10, "1.1", DECLARED + permit(4000) + (removed ? "" : stale) + deny.replace("500", "5000"));
    for (int i = 0; i < staleLines; i++) {
      app.put(20 + i, line("block", "off" + i));
    }
    RecordId block = app.put(30, line("block", "b"));

    assertConfirmed(why(), SINGLE, block);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeployThatBringsANeededRouteIsNamedForABugAndNotForAMovedDeny(boolean hasABug) {
    String sink = ROUTING.lines().findFirst().orElseThrow() + "\n";
    String other = DIRECT.replace("place:", "other:").replace("500", "600");
    UnaryOperator<String> idle = rule -> rule.replace("!= \"audit\"", "== \"none\"");
    RuleApp app = new RuleApp(fabric, DECLARED + sink + DIRECT + idle.apply(other));
    String filters = hasABug ? buggy(DIRECT) + idle.apply(other) : idle.apply(DIRECT) + other;
    RecordId deploy = app.deploy(10, "1.1", DECLARED + ROUTING + filters);
    app.describe(line("site", "s"));
    RecordId block = app.put(30, line("block", hasABug ? "audit" : "b"));

    if (hasABug) {
      assertConfirmed(why(), JOINT, deploy, block);
    } else {
      assertComplete(why(), SINGLE, block);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"tor-0", "tor-2"})
  void aDeployThatMovesWorkBetweenTwoOfItsRulesIsNoCause(String device) {
    String other =
        DIRECT.replace("place:", "other:").replace("500", "600").replace("tor-2", device);
    String enforced = "!= \"audit\"";
    String idle = "== \"none\"";
    RuleApp app = new RuleApp(fabric, DECLARED + DIRECT + other.replace(enforced, idle));
    app.deploy(10, "1.1", DECLARED + DIRECT.replace(enforced, idle) + other);
    RecordId block = app.put(30, line("block", "b"));

    assertComplete(why(), SINGLE, block);
  }

  @Test
  void aSecondBugThatRemovesARuleIsNamed() {
    RuleApp app = new RuleApp(fabric, DECLARED + GUARD + permit(400) + DIRECT);
    app.describe(line("site", "s"));
    app.describe(line("block", "audit"));
    RecordId first = app.deploy(10, "1.1", DECLARED + GUARD + permit(400) + buggy(DIRECT));
    RecordId second = app.deploy(20, "1.2", DECLARED + GUARD + buggy(DIRECT));

    assertThat(why().causes()).extracting(RootCause::vertex).contains(first, second);
  }

  @Test
  void aBugThatARemovedPermitHadCoveredIsNamed() {
    RuleApp app = new RuleApp(fabric, DECLARED + permit(900) + DIRECT);
    app.describe(line("site", "s"));
    RecordId block = app.put(1, line("block", "audit"));
    RecordId bug = app.deploy(10, "1.1", DECLARED + permit(900) + buggy(DIRECT));
    RecordId removal = app.deploy(20, "1.2", DECLARED + buggy(DIRECT));

    assertConfirmed(why(), JOINT, block, bug, removal);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBuggyRuleIsFollowedIntoAnotherApp(boolean isNew) {
    RuleApp app = new RuleApp(fabric, DECLARED + DIRECT);
    RecordId bug = app.deploy(10, "1.1", DECLARED + buggy(DIRECT));
    RecordId block = app.put(20, line("block", "audit"));
    RuleApp filters = app.another("filters");
    if (!isNew) {
      filters.deploy(20, "0", DECLARED + GUARD);
    }
    RecordId heir = filters.deploy(30, "1", DECLARED + buggy(DIRECT).replace("tor-2", "tor-0"));
    app.deploy(40, "1.2", DECLARED);

    assertConfirmed(why(), EACH_SUFFICIENT, bug, block, heir);
  }

  @Test
  void anAppThatTakesOverASoundRuleIsNoCause() {
    String sound = GUARD.replace("tor-2", "tor-0").replace("deny", "permit");
    String renumbered = sound.replace("300", "301");
    RuleApp app = new RuleApp(fabric, DECLARED + sound + DIRECT);
    RuleApp edge = app.another("edge");
    edge.deploy(0, "2.0", DECLARED);
    app.describe(line("site", "s"));
    RecordId bug = app.deploy(10, "1.1", DECLARED + renumbered + buggy(DIRECT));
    app.deploy(20, "1.2", DECLARED + buggy(DIRECT));
    edge.deploy(21, "2.1", DECLARED + renumbered);
    RecordId block = app.put(30, line("block", "audit"));

    assertConfirmed(why(), JOINT, bug, block);
  }

  private static String permit(int priority) {
    return GUARD.replace("guard", "pass").replace("300", "" + priority).replace("deny", "permit");
  }

  @ParameterizedTest
  @CsvSource({"500, 600", "place:, put:"})
  void theRuleThatIsNamedIsTheOneWhoseTextLosesThePackets(String from, String to) {
    RuleApp app = new RuleApp(fabric, DECLARED + WANT + PLACE);
    app.describe(line("block", "audit"));
    app.deploy(10, "1.1", DECLARED + buggy(WANT) + PLACE.replace(from, to));

    assertThat(why().causes())
        .extracting(cause -> ((RootCause.Controller) cause).rule())
        .containsExactly("want");
  }
}
