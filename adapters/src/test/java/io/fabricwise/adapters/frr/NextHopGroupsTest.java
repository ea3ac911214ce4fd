package io.fabricwise.adapters.frr;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.adapters.fpm.Fib;
import io.fabricwise.adapters.fpm.FibRoute;
import io.fabricwise.adapters.fpm.KernelTable;
import io.fabricwise.model.Prefix;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The messages are those that FRR 8.4.4 sends around a flap, and the results its kernel's. */
class NextHopGroupsTest {
  private static final Prefix RACK = Prefix.parse("10.0.3.0/24");
  private static final Prefix FIRST = Prefix.parse("10.255.1.0");
  private static final Prefix SECOND = Prefix.parse("10.255.2.0");
  private static final byte[] VIA_FIRST = Frames.nextHop(18, 1, FIRST);
  private static final byte[] VIA_SECOND = Frames.nextHop(19, 2, SECOND);
  private static final byte[] GROUP = Frames.group(17, 18, 19);
  private static final FibRoute BOTH = forward(FIRST, SECOND);
  private static final FibRoute UNKNOWN = new FibRoute("bgp", FibRoute.Kind.UNKNOWN, List.of());

  private static FibRoute forward(Prefix... gateways) {
    return new FibRoute("bgp", FibRoute.Kind.FORWARD, List.of(gateways));
  }

  private static Fib firstTable(Fib earlier, byte[]... more) {
    Fib fib = new Fib();
    Stream.of(GROUP, VIA_FIRST, VIA_SECOND, Frames.route(RACK, 17)).forEach(fib::apply);
    Stream.of(more).forEach(fib::apply);
    fib.follow(earlier);
    return fib;
  }

  @Test
  void aNextHopThatComesAgainIsOutOfItsGroupUntilThatDoesToo() {
    Fib fib = firstTable(new Fib());

    assertThat(fib.apply(VIA_SECOND)).containsExactly(RACK);
    assertThat(fib.route(RACK)).isEqualTo(forward(FIRST));
    fib.apply(GROUP);
    assertThat(fib.route(RACK)).isEqualTo(BOTH);
  }

  @Test
  void aGroupThatLostEveryMemberLeadsNobodyKnowsWhere() {
    Fib fib = firstTable(new Fib());
    fib.apply(VIA_FIRST);
    fib.apply(VIA_SECOND);

    assertThat(fib.route(RACK)).isEqualTo(UNKNOWN);
  }

  @Test
  void aFirstTableMayRepeatANextHop() {
    assertThat(firstTable(new Fib(), VIA_SECOND).route(RACK)).isEqualTo(BOTH);
  }

  @Test
  void aGroupThatIsOlderThanItsLinksSubnetIsDoubted() {
    assertThat(firstTable(new Fib(), Frames.nextHop(11, 2, null)).route(RACK)).isEqualTo(BOTH);
    assertThat(firstTable(new Fib(), Frames.nextHop(39, 2, null)).route(RACK)).isEqualTo(UNKNOWN);
  }

  @Test
  void unlessTheKernelListsIt() throws IOException {
    Fib fib = firstTable(new Fib(), Frames.nextHop(39, 2, null));
    byte[] listed = Frames.citing(17, Frames.route(RACK, Frames.BGP, List.of(FIRST)));

    assertThat(fib.apply(KernelTable.read(FeedsTest.stream(Frames.listing(listed)))))
        .contains(RACK);
    assertThat(fib.route(RACK)).isEqualTo(forward(FIRST));
  }

  @Test
  void aNewConnectionDoesNotMendAGroup() {
    Fib earlier = firstTable(new Fib());
    earlier.apply(VIA_SECOND);

    assertThat(firstTable(earlier).route(RACK)).isEqualTo(UNKNOWN);
  }
}
