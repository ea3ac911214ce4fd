package io.fabricwise.diagnosis;

import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every change has long arrived, and the app makes no statements. */
class SettledChangesTest extends CauseCase {
  private static final String FILTERS =
      """
      relation filter(name: text | priority: int, dst: prefix, action: text).
      place: acl(@"tor-2", N, R, 0.0.0.0/0, P, 0, A) :- filter(@"config", N, R, P, A).
      """;

  private static Tuple filter(String name, int priority, String dst, String action) {
    return Tuple.of(
        "filter",
        Map.of("name", name),
        Map.of("priority", priority, "dst", Prefix.parse(dst), "action", action));
  }

  @Test
  void aSecondDeployOfOneVersionIsNotTheSameFaultMadeAgain() {
    String permitting =
        BLOCKING
            + """
        permit: acl(@"tor-2", "allow", 600, 0.0.0.0/0, 10.0.2.0/24, 0, "permit") :- block(@"config", _).
        """;
    RuleApp app = new RuleApp(fabric, permitting, false, false);
    app.put(1, line("block", "b"));
    app.deploy(5, "1.1", permitting);
    RecordId deploy = app.deploy(30, "1.1", BLOCKING);

    assertThat(why().causes()).extracting(RootCause::vertex).contains(deploy);
    assertThat(why().missing()).isEmpty();
  }

  @Test
  void anEditIsSettledOnceTheSwitchShowsTheLinesRemoval() {
    RuleApp app = new RuleApp(fabric, FILTERS, false, false);
    app.put(1, filter("open", 600, "10.0.2.0/24", "permit"));
    RecordId deny = app.put(2, filter("default", 1, "10.0.0.0/8", "deny"));
    app.put(10, filter("open", 600, "10.0.2.0/25", "permit"));
    app.remove(20, filter("open", 600, "10.0.2.0/25", "permit"));
    RecordId second = app.put(30, filter("scrub", 900, "10.0.2.0/24", "deny"));

    assertThat(why().causes()).extracting(RootCause::vertex).contains(deny, second);
    assertThat(why().missing()).isEmpty();
  }

  @Test
  void anEntryThatCitesByKeyHasSeenTheKeysFirstVersion() {
    RuleApp app = new RuleApp(fabric, FILTERS, false, true);
    RecordId added = app.put(10, filter("block", 500, "10.0.2.0/25", "deny"));
    RecordId widened = app.put(20, filter("block", 500, "10.0.0.0/16", "deny"));

    assertConfirmed(why(), EACH_SUFFICIENT, added, widened);
  }

  @Test
  void alsoIfTheSecondAddsNoLossForThePair() {
    RuleApp app = new RuleApp(fabric, FILTERS, false, true);
    RecordId added = app.put(10, filter("block", 500, "10.0.2.0/24", "deny"));
    app.put(20, filter("block", 500, "10.0.0.0/16", "deny"));

    assertConfirmed(why(), SINGLE, added);
    assertThat(why().context().repair()).isNull();
  }

  @Test
  void anEditThatWasTakenBackIsNoRepair() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId added = app.put(10, filter("block", 500, "10.0.2.0/24", "deny"));
    app.put(20, filter("block", 500, "10.0.2.0/25", "deny"));
    app.put(30, filter("block", 500, "10.0.2.0/24", "deny"));

    assertConfirmed(why(), SINGLE, added);
    assertThat(why().context().repair()).isNull();
  }

  @Test
  void norIsAnEditThatNothingShowsToHelp() {
    Source line = new Source.Line("net.conf", 12, "r1", "ops", "deny");
    Tuple noted = Tuple.of("block", Map.of("name", "b"), Map.of("ticket", "NET-2"));
    RecordId added = fabric.at(10).insert("config", line("block", "b"), line);
    fabric.derive("tor-2", TinyFabric.deny(TinyFabric.rack(2), 0), added);
    fabric.at(20).insert("config", noted, line);

    assertThat(why().causes()).extracting(RootCause::vertex).containsExactly(added);
    assertThat(why().context().repair()).isNull();
  }

  @Test
  void aDoubtIsNotPutDownToAMonitorThatHasLeft() {
    fabric
        .at(2)
        .add(
            "inventory",
            Op.DELETE,
            Tuple.of("monitor", Map.of("device", "monitor"), Map.of()),
            Source.INVENTORY);
    fabric.silence("monitor");
    RuleApp app = new RuleApp(fabric, BLOCKING, false, false);
    app.put(10, line("block", "a"));
    app.put(20, line("block", "b"));

    assertThat(whySince(5).missing()).containsExactly(new Missing("app", Reason.UNRECORDED));
  }
}
