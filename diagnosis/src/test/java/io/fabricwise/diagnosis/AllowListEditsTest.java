package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.model.answer.CauseRelation.JOINT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which loss an answer is about, and when it began and ended, as an allow-list is edited. */
class AllowListEditsTest extends FilterCase {
  private final RuleApp app = new RuleApp(fabric, FILTERS);
  private final RecordId deny = allowTheWeb(app, 0);

  @ParameterizedTest
  @ValueSource(ints = {33, 105})
  void aLossEndsWhenItsMissingPermitComes(int trafficUntil) {
    RecordId permit = app.put(30, permit("new", 8080));
    drop("tor-2", 1, 30, 200);
    drop("tor-2", 30, trafficUntil, 0);
    recordDenied(8080, 1, 30);

    Answer answer = whySince(5);

    assertConfirmed(answer, SINGLE, deny);
    assertThat(answer.loss().ended()).isEqualTo(instant(30));
    assertThat(answer.loss().headers()).containsExactly("10.0.0.0/24 to 10.0.2.0/24, port 8080");
    assertThat(answer.context().repair().vertex()).isEqualTo(permit);
  }

  @ParameterizedTest
  @ValueSource(ints = {31, 33, 105})
  void whichCountsAloneDoNotShowSinceOtherClientsMayHaveGivenUp(int trafficUntil) {
    app.put(30, permit("new", 8080));
    drop("tor-2", 1, 30, 200);
    drop("tor-2", 30, trafficUntil, 0);

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).containsExactly(deny);
    assertThat(whySince(5).missing()).containsExactly(new Missing("tor-2", Reason.UNRECORDED));
  }

  @ParameterizedTest
  @ValueSource(ints = {33, 105})
  void theSameCountsFitALossThatGoesOn(int trafficUntil) {
    app.put(30, permit("new", 8080));
    drop("tor-2", 1, 30, 200);
    drop("tor-2", 30, trafficUntil, 0);
    recordDenied(25, 1, 30);

    assertConfirmed(whySince(5), SINGLE, deny);
    assertThat(whySince(5).loss().ended()).isNull();
  }

  @Test
  void andNotWithALaterOneThatNobodyUses() {
    app.put(30, permit("new", 8080));
    app.put(60, permit("ssh", 22));
    drop("tor-2", 1, 30, 200);
    drop("tor-2", 30, 105, 0);

    assertThat(whySince(5).loss().ended()).isEqualTo(instant(30));
  }

  @Test
  void aLongListsDefaultDenyIsUnusedToo() {
    IntStream.range(1, 20).forEach(port -> app.put(0, permit("p" + port, port)));
    drop("tor-2", 1, 105, 0);

    assertThat(whySince(5).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aDenyForANearlyIdlePairHasItsOwnBeginning() {
    RecordId line = app.put(20, filter("no-http", 900, 80, "deny"));
    IntStream.range(1, 105).forEach(second -> fabric.traffic(second, 5, 5));

    assertConfirmed(whySince(5), SINGLE, line);
    assertThat(whySince(5).loss().began()).isEqualTo(instant(20));
  }

  @Test
  void alsoIfThePairSentNothingBeforeIt() {
    RecordId line = app.put(20, filter("no-http", 900, 80, "deny"));
    drop("tor-2", 30, 105, 500);

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(whySince(5).loss().began()).isEqualTo(instant(20));
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 40})
  void aRemovedPermitIsStillNamedOnceTheDefaultDenyIsLifted(double since) {
    RecordId removal = app.remove(20, permit("https", 443));
    app.remove(60, filter("default", 1, 0, "deny"));

    Answer answer = whySince(since);

    assertConfirmed(answer, JOINT, deny, removal);
    assertThat(answer.loss())
        .extracting(Loss::began, Loss::ended)
        .containsExactly(instant(20), instant(60));
  }

  @Test
  void halfARepairLeavesTheOtherPermitNamed() {
    app.remove(20, permit("https", 443));
    RecordId other = app.remove(20, permit("http", 80));
    app.put(60, permit("https", 443));

    assertConfirmed(whySince(40), JOINT, deny, other);
    assertThat(whySince(40).loss().ended()).isNull();
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 40})
  void aNewPermitNeitherHidesARemovedOneNorEndsAnOutage(double since) {
    RecordId removal = app.remove(20, permit("https", 443));
    app.put(60, permit("ssh", 22));

    assertConfirmed(whySince(since), JOINT, deny, removal);
    assertThat(whySince(since).context().earlier())
        .flatExtracting(Loss::headers)
        .doesNotContain("10.0.0.0/24 to 10.0.2.0/24, port 443");
  }

  @Test
  void aFilterOfAnotherPortAddsNothingToALoss() {
    app.remove(20, permit("https", 443));
    app.put(40, permit("ssh", 22));
    app.put(60, filter("ftp", 900, 21, "deny"));
    app.remove(70, filter("ftp", 900, 21, "deny"));

    assertThat(whySince(5).loss().grew()).isNull();
  }

  @Test
  void aCommitThatAddsOnePermitAndRemovesAnotherIsACause() {
    app.put(20, permit("ssh", 22));
    RecordId removal = app.remove(20, permit("https", 443));
    app.remove(40, permit("ssh", 22));

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).contains(removal);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void anUnusedPermitThatWentEarlierDoesNotDateAnOutage(int strays) {
    app.remove(20, permit("http", 80));
    RecordId removal = app.remove(60, permit("https", 443));
    drop("tor-2", 1, 60, strays);
    drop("tor-2", 60, 105, 700);

    assertConfirmed(whySince(5), JOINT, deny, removal);
    assertThat(whySince(5).loss().began()).isEqualTo(instant(60));
  }
}
