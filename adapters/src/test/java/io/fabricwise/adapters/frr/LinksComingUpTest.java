package io.fabricwise.adapters.frr;

import static io.fabricwise.adapters.LiveHistory.assertTablesDeliver;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.adapters.bmp.BmpMessage;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.RootCause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Routers that are recorded before their links are up. */
class LinksComingUpTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Prefix RACK = Prefix.parse("10.0.1.0/24");

  private PaperFabric fabric = new PaperFabric(2, 2);

  private void subnet(String router, Prefix subnet, boolean up) {
    if (up) {
      fabric.set(router, subnet, Frames.route(subnet, Frames.KERNEL, List.of()));
    } else {
      fabric.drop(router, subnet);
    }
  }

  private void link(String leaf, String spine, boolean up) {
    List.of(leaf, spine)
        .forEach(end -> subnet(end, fabric.address(leaf, spine).withLength(31), up));
  }

  private void accept(String spine, boolean accepted) {
    Prefix peer = fabric.address(spine, "leaf-0");
    fabric.bmp(
        "leaf-0", new BmpMessage.Update(peer, accepted, List.of(), List.of(RACK), List.of()));
  }

  private void startWithNoLinkUp(boolean racksAreUp) throws IOException {
    fabric = new PaperFabric(2, 1);
    for (String leaf : fabric.leaves) {
      link(leaf, "spine-0", false);
      subnet(leaf, fabric.rack(leaf), racksAreUp);
      fabric.withdraw(fabric.rack(leaf), leaf);
    }
    fabric.start();
    for (String leaf : fabric.leaves) {
      subnet(leaf, fabric.rack(leaf), true);
      fabric.blink();
      link(leaf, "spine-0", true);
      fabric.blink();
    }
    fabric.leaves.forEach(leaf -> fabric.announce(fabric.rack(leaf), leaf));
  }

  /** C1105. */
  @Test
  void aFirstConfigurationIsStartUpAndNoRepair() throws IOException {
    startWithNoLinkUp(false);

    assertTablesDeliver(fabric.why());
    assertThat(fabric.why().loss()).isNull();
  }

  @Test
  void linksThatWereDownWhileTheRacksWereInServiceMadeAnOutage() throws IOException {
    startWithNoLinkUp(true);

    assertThat(fabric.why().loss()).isNotNull();
  }

  /** W1275. */
  @ParameterizedTest
  @CsvSource({"weight 100,true,true", "weight 100,true,false", "filter-list NONE in,false,true"})
  void aPathThatALineKeptUnusedIsNotPutDownToItsLink(
      String setting, boolean accepted, boolean saved) throws IOException {
    String peer = fabric.address(accepted ? "spine-0" : "spine-1", "leaf-0").addressText();
    String line = " neighbor %s %s".formatted(peer, setting);
    fabric.add("leaf-0", line);
    fabric.add("spine-1", "ip route " + RACK + " blackhole");
    fabric.set("spine-1", RACK, Frames.blackhole(RACK, Frames.STATIC));
    fabric.learn("leaf-0", RACK, List.of("spine-0"));
    link("leaf-0", "spine-1", false);
    fabric.start();
    accept("spine-0", true);
    fabric.pass(MINUTE);
    link("leaf-0", "spine-1", true);
    accept("spine-1", accepted);
    fabric.pass(MINUTE).pass(MINUTE);

    if (saved) {
      fabric.remove("leaf-0", line);
    }
    accept("spine-1", true);
    fabric.learn("leaf-0", RACK, fabric.spines);

    Answer answer = fabric.why();
    assertThat(answer.loss()).isNotNull();
    assertThat(answer.attribution().trigger())
        .isInstanceOf(saved ? RootCause.Config.class : RootCause.Entry.class);
    assertThat(answer.complete()).isFalse();
  }
}
