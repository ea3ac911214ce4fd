package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static io.fabricwise.model.answer.CauseRelation.JOINT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters on either leaf and discard routes, whose losses overlap in time or on one switch. */
class MixedFiltersTest extends FilterCase {
  private static final String NEAR = "tor-0";
  private static final String FAR = "tor-2";
  private static final Prefix HOST = rack(2).host(77);
  private static final String PORT = "10.0.0.0/24 to 10.0.2.0/24, port ";

  private final RuleApp app = new RuleApp(fabric, FilterHistory.PROGRAM);

  MixedFiltersTest() {
    super(new TinyFabric(0));
  }

  private static Tuple entry(
      String name, String on, int priority, Prefix dst, int port, String action) {
    return Tuple.of(
        "filter",
        Map.of("name", name + "@" + on),
        Map.of("on", on, "priority", priority, "dst", dst, "port", port, "action", action));
  }

  private static Tuple open(String on, int port) {
    return entry("open-" + port, on, 600, rack(2), port, "permit");
  }

  private static Tuple deny(String on, int port) {
    return entry("deny-" + port, on, 900, rack(2), port, "deny");
  }

  private static Tuple quarantine(String on) {
    return entry("quarantine", on, 950, HOST, 0, "deny");
  }

  private static Tuple hole(String on) {
    return Tuple.of("hole", Map.of("name", "hole"), Map.of("on", on));
  }

  /** Returns the default deny. */
  private RecordId allow(double at, String on, int... ports) {
    for (int port : ports) {
      app.put(at, open(on, port));
    }
    return app.put(at, entry("default", on, 1, rack(2), 0, "deny"));
  }

  private void discard(String device, int from, int to, long ofAThousand) {
    for (int second = from; second < to; second++) {
      fabric.traffic(second, 1_000, 1_000 - ofAThousand);
      fabric.count(device, second, Outcome.DISCARD, ofAThousand);
    }
  }

  private List<LossList.Drop> dropsOf(RecordId change, double since) {
    LossList list = impact(change, since);
    assertThat(list.missing()).isEmpty();
    return list.pairs().stream()
        .filter(pair -> pair.racks().equals(TinyFabric.PAIR))
        .flatMap(pair -> pair.drops().stream())
        .toList();
  }

  private static LossList.Drop denied(String device, long packets) {
    return new LossList.Drop(Outcome.ACL_DENY, List.of(device), packets);
  }

