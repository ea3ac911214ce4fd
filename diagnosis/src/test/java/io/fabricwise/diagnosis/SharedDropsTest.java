package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A switch counts its denied packets without saying by which entry, or for which port. */
class SharedDropsTest extends FilterCase {
  private static final Missing UNTOLD = new Missing("tor-2", Reason.UNRECORDED);

  private RuleApp withAllowList() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    allowTheWeb(app, 0);
    return app;
  }

  @Test
  void aFewStrayPacketsDoNotConfirmARemovedPermit() {
    withAllowList().remove(20, permit("http", 80));
    IntStream.range(1, 105).forEach(at -> drop("tor-2", at, at + 1, at % 21 == 0 ? 1 : 0));

    assertThat(whySince(5).missing()).containsExactly(UNTOLD);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "80, true"})
  void dropsThatBeginLongAfterADenyAreItsOnlyIfAPacketShowsIt(int recorded, boolean complete) {
    RecordId line = withAllowList().put(20, filter("no-http", 900, 80, "deny"));
    drop("tor-2", 1, 60, 0);
    drop("tor-2", 60, 105, 300);
    if (recorded > 0) {
      recordDenied(recorded, 60, 105);
    }

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(whySince(5).complete()).isEqualTo(complete);
  }

  @Test
  void andAreTheDefaultDenysIfItShowsAnotherPort() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    RecordId deny = allowTheWeb(app, 0);
    app.put(20, filter("no-http", 900, 80, "deny"));
    drop("tor-2", 1, 60, 0);
    drop("tor-2", 60, 105, 300);
    recordDenied(6379, 60, 105);

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).containsExactly(deny);
  }

  @Test
  void anIdleQuarantineIsNotBlamedForAShutPortThatComesIntoUse() {
    shut(10, "tor-2", 23);
    fabric.derive(
        "tor-2", TinyFabric.deny(Prefix.parse("10.0.2.77/32"), 0), fabric.at(20).addLine(50));
    drop("tor-2", 1, 60, 0);
    drop("tor-2", 60, 105, 300);

    assertThat(whySince(5).missing()).containsExactly(UNTOLD);
  }

  @Test
  void anImpactHasTheDoubtsOfWhy() {
    RecordId removal = withAllowList().remove(20, permit("http", 80));
    drop("tor-2", 1, 105, 170);

    LossList list = impact(removal, 5);

    assertThat(list.missing()).containsExactly(UNTOLD);
    assertThat(list.pairs()).extracting(LossList.Pair::racks).doesNotContain(TinyFabric.PAIR);
  }

  @Test
  void aQuarantineIsGivenNoneOfAnOutagesPackets() {
    RecordId quarantine = fabric.at(2).addLine(50);
    fabric.derive("tor-2", TinyFabric.deny(Prefix.parse("10.0.2.77/32"), 0), quarantine);
    fabric.derive("tor-0", TinyFabric.deny(rack(2), 0), fabric.at(40).addLine(51));
    fabric.underive("tor-0", TinyFabric.deny(rack(2), 0), fabric.at(60).removeLine(51));
    drop("tor-0", 1, 40, 0);
    drop("tor-0", 40, 60, 1_000);
    drop("tor-0", 60, 105, 0);

    assertThat(impact(quarantine, 5).pairs()).isNotEmpty().allMatch(pair -> pair.lost() == 0);
    assertThat(whySince(5).loss().evidence()).isEqualTo(Loss.Evidence.PREDICTED);
  }

  @Test
  void aDefaultDenyIsListedWithItsOwnShare() {
    withAllowList().remove(20, permit("http", 80));
    drop("tor-2", 1, 20, 10);
    drop("tor-2", 20, 105, 600);

    assertThat(whySince(5).context().earlier()).extracting(Loss::share).containsExactly(0.01);
  }

  @Test
  void orAsUnused() {
    withAllowList().remove(20, permit("http", 80));
    drop("tor-2", 1, 20, 0);
    drop("tor-2", 20, 105, 600);

    assertThat(whySince(50).context().earlier()).isEmpty();
    assertThat(whySince(50).context().unused())
        .extracting(Loss::evidence)
        .containsExactly(Loss.Evidence.PREDICTED);
  }

  @Test
  void anObservedShareIsThatOfTheLossAsItIsNow() {
    RuleApp app = withAllowList();
    app.remove(20, permit("http", 80));
    app.remove(80, permit("https", 443));
    app.put(90, permit("https", 443));
    drop("tor-2", 1, 20, 0);
    drop("tor-2", 20, 80, 250);
    drop("tor-2", 80, 90, 750);
    drop("tor-2", 90, 105, 250);

    assertThat(whySince(5).loss().share()).isEqualTo(0.25);
  }

  @Test
  void alsoBesideTheDropsOfAnotherSwitch() {
    fabric.derive(
        "tor-0", TinyFabric.deny(Prefix.parse("10.0.2.77/32"), 0), fabric.at(1).addLine(50));
    shut(20, "tor-2", 5432);
    for (int second = 20; second < 105; second++) {
      fabric.traffic(second, 1_000, 985);
      fabric.count("tor-0", second, Outcome.ACL_DENY, 5);
      fabric.count("tor-2", second, Outcome.ACL_DENY, 10);
    }

    assertThat(whySince(5).loss().share()).isEqualTo(0.01);
  }
}
