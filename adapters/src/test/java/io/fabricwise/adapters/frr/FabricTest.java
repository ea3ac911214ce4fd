package io.fabricwise.adapters.frr;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FabricTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Prefix RACK = Prefix.parse("10.0.1.0/24");
  private static final String NETWORK = " network 10.0.1.0/24";
  private static final String DENY = "ip prefix-list RACKS seq 5 deny 10.0.1.0/24";
  private static final String BLACKHOLE = "ip route 10.0.1.0/24 blackhole";

  private final PaperFabric fabric = new PaperFabric(3, 2);

  private static List<String> causes(Answer answer) {
    return answer.causes().stream()
        .map(
            cause ->
                switch (cause) {
                  case RootCause.Config line -> line.change().word() + " " + line.text();
                  case RootCause.Event event -> event.event() + " " + event.devices();
                  case RootCause.Entry entry -> entry.relation();
                  case RootCause.Controller app -> app.app();
                })
        .toList();
  }

  private static void assertCertain(Answer answer, String... causes) {
    assertThat(causes(answer)).as("%s", answer.verdict()).containsExactlyInAnyOrder(causes);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.confirmed()).isTrue();
  }

  @Test
  void aCommitIsNoLossUntilItIsDeployed() throws IOException {
    fabric.start().remove("leaf-1", NETWORK);
    assertThat(fabric.pass(MINUTE).why().verdict()).isEqualTo(Verdict.NO_FAULT);

    fabric.withdraw(RACK, "leaf-1");

    assertCertain(fabric.why(), "removed network 10.0.1.0/24");
  }

  @Test
  void aCommitThatWasNotDeployedForHoursIsNotBlamedAlone() throws IOException {
    fabric.start().add("leaf-0", DENY);
    fabric.pass(Duration.ofHours(3)).drop("leaf-0", RACK);

    assertThat(fabric.why().missing()).contains(new Missing("bgp", Reason.UNRECORDED));
  }

  @Test
  void aRepairThatIsOnlyCommittedLeavesTheAnswerIncomplete() throws IOException {
    fabric.start().add("spine-0", BLACKHOLE);
    fabric.set("spine-0", RACK, Frames.blackhole(RACK, Frames.STATIC));
    assertCertain(fabric.why(), "added " + BLACKHOLE);

    fabric.remove("spine-0", BLACKHOLE);
    Answer waiting = fabric.why();
    assertThat(causes(waiting)).containsExactly("route_missing");
    assertThat(waiting.complete()).isFalse();

    fabric.learn("spine-0", RACK, List.of("leaf-1"));
    assertCertain(fabric.why(), "added " + BLACKHOLE);
  }

  @Test
  void aRouteThatNeverCameLeadsToItsFilter() throws IOException {
    fabric.add("leaf-0", DENY);
    fabric.drop("leaf-0", RACK);

    Answer answer = fabric.start().why();

    assertThat(answer.verdict()).isEqualTo(Verdict.NEVER_WORKED);
    assertThat(causes(answer)).contains("added " + DENY);
  }

  @Test
  void aRouteThatNeverCameForNoKnownReasonIsAnEntry() throws IOException {
    fabric.drop("leaf-0", RACK);

    assertThat(causes(fabric.start().why())).containsExactly("route_missing");
  }

  @ParameterizedTest
  @ValueSource(strings = {DENY, "neighbor PEERS route-map UNDEFINED in"})
  void anOldDrainAndALaterLinkFailureAreJointCauses(String drain) throws IOException {
    fabric.start().add("spine-0", drain);
    fabric.drop("spine-0", RACK);
    List.of("leaf-0", "leaf-2").forEach(leaf -> fabric.learn(leaf, RACK, List.of("spine-1")));
    assertThat(fabric.pass(MINUTE).why().verdict()).isEqualTo(Verdict.NO_FAULT);

    loseSubnet("leaf-1", "spine-1");
    fabric.withdraw(RACK, "leaf-1");

    assertCertain(fabric.why(), "added " + drain, "link_down [leaf-1, spine-1]");
  }

  @Test
  void undoingAShutdownIsNotPromisedSinceTheLinkMayHaveFailedMeanwhile() throws IOException {
    fabric.start().add("leaf-0", "interface spine-0\n shutdown");
    loseSubnet("leaf-0", "spine-0");
    fabric.drop("spine-0", fabric.rack("leaf-0"));
    fabric.learn("leaf-0", RACK, List.of("spine-1"));
    fabric.pass(MINUTE).add("spine-1", DENY);
    List.of("spine-1", "leaf-0").forEach(router -> fabric.drop(router, RACK));

    Answer answer = fabric.why();

    assertThat(causes(answer)).containsExactlyInAnyOrder("added shutdown", "added " + DENY);
    assertThat(answer.missing()).containsExactly(new Missing("leaf-0", Reason.UNRECORDED));
    assertThat(answer.confirmed()).isFalse();
  }

  @Test
  void aShutLinkThatNoUndoNeedsLeavesTheAnswerCertain() throws IOException {
    fabric.start().add("leaf-0", "interface spine-0\n shutdown");
    loseSubnet("leaf-0", "spine-0");
    fabric.learn("leaf-0", RACK, List.of("spine-1"));
    fabric.pass(MINUTE).remove("leaf-1", NETWORK);
    fabric.withdraw(RACK, "leaf-1");

    assertCertain(fabric.why(), "removed network 10.0.1.0/24");
  }

  private void loseSubnet(String leaf, String spine) {
    Prefix subnet = fabric.address(leaf, spine).withLength(31);
    List.of(leaf, spine).forEach(end -> fabric.drop(end, subnet));
  }

  @ParameterizedTest
  @CsvSource({"1001, 10.0.1.0/24, false", "10000, 0.0.0.0/0, false", "1001, 0.0.0.0/0, true"})
  void aRackThatMayBeRoutedByAnotherTableIsNotCalledDelivered(
      int table, String prefix, boolean complete) throws IOException {
    Prefix routed = Prefix.parse(prefix);
    fabric
        .start()
        .set("spine-0", routed, Frames.inTable(table, Frames.blackhole(routed, Frames.STATIC)));

    assertThat(fabric.why().missing())
        .isEqualTo(complete ? List.of() : List.of(new Missing("spine-0", Reason.UNMODELLED)));
  }

  @Test
  void theFilterWhoseRemovalLeakedARouteIsNamedWithTheRoute() throws IOException {
    Prefix half = RACK.lowerHalf();
    String filter = "ip prefix-list OUT seq 5 deny 10.0.0.0/8 ge 25";
    fabric.add("leaf-2", " redistribute static\n neighbor PEERS prefix-list OUT out\n" + filter);
    fabric.add("leaf-2", "ip prefix-list OUT seq 9 permit any\nip route " + half + " blackhole");
    fabric.set("leaf-2", half, Frames.blackhole(half, Frames.STATIC));
    fabric.start().remove("leaf-2", filter);
    fabric.pass(MINUTE).announce(half, "leaf-2");

    assertCertain(
        fabric.why(),
        "removed " + filter,
        "added redistribute static",
        "added ip route 10.0.1.0/25 blackhole");
  }

  @Test
  void aWithdrawalIsNamedThoughADefaultRouteTakesThePacketsElsewhere() throws IOException {
    fabric.add("leaf-2", " network 10.0.0.0/8\nip route 10.0.0.0/8 blackhole");
    Prefix all = Prefix.parse("10.0.0.0/8");
    fabric.set("leaf-2", all, Frames.blackhole(all, Frames.STATIC));
    fabric.announce(all, "leaf-2");
    fabric.start().remove("leaf-1", NETWORK);
    fabric.pass(MINUTE).withdraw(RACK, "leaf-1");

    assertCertain(fabric.why(), "removed network 10.0.1.0/24");
  }

  @Test
  void aRestartedAdapterStillNamesALineAddedBefore() throws IOException {
    fabric.start().add("leaf-0", DENY);
    fabric.drop("leaf-0", RACK);
    fabric.pass(MINUTE).crash();

    assertCertain(fabric.start().why(), "added " + DENY);
  }

  @Test
  void aLineThatWentWhileTheAdapterWasDownIsAGap() throws IOException {
    fabric.start().crash();
    fabric.remove("leaf-1", NETWORK);
    fabric.withdraw(RACK, "leaf-1");

    Answer answer = fabric.start().why();

    assertThat(answer.causes()).isEmpty();
    assertThat(answer.missing().stream().map(Missing::reason)).contains(Reason.GAP);
  }

  @Test
  void aNextHopThatNoAddressPlacesIsNotCalledALoss() throws IOException {
    fabric.start();
    fabric.set(
        "leaf-0", RACK, Frames.route(RACK, Frames.BGP, List.of(Prefix.parse("169.254.0.1"))));

    assertThat(fabric.why().missing()).containsExactly(new Missing("leaf-0", Reason.UNMODELLED));
  }
}
