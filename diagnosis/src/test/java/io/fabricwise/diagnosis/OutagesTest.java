package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each class of headers has its own outages, and a window only selects among them. */
class OutagesTest extends FilterCase {
  private static final Tuple DISCARD = TinyFabric.route("pinned", rack(2), "discard", "");

  private RecordId filter(double seconds, int line, Prefix dst, int priority, String action) {
    RecordId id = fabric.at(seconds).addLine(line);
    fabric.derive("tor-2", entry(line, dst, priority, action), id);
    return id;
  }

  private static Tuple entry(int line, Prefix dst, int priority, String action) {
    Map<String, Object> key =
        Map.of(
            "name", "l" + line, "priority", priority, "src", Prefix.ANY_V4, "dst", dst, "port", 0);
    return Tuple.of("acl", key, Map.of("action", action));
  }

  /** W360. */
  @Test
  void aRepairThatRemovesAPermitBeforeItsDenyIsNotWhatTheAnswerIsAbout() {
    Prefix half = rack(2).withLength(25);
    filter(8, 11, half, 200, "permit");
    RecordId deny = filter(10, 12, rack(2), 100, "deny");
    RecordId permitWent = fabric.at(60).removeLine(11);
    RecordId denyWent = fabric.removeLine(12);
    fabric.at(60.015).underive("tor-2", entry(11, half, 200, "permit"), permitWent);
    fabric.at(60.030).underive("tor-2", entry(12, rack(2), 100, "deny"), denyWent);

    Answer answer = whySince(5);

    assertThat(answer.loss().began()).isEqualTo(instant(10));
    assertComplete(answer, SINGLE, deny);
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 70})
  void aDenyIsStillTheCauseOnceItsClientsHaveGivenUp(double since) {
    RecordId line = shut(30, "tor-2", 443);
    drop("tor-2", 0, 30, 0);
    drop("tor-2", 30, 50, 500);
    drop("tor-2", 50, 105, 0);

    assertComplete(whySince(since), SINGLE, line);
    assertThat(whySince(since).loss().began()).isEqualTo(instant(30));
    assertThat(whySince(since).context().unused()).isEmpty();
  }

  @Test
  void hostsThatAnAllowListLeavesOutAndNobodyCallsAreUnused() {
    filter(-9, 11, rack(2).host(9), 50, "permit");
    filter(-9, 12, rack(2).host(10), 50, "permit");
    filter(-9, 13, rack(2), 1, "deny");
    drop("tor-2", 0, 105, 0);

    assertThat(whySince(5).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(whySince(5).context().unused()).hasSize(1);
  }

  @Test
  void removingAnUnusedPermitAddsNoOutage() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId deny = allowTheWeb(app, 10);
    app.remove(40, permit("http", 80));
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 105, 10);

    Answer answer = whySince(5);

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(deny);
    assertThat(answer.loss().grew()).isNull();
    assertThat(answer.context().earlier()).noneMatch(it -> it.evidence() == Loss.Evidence.OBSERVED);
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 15, 22, 50})
  void anotherPortsLossThatIsOverDoesNotDateThisOne(double since) {
    RuleApp app = new RuleApp(fabric, FILTERS);
    app.put(10, filter("ssh", 900, 22, "deny"));
    RecordId line = app.put(20, filter("https", 900, 443, "deny"));
    app.remove(25, filter("ssh", 900, 22, "deny"));

    assertConfirmed(whySince(since), SINGLE, line);
    assertThat(whySince(since).loss())
        .extracting(Loss::began, Loss::grew)
        .containsExactly(instant(20), null);
    assertThat(whySince(since).context().earlier())
        .extracting(Loss::began, Loss::ended)
        .isEqualTo(since < 25 ? List.of(tuple(instant(10), instant(25))) : List.of());
  }

  @Test
  void aBlackholeBehindAnOldDenyIsTotalWithIt() {
    shut(10, "tor-0", 22);
    RecordId line = fabric.at(30).addLine(12);
    fabric.derive("tor-2", DISCARD, line);

    assertComplete(whySince(50), SINGLE, line);
    assertThat(whySince(50).loss())
        .extracting(Loss::share, Loss::totalShare)
        .containsExactly(0.5, 1.0);
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 70})
  void aTransientThatTakesAllOfAnOutagesPacketsDoesNotBeginItAgain(double since) {
    fabric.underive("tor-0", TinyFabric.member(2, "agg-0-1"), fabric.at(2).addLine(11));
    fabric.derive("tor-2", DISCARD, fabric.at(10).addLine(12));
    RecordId cut = fabric.at(40).link(Op.INSERT, "tor-0", "agg-0-0");
    fabric.at(41).derive("tor-0", TinyFabric.member(2, "agg-0-1"), cut);
    fabric.underive("tor-0", TinyFabric.member(2, "agg-0-0"), cut);

    assertThat(whySince(since).loss())
        .extracting(Loss::began, Loss::grew)
        .containsExactly(instant(10), null);
    assertThat(whySince(since).context().earlier()).isEmpty();
  }
}
