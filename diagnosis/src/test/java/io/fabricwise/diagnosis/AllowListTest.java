package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static io.fabricwise.model.answer.CauseRelation.JOINT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters on single ports, beside others that lose packets by design. */
class AllowListTest extends FilterCase {
  @ParameterizedTest
  @CsvSource({"0, 5", "2, 5", "2, 50"})
  void aMistypedPermitIsNamed(double listed, double since) {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId deny = allowTheWeb(app, listed);
    RecordId edit = app.put(20, permit("https", 433));

    Answer answer = whySince(since);

    assertThat(answer.verdict()).isEqualTo(Verdict.CAUSE);
    assertConfirmed(answer, JOINT, deny, edit);
    assertThat(answer.loss().began()).isBetween(instant(20), instant(21));
    assertThat(answer.loss().headers()).containsExactly("10.0.0.0/24 to 10.0.2.0/24, port 443");
  }

  @Test
  void onceItIsMendedItsOutageIsListed() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    allowTheWeb(app, 2);
    app.put(20, permit("https", 433));
    app.put(30, permit("https", 443));

    assertThat(whySince(5).context().earlier())
        .filteredOn(loss -> loss.headers().equals(List.of("10.0.0.0/24 to 10.0.2.0/24, port 443")))
        .extracting(Loss::began, Loss::ended)
        .containsExactly(tuple(instant(20), instant(30)));
  }

  @Test
  void aLaterPermitForAnotherPortHidesNoRemoval() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId deny = allowTheWeb(app, 0);
    RecordId removal = app.remove(20, permit("https", 443));
    app.put(30, permit("ssh", 22));

    assertConfirmed(whySince(5), JOINT, deny, removal);
  }

  @ParameterizedTest
  @ValueSource(doubles = {20, 30})
  void everyRemovedPermitIsNamedAndNoneIsEnoughAlone(double secondAt) {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId deny = allowTheWeb(app, 0);
    app.put(0, permit("ssh", 22));
    RecordId first = app.remove(20, permit("https", 443));
    RecordId second = app.remove(secondAt, permit("http", 80));

    assertConfirmed(whySince(5), EACH_SUFFICIENT, first, second);
    assertThat(whySince(5).vertices()).extracting("id").contains(deny);
  }

  @ParameterizedTest
  @CsvSource({"agg-0-0, agg-0-1, 80", "tor-0, tor-2, 80", "tor-0, tor-2, 443"})
  void soAreThoseOfTwoSwitches(String one, String other, int alsoOnTheOther) {
    String second =
        """
        relation more(name: text | priority: int, port: int, action: text).
        also: acl(@"%s", N, R, 0.0.0.0/0, 10.0.2.0/24, P, A) :- more(@"config", N, R, P, A).
        """
            .formatted(other);
    RuleApp app = new RuleApp(fabric, FILTERS.replace("tor-2", one) + second);
    List<Tuple> lines = List.of(filter("default", 1, 0, "deny"), web(443), web(80));
    List<RecordId> causes = new ArrayList<>();
    for (Tuple line : lines) {
      List<RecordId> added = List.of(app.put(0, line), app.put(0, onTheOther(line)));
      causes.addAll(line.equals(lines.getFirst()) ? added : List.of());
    }
    for (int port : List.of(443, 80)) {
      causes.add(app.remove(20, web(port)));
    }
    for (int port : new TreeSet<>(List.of(443, alsoOnTheOther))) {
      causes.add(app.remove(20, onTheOther(web(port))));
    }

    Answer answer = whySince(5);
    assertThat(answer.causes()).extracting(RootCause::vertex).hasSameElementsAs(causes);
    assertThat(answer.missing()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"-9, NEVER_WORKED", "10, CAUSE"})
  void newPrioritiesOfAFaultyLineAreNoCauses(double written, Verdict verdict) {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId deny = app.put(written, filter("all", 1, 0, "deny"));
    app.put(20, filter("all", 2, 0, "deny"));
    RecordId last = app.put(30, filter("all", 3, 0, "deny"));

    assertComplete(whySince(5), SINGLE, deny);
    assertThat(whySince(5).verdict()).isEqualTo(verdict);
    assertThat(impact(last, 5).pairs()).isEmpty();
  }

  private static Tuple web(int port) {
    return permit("p" + port, port);
  }

  private static Tuple onTheOther(Tuple filter) {
    return Tuple.of("more", filter.keyFields(), filter.valueFields());
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 50})
  void anUnusedPortIsNoSecondOutage(double since) {
    shut(0, "tor-2", 23);
    RecordId line = shut(20, "tor-0", 0);
    drop("tor-0", 0, 20, 0);
    drop("tor-0", 20, 105, 1_000);

    assertComplete(whySince(since), SINGLE, line);
    assertThat(whySince(since).context().earlier()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {15, 50})
  void aDenyThatAddsNoDropsDoesNotTakeAnOlderOnesBlame(double since) {
    RecordId guilty = shut(10, "tor-2", 5432);
    shut(20, "tor-2", 23);
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 105, 90);

    assertThat(whySince(since).causes()).extracting(RootCause::vertex).contains(guilty);
  }

  @Test
  void oneThatAddsMostOfThemIsTheAnswer() {
    shut(10, "tor-2", 5432);
    RecordId line = shut(20, "tor-2", 443);
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 20, 10);
    drop("tor-2", 20, 105, 900);

    assertComplete(whySince(50), SINGLE, line);
  }

  @Test
  void soIsOneThatAddsFewerThanADefaultDenyDrops() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    allowTheWeb(app, 0);
    RecordId line = app.put(20, filter("no-http", 900, 80, "deny"));
    drop("tor-2", 1, 20, 300);
    drop("tor-2", 20, 105, 400);

    assertConfirmed(whySince(5), SINGLE, line);
  }

  @Test
  void aPermitThatNobodyUsedIsNotBlamedForTheDropsBesideIt() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    allowTheWeb(app, 0);
    app.put(20, permit("http", 8080));
    drop("tor-2", 1, 105, 170);

    assertThat(whySince(5).missing()).containsExactly(new Missing("tor-2", Reason.UNRECORDED));
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 50})
  void aRedundantDenyDoesNotTakeARemovedPermitsBlame(double since) {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId deny = allowTheWeb(app, 0);
    app.put(10, filter("ftp", 900, 21, "deny"));
    RecordId removal = app.remove(20, permit("https", 443));
    drop("tor-2", 1, 20, 0);
    drop("tor-2", 20, 105, 660);

    assertConfirmed(whySince(since), JOINT, deny, removal);
  }

  @Test
  void norIsItASecondCauseOfAnOutageBeforeIt() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    allowTheWeb(app, 0);
    RecordId line = shut(20, "tor-0", 0);
    app.put(30, filter("ftp", 900, 21, "deny"));
    drop("tor-0", 1, 20, 0);
    drop("tor-0", 20, 105, 1_000);

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(whySince(5).context().earlier()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 35})
  void earlierDropsDoNotHideThoseOfARemovedPermit(int opened) {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId deny = allowTheWeb(app, 0);
    app.put(opened, permit("new", 8080));
    RecordId removal = app.remove(40, permit("http", 80));
    drop("tor-2", 1, opened, 600);
    drop("tor-2", opened, 40, 10);
    drop("tor-2", 40, 105, 200);

    assertConfirmed(whySince(5), JOINT, deny, removal);
  }

  @Test
  void fallingLoadIsNoRiseOfDrops() {
    RecordId guilty = shut(1, "tor-2", 5432);
    shut(50, "tor-2", 23);
    for (int second = 2; second < 105; second++) {
      fabric.traffic(second, 1_000 - second, 700 - second);
      fabric.count("tor-2", second, Outcome.ACL_DENY, 300);
    }

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).contains(guilty);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 70})
  void aRemovedPermitIsNamedThoughItsClientsSoonGiveUp(int firstTry) {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId deny = allowTheWeb(app, 0);
    RecordId removal = app.remove(20, permit("http", 80));
    drop("tor-2", 1, firstTry, 10);
    drop("tor-2", firstTry, firstTry + 3, 600);
    drop("tor-2", firstTry + 3, 105, 10);
    recordDenied(80, firstTry, firstTry + 3);

    assertConfirmed(whySince(5), JOINT, deny, removal);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterHarmlessEditLeavesNoCompleteAnswerWithoutThePermit(boolean denies) {
    RuleApp app = new RuleApp(fabric, FILTERS);
    allowTheWeb(app, 0);
    app.remove(20, permit("https", 443));
    if (denies) {
      app.put(60, filter("no-http", 900, 80, "deny"));
    } else {
      app.remove(60, permit("http", 80));
    }
    drop("tor-2", 1, 20, 0);
    drop("tor-2", 20, 105, 960);

    assertThat(whySince(40).missing()).containsExactly(new Missing("tor-2", Reason.UNRECORDED));
  }

  @Test
  void aRedundantDenyOfAUsedPortIsNoCureAlone() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId deny = allowTheWeb(app, 0);
    app.remove(20, permit("http", 80));
    RecordId line = app.put(20, filter("no-http", 900, 80, "deny"));
    drop("tor-2", 1, 20, 0);
    drop("tor-2", 20, 105, 300);

    assertThat(whySince(50).causes()).extracting(RootCause::vertex).contains(deny, line);
  }
}