  /** Returns the default deny. */
  private RecordId forgetAPermitOfANewList() {
    RecordId deny = allow(20, FAR, 443);
    app.put(50, open(FAR, 22));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 50, 400);
    drop(FAR, 50, 105, 0);
    return deny;
  }

  @Test
  void aNewListsLossEndsWithItsForgottenPermit() {
    RecordId deny = forgetAPermitOfANewList();
    recordDenied(22, 20, 50);

    assertConfirmed(whySince(5), SINGLE, deny);
    assertThat(whySince(5).loss().ended()).isEqualTo(instant(50));
    assertThat(whySince(5).loss().headers()).containsExactly(PORT + 22);
  }

  @Test
  void itsCountsAlsoFitAnotherPortWhoseClientsGaveUp() {
    RecordId deny = forgetAPermitOfANewList();
    assertUnrecorded(FAR, deny);

    recordDenied(25, 20, 50);

    assertConfirmed(whySince(5), SINGLE, deny);
    assertThat(whySince(5).loss().ended()).isNull();
  }

  private void assertUnrecorded(String device, RecordId... causes) {
    assertThat(whySince(5).causes())
        .extracting(RootCause::vertex)
        .containsExactlyInAnyOrder(causes);
    assertThat(whySince(5).missing()).containsExactly(new Missing(device, Reason.UNRECORDED));
  }

  @Test
  void aHarmlessNewListDoesNotDateALaterRemoval() {
    RecordId deny = allow(20, FAR, 443, 22);
    RecordId removal = app.remove(60, open(FAR, 443));
    drop(FAR, 0, 60, 0);
    drop(FAR, 60, 105, 500);

    assertConfirmed(whySince(5), JOINT, deny, removal);
    assertThat(whySince(5).loss().began()).isEqualTo(instant(60));
  }

  @Test
  void norDoesOneThatDropsStraysHideIt() {
    RecordId deny = allow(20, FAR, 443, 22);
    RecordId removal = app.remove(60, open(FAR, 443));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 60, 10);
    drop(FAR, 60, 105, 500);

    Answer answer = whySince(5);

    assertConfirmed(answer, JOINT, deny, removal);
    assertThat(answer.loss().headers()).containsExactly(PORT + 443);
    assertThat(answer.context().earlier()).extracting(Loss::began).containsExactly(instant(20));
  }

  @Test
  void aDenyWhoseLiftingEndsTheLossIsNotOneOfSeveralToUndo() {
    RecordId deny = allow(20, FAR, 443, 22);
    app.remove(60, open(FAR, 443));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 60, 10);
    drop(FAR, 60, 105, 500);

    Answer answer = whySince(5);

    assertThat(answer.causes())
        .isNotEmpty()
        .noneMatch(cause -> answer.relation() == EACH_SUFFICIENT && cause.vertex().equals(deny));
  }

  @Test
  void mendingADeadHopRestoresNothingThatADenyBehindItTakes() {
    app.put(0, deny(FAR, 22));
    RecordId failure = fabric.at(30).link(Op.INSERT, NEAR, "agg-0-1");
    fabric.settle(NEAR, FAR, "agg-0-0", "agg-0-1");

    Answer answer = whySince(20);

    assertConfirmed(answer, SINGLE, failure);
    // Half of the paths, and of the headers only the half that is not port 22.
    assertThat(answer.restores()).isEqualTo(0.25);
  }

  @Test
  void norDoesLiftingABlackholeOverAnOldDeny() {
    app.put(0, deny(FAR, 22));
    RecordId hole = app.put(30, hole(NEAR));

    assertConfirmed(whySince(20), SINGLE, hole);
    assertThat(whySince(20).loss().share()).isEqualTo(1);
    assertThat(whySince(20).restores()).isEqualTo(0.5);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "300,"})
  void aCountedShareIsRestoredOnlyIfTheOldDenyTookNone(long denied, Double restores) {
    app.put(0, deny(FAR, 22));
    RecordId hole = app.put(30, hole(NEAR));
    drop(FAR, 0, 30, denied);
    discard(NEAR, 30, 105, 1_000);

    assertConfirmed(whySince(20), SINGLE, hole);
    assertThat(whySince(20).restores()).isEqualTo(restores);
  }

  @Test
  void aLossEndsWhenThePermitInUseIsPutBack() {
    RecordId deny = allow(0, FAR, 443, 22, 80);
    RecordId removal = app.remove(20, open(FAR, 443));
    app.remove(20, open(FAR, 80));
    app.put(50, open(FAR, 443));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 50, 500);
    drop(FAR, 50, 105, 0);
    recordDenied(443, 20, 50);

    assertConfirmed(whySince(5), JOINT, deny, removal);
    assertThat(whySince(5).loss().ended()).isEqualTo(instant(50));
  }

  @Test
  void itsCountsAlsoFitThePortThatStaysShut() {
    RecordId deny = allow(0, FAR, 443, 22, 80);
    RecordId removal = app.remove(20, open(FAR, 443));
    RecordId other = app.remove(20, open(FAR, 80));
    app.put(50, open(FAR, 443));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 50, 500);
    drop(FAR, 50, 105, 0);
    assertUnrecorded(FAR, deny, removal);

    recordDenied(80, 20, 50);

    assertConfirmed(whySince(5), JOINT, deny, other);
    assertThat(whySince(5).loss().ended()).isNull();
  }

  @Test
  void andStraysDoNotConfirmTheOther() {
    allow(0, FAR, 443, 22, 80);
    app.remove(20, open(FAR, 443));
    app.remove(20, open(FAR, 80));
    app.put(50, open(FAR, 443));
    drop(FAR, 0, 20, 10);
    drop(FAR, 20, 50, 510);
    drop(FAR, 50, 105, 10);

    assertThat(whySince(5).missing()).containsExactly(new Missing(FAR, Reason.UNRECORDED));
  }

  @Test
  void aMovedPermitSetsOnlyItsOwnOutageApart() {
    allow(0, FAR, 443);
    app.put(0, entry("web", FAR, 600, rack(2), 80, "permit"));
    app.put(10, entry("web", FAR, 600, rack(2), 8080, "permit"));
    RecordId quarantine = app.put(20, quarantine(NEAR));
    app.remove(30, entry("web", FAR, 600, rack(2), 8080, "permit"));

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).contains(quarantine);
  }

  @Test
  void aFewSharedDropsDoNotMakeAQuietTimeTheShare() {
    app.put(10, deny(FAR, 443));
    app.put(50, deny(FAR, 80));
    app.remove(55, deny(FAR, 80));
    drop(FAR, 0, 10, 0);
    drop(FAR, 10, 48, 800);
    drop(FAR, 48, 105, 10);

    Loss loss = whySince(5).loss();

    assertThat(loss.share()).isBetween(0.33, 0.35);
    assertThat(loss.shareBounds().least()).isBetween(0.33, loss.share());
  }

  @ParameterizedTest
  @CsvSource({"800, 110, 10", "10, 900, 400"})
  void norIsTheShareThatOfAFewSecondsWhichTheOthersContradict(int first, int shared, int last) {
    app.put(10, deny(FAR, 443));
    app.put(50, deny(FAR, 80));
    app.remove(97, deny(FAR, 80));
    drop(FAR, 0, 10, 0);
    drop(FAR, 10, 50, first);
    drop(FAR, 50, 97, shared);
    drop(FAR, 97, 105, last);

    Loss.Bounds bounds = whySince(5).loss().shareBounds();

    double own = 40.0 * first + 3 * last;
    assertThat(bounds).isNotNull();
    assertThat(own / 90_000 - bounds.least()).isBetween(0.0, 0.02);
    assertThat(bounds.most() - (own + 47 * shared) / 90_000).isBetween(0.0, 0.02);
  }

  @Test
  void aNewPermitAndABlackholeHideNoRemoval() {
    RecordId deny = allow(0, FAR, 443, 22);
    RecordId removal = app.remove(20, open(FAR, 443));
    app.put(40, open(FAR, 5432));
    RecordId hole = app.put(70, hole(NEAR));
    drop(FAR, 0, 20, 10);
    drop(FAR, 20, 70, 510);
    discard(NEAR, 70, 105, 1_000);

    assertConfirmed(whySince(5), EACH_SUFFICIENT, deny, removal, hole);
    assertThat(whySince(5).loss().began()).isEqualTo(instant(20));
  }

  @Test
  void aRemovalIsNamedOnceAWiderPermitHasMendedIt() {
    allow(0, FAR, 443, 22);
    RecordId removal = app.remove(20, open(FAR, 443));
    app.put(60, entry("server", FAR, 700, HOST, 0, "permit"));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 60, 500);
    drop(FAR, 60, 105, 0);

    assertThat(whySince(40).causes()).extracting(RootCause::vertex).contains(removal);
    assertThat(dropsOf(removal, 40)).containsExactly(denied(FAR, 10_000));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aPortThatIsSwappedForAnotherHasItsOwnOutage(int strays) {
    RecordId deny = allow(0, FAR, 443, 22);
    RecordId removal = app.remove(20, open(FAR, 443));
    app.put(20, open(FAR, 80));
    app.put(60, open(FAR, 443));
    drop(FAR, 0, 20, strays);
    drop(FAR, 20, 60, 500);
    drop(FAR, 60, 105, strays);

    for (int since : List.of(5, 40)) {
      assertConfirmed(whySince(since), JOINT, deny, removal);
      assertThat(whySince(since).loss().began()).isEqualTo(instant(20));
    }
  }

  @Test
  void aSecondDenyOfAShutPortIsNoOutageAndHasNoDrops() {
    allow(0, FAR, 443);
    RecordId line = app.put(40, deny(FAR, 80));
    drop(FAR, 0, 105, 100);

    assertThat(whySince(5).loss().grew()).isNull();
    assertThat(whySince(5).context().earlier()).isEmpty();
    assertThat(impact(line, 5).missing()).containsExactly(new Missing(FAR, Reason.UNRECORDED));
  }

  @Test
  void aDenyThatWasLiftedBehindABlackholeDoesNotGoOn() {
    app.put(10, deny(NEAR, 22));
    app.put(40, hole(NEAR));
    app.remove(60, deny(NEAR, 22));
    drop(NEAR, 0, 10, 0);
    drop(NEAR, 10, 40, 500);
    discard(NEAR, 40, 105, 1_000);

    assertThat(whySince(70).context().earlier()).noneMatch(loss -> loss.ended() == null);
  }

  @Test
  void aHarmlessDefaultDenyGetsNoneOfAQuarantinesDrops() {
    app.put(0, open(FAR, 443));
    app.put(0, open(FAR, 22));
    app.put(20, quarantine(FAR));
    RecordId line = allow(60, FAR);
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 105, 100);

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).doesNotContain(line);
  }

  @Test
  void aNewPermitEndsNoPartOfAQuarantine() {
    allow(0, FAR, 443, 22, 8080);
    app.put(10, quarantine(FAR));
    app.put(80, open(FAR, 5432));
    drop(FAR, 0, 10, 0);
    drop(FAR, 10, 105, 50);

    assertThat(whySince(5).context().earlier()).isEmpty();
  }

  @Test
  void aRenumberedDefaultDenyLosesTheSame() {
    allow(0, FAR, 443, 22);
    app.remove(20, open(FAR, 443));
    app.put(60, entry("default", FAR, 2, rack(2), 0, "deny"));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 105, 500);

    Answer answer = whySince(5);

    assertThat(answer.loss().grew()).isNull();
    assertThat(answer.loss().headers()).containsExactly(PORT + 443);
    assertThat(answer.context().earlier()).isEmpty();
  }

  @Test
  void anOlderLossKeepsItsShareBesideAnIdleQuarantine() {
    app.put(20, deny(FAR, 443));
    app.put(40, quarantine(NEAR));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 105, 900);

    Answer answer = whySince(60);

    assertThat(answer.loss())
        .extracting(Loss::evidence, Loss::share)
        .containsExactly(Loss.Evidence.OBSERVED, 0.9);
    assertThat(answer.context().earlier())
        .extracting(Loss::evidence, Loss::share)
        .containsExactly(tuple(Loss.Evidence.PREDICTED, 1.0 / 256));
  }

  @Test
  void whichIsGivenNoneOfItsPackets() {
    RecordId deny = app.put(20, deny(FAR, 443));
    RecordId quarantine = app.put(40, quarantine(NEAR));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 105, 900);

    assertThat(dropsOf(quarantine, 5)).containsExactly(denied(NEAR, 0));
    assertThat(dropsOf(deny, 5)).contains(denied(FAR, 72_000));
  }

  @Test
  void norThoseOfABlackholeBeforeIt() {
    app.put(20, hole(NEAR));
    RecordId quarantine = app.put(40, quarantine(FAR));
    drop(FAR, 0, 20, 0);
    discard(NEAR, 20, 105, 1_000);

    assertThat(dropsOf(quarantine, 5)).containsExactly(denied(FAR, 0));
  }

  @Test
  void straysHideNoSilentOutage() {
    allow(0, FAR, 443);
    for (int second = 0; second < 105; second++) {
      fabric.traffic(second, 1_000, second >= 40 && second < 60 ? 745 : 995);
      fabric.count(FAR, second, Outcome.ACL_DENY, 5);
    }

    Answer answer = whySince(5);

    assertThat(answer.loss())
        .extracting(Loss::symptom, Loss::began, Loss::ended)
        .containsExactly(Outcome.SILENT, instant(40), instant(60));
    assertThat(answer.context().earlier())
        .extracting(Loss::symptom)
        .containsExactly(Outcome.ACL_DENY);
  }

  @Test
  void bothListsAreNamedForAPortThatNeitherPermits() {
    RecordId near = allow(0, NEAR, 443, 8080);
    RecordId far = allow(0, FAR, 443);
    drop(NEAR, 0, 105, 100);

    assertComplete(whySince(5), EACH_SUFFICIENT, near, far);
  }

  @Test
  void butNotTheFarOneForAPortThatWasUnusedAtTheNearOne() {
    allow(0, NEAR, 443, 22);
    allow(0, FAR, 443, 22);
    RecordId quarantine = app.put(40, quarantine(FAR));
    app.put(60, open(NEAR, 80));
    app.remove(80, quarantine(FAR));
    drop(FAR, 0, 40, 0);
    drop(FAR, 40, 80, 60);
    drop(FAR, 80, 105, 0);

    assertConfirmed(whySince(5), SINGLE, quarantine);
  }

  @Test
  void aPermitThatWentBehindABlackholeIsOnlyALikelyCause() {
    allow(0, FAR, 443, 80);
    RecordId hole = app.put(20, hole(NEAR));
    RecordId removal = app.remove(60, open(FAR, 80));
    drop(FAR, 0, 20, 0);
    discard(NEAR, 20, 105, 1_000);

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).contains(hole, removal);
    assertThat(whySince(5).missing()).containsExactly(new Missing(FAR, Reason.UNRECORDED));
  }

  @Test
  void aSoundPermitIsNotBlamedBesideADiscardOnOnePath() {
    RecordId sound = app.put(0, open(NEAR, 443));
    allow(0, NEAR, 22, 80);
    allow(0, FAR, 443, 22);
    app.put(40, hole("agg-0-0"));
    RecordId removal = app.remove(40, open(FAR, 443));
    drop(FAR, 0, 40, 0);
    for (int second = 40; second < 105; second++) {
      fabric.traffic(second, 1_000, 200);
      fabric.count("agg-0-0", second, Outcome.DISCARD, 500);
      fabric.count(FAR, second, Outcome.ACL_DENY, 300);
    }

    assertThat(whySince(5).causes())
        .extracting(RootCause::vertex)
        .contains(removal)
        .doesNotContain(sound);
  }

  @Test
  void anUnusedDenyIsNoCauseBehindAnOlderQuarantine() {
    RecordId quarantine = app.put(20, quarantine(NEAR));
    app.put(40, deny(FAR, 23));
    drop(NEAR, 0, 20, 0);
    drop(NEAR, 20, 105, 100);
    record(NEAR, to(HOST, 443), Outcome.ACL_DENY, 20, 105);

    assertConfirmed(whySince(5), SINGLE, quarantine);
  }

  private static Header to(Prefix host, int port) {
    return new Header(rack(0).host(1), host, 6, 999, port);
  }

  /** W1124. */
  @ParameterizedTest
  @CsvSource({NEAR + ", 443", FAR + ", 443", NEAR + ", 23"})
  void itIsOneIfTheQuarantinedHostAloneUsesItsPort(String on, int port) {
    RecordId quarantine = app.put(20, quarantine(on));
    RecordId deny = app.put(40, deny(FAR, port));
    drop(on, 0, 20, 0);
    drop(on, 20, 105, 100);
    record(on, to(HOST, port), Outcome.ACL_DENY, 20, 105);

    assertConfirmed(whySince(5), EACH_SUFFICIENT, quarantine, deny);
    assertConfirmed(whySince(60), EACH_SUFFICIENT, quarantine, deny);
  }

  /** W1266. */
  @ParameterizedTest
  @ValueSource(ints = {443, 23})
  void countsAloneDoNotTellWhetherItDoes(int port) {
    RecordId quarantine = app.put(20, quarantine(NEAR));
    app.put(40, deny(FAR, port));
    drop(NEAR, 0, 20, 0);
    drop(NEAR, 20, 105, 100);

    assertUnrecorded(NEAR, quarantine);
  }

  @ParameterizedTest
  @ValueSource(strings = {NEAR, FAR})
  void unlessThePortWasShutAndSilentBeforeTheQuarantine(String on) {
    app.put(0, deny(FAR, 23));
    RecordId quarantine = app.put(20, quarantine(on));
    drop(on, 0, 20, 0);
    drop(on, 20, 105, 100);

    assertConfirmed(whySince(60), SINGLE, quarantine);
  }

  /** W1125. */
  @ParameterizedTest
  @CsvSource({"900, 900", "920, 910", "910, 920", "20, 10", "920, 10"})
  void neitherOfTwoIdleDeniesUnderAWiderFaultIsACause(int narrow, int wide) {
    RecordId fault = app.put(10, deny(NEAR, 0));
    app.put(20, entry("one", NEAR, narrow, HOST, 443, "deny"));
    app.put(30, entry("some", NEAR, wide, Prefix.parse("10.0.2.0/25"), 443, "deny"));
    drop(NEAR, 0, 10, 0);
    drop(NEAR, 10, 105, 1_000);
    record(NEAR, to(rack(2).host(66), 80), Outcome.ACL_DENY, 10, 105);

    assertConfirmed(whySince(5), SINGLE, fault);
    assertConfirmed(whySince(60), SINGLE, fault);
  }

  @Test
  void straysThatVaryBlameNoRemoval() {
    RecordId deny = allow(20, FAR, 443, 22);
    app.remove(40, open(FAR, 22));
    drop(FAR, 0, 20, 0);
    for (int second = 20; second < 105; second++) {
      drop(FAR, second, second + 1, second == 42 ? 13 : 8 + second % 5);
    }

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).containsExactly(deny);
    assertThat(whySince(5).missing()).containsExactly(new Missing(FAR, Reason.UNRECORDED));
  }

  @Test
  void aHostsPermitOnOneOfTwoListsIsHarmless() {
    allow(0, NEAR, 443);
    allow(0, FAR, 443);
    app.put(60, entry("server", NEAR, 700, HOST, 0, "permit"));
    drop(FAR, 0, 105, 0);

    assertThat(whySince(5).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aRemovalKeepsItsImpactAfterAnother() {
    allow(0, FAR, 443, 22, 80);
    RecordId first = app.remove(20, open(FAR, 443));
    app.remove(60, open(FAR, 22));

    assertThat(dropsOf(first, 40)).containsExactly(denied(FAR, 0));
  }

  @Test
  void anOlderDenysPartOfSharedDropsIsNotKnown() {
    RecordId older = app.put(20, deny(FAR, 443));
    app.put(40, deny(FAR, 22));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 40, 500);
    drop(FAR, 40, 105, 800);

    LossList list = impact(older, 60);

    assertThat(list.missing()).containsExactly(new Missing(FAR, Reason.UNRECORDED));
    assertThat(list.pairs()).extracting(LossList.Pair::racks).contains(TinyFabric.PAIR);
  }

  @Test
  void aDenyThatJoinsAnOlderFaultIsShownByItsOwnRise() {
    allow(0, NEAR, 443);
    RecordId hole = app.put(10, hole("agg-0-0"));
    RecordId deny = app.put(80, deny(NEAR, 443));
    drop(NEAR, 0, 10, 0);
    discard("agg-0-0", 10, 80, 500);
    drop(NEAR, 80, 105, 1_000);

    assertConfirmed(whySince(55), EACH_SUFFICIENT, hole, deny);
  }

  @Test
  void standingLossIsListedWithoutAPortThatHasBeenOpened() {
    allow(0, FAR, 443, 22);
    app.remove(20, open(FAR, 443));
    app.put(40, open(FAR, 80));

    assertThat(whySince(5).context().earlier())
        .extracting(Loss::headers, Loss::ended)
        .containsExactlyInAnyOrder(
            tuple(List.of("10.0.0.0/24 to 10.0.2.0/24, any port but 22, 80, 443"), null),
            tuple(List.of(PORT + 80), instant(40)));
  }

  @Test
  void andWithItsOwnSymptomBehindAnotherFault() {
    app.put(10, deny(FAR, 443));
    app.put(30, hole(NEAR));

    assertThat(whySince(50).context().earlier())
        .extracting(Loss::symptom, Loss::at, Loss::began)
        .containsExactly(tuple(Outcome.ACL_DENY, List.of(FAR), instant(10)));
  }

  @Test
  void andWithItsEndThoughAQuarantineKeepsAFewOfItsHeaders() {
    app.put(10, deny(FAR, 443));
    app.put(30, quarantine(FAR));
    app.remove(70, deny(FAR, 443));

    assertThat(whySince(45).context().earlier())
        .extracting(Loss::began, Loss::ended)
        .containsExactly(tuple(instant(10), instant(70)));
  }

  @Test
  void anOutageThatIsOverIsNoEvidenceForAnIdleQuarantine() {
    app.put(20, deny(FAR, 0));
    app.put(30, quarantine(FAR));
    app.remove(40, deny(FAR, 0));
    drop(FAR, 0, 20, 0);
    drop(FAR, 20, 40, 1_000);
    drop(FAR, 40, 105, 0);

    assertThat(whySince(5).loss().evidence()).isEqualTo(Loss.Evidence.PREDICTED);
  }

  @Test
  void norAreTheDropsOfAnOpenedPortPartOfAShare() {
    allow(0, FAR, 443, 22);
    app.remove(20, open(FAR, 443));
    app.put(60, open(FAR, 5432));
    drop(FAR, 0, 20, 300);
    drop(FAR, 20, 60, 900);
    drop(FAR, 60, 105, 600);

    assertThat(whySince(5).loss().share()).isEqualTo(0.6);
  }

  @Test
  void aPermitThatCameWithAnotherEditIsNamedWhenItGoes() {
    allow(0, FAR, 443, 5432);
    app.remove(40, open(FAR, 5432));
    app.put(40, open(FAR, 22));
    RecordId removal = app.remove(80, open(FAR, 22));

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).contains(removal);
  }
}
