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

/** Leaf-0 imports by a route-map, whose lines would each end a loss if they were taken out. */
class FilterCausesTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Prefix RACK = Prefix.parse("10.0.1.0/24");
  private static final String NETWORK = " network 10.0.1.0/24";
  private static final String DENY = "ip prefix-list RACKS seq 5 deny 10.0.1.0/24";

  private final PaperFabric fabric = new PaperFabric(3, 2);

  FilterCausesTest() {
    fabric.edit(
        "leaf-0",
        text ->
            "route-map IMPORT permit 10\n match ip address prefix-list RACKS\n"
                + text.replace("prefix-list RACKS in", "route-map IMPORT in"));
  }

  private void deny() throws IOException {
    fabric.start().add("leaf-0", DENY);
    fabric.pass(Duration.ofSeconds(1)).drop("leaf-0", RACK);
    fabric.pass(MINUTE);
  }

  private static void assertCauses(Answer answer, String... lines) {
    assertThat(answer.causes())
        .extracting(cause -> ((RootCause.Config) cause).text())
        .containsExactly(lines);
    assertThat(answer.verdict()).isEqualTo(Verdict.CAUSE);
  }

  @Test
  void aSecondDenyIsNamedWithTheFirst() throws IOException {
    deny();
    String second = "ip prefix-list RACKS seq 6 deny 10.0.1.0/24 le 32";
    fabric.add("leaf-0", second);
    assertCauses(fabric.why(), DENY, second);
  }

  @Test
  void anEditThatOnlyWidensItToOtherRoutesIsNot() throws IOException {
    deny();
    fabric.edit("leaf-0", text -> text.replace(DENY, DENY + " le 32"));
    assertCauses(fabric.why(), DENY);
  }

  @Test
  void aDenyIsStillNamedAfterTheAdapterHasRestarted() throws IOException {
    deny();
    fabric.crash();
    assertCauses(fabric.start().why(), DENY);
  }

  @Test
  void aDenyThatIsOlderThanTheRouteIsNamed() throws IOException {
    fabric.remove("leaf-1", NETWORK);
    fabric.withdraw(RACK, "leaf-1");
    fabric.start().add("leaf-0", DENY);
    fabric.pass(MINUTE).add("leaf-1", NETWORK);
    fabric.pass(Duration.ofSeconds(1)).announce(RACK, "leaf-1");
    fabric.drop("leaf-0", RACK);
    assertCauses(fabric.why(), DENY);
  }

  @Test
  void aHijackThatIsWithdrawnSlowlyIsStillNamed() throws IOException {
    PaperFabric plain = new PaperFabric(3, 2);
    Prefix half = RACK.lowerHalf();
    String blackhole = "ip route " + half + " blackhole";
    plain.start().add("leaf-2", " network " + half);
    plain.readEdits().add("leaf-2", blackhole);
    plain.set("leaf-2", half, Frames.blackhole(half, Frames.STATIC));
    plain.announce(half, "leaf-2");
    plain.pass(MINUTE).remove("leaf-2", " network " + half);
    plain.readEdits().remove("leaf-2", blackhole);
    plain.readEdits();
    for (String router : List.of("leaf-2", "spine-0", "spine-1", "leaf-1", "leaf-0")) {
      plain.drop(router, half);
      plain.pass(Duration.ZERO);
    }

    Answer answer = plain.why();
    assertCauses(answer, "network " + half, blackhole);
    assertThat(answer.missing()).extracting(Missing::reason).doesNotContain(Reason.TOO_LARGE);
  }
}
