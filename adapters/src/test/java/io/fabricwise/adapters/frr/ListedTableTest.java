package io.fabricwise.adapters.frr;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.adapters.fpm.Fib;
import io.fabricwise.adapters.fpm.FibRoute;
import io.fabricwise.adapters.fpm.KernelTable;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.StateRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A router whose table comes from its kernel's listings. */
class ListedTableTest {
  private static final Prefix RACK = Prefix.parse("10.0.1.0/24");
  private static final Prefix HALF = Prefix.parse("10.0.1.128/25");
  private static final int LINKDOWN = 16;
  private static final int DEAD = 1;

  private final PaperFabric fabric = new PaperFabric(3, 2);

  @ParameterizedTest
  @CsvSource({
    "10.0.1.128/25, false, DISCARD",
    "10.0.0.0/8, false, DISCARD",
    "10.0.1.128/25, true, CONNECTED",
    "10.0.0.0/8, true, absent",
    "10.0.1.0/25, false, absent"
  })
  void aRouteWithoutCarrierDiscardsWhatAnotherWouldCarryUnlessTheKernelIgnoresIt(
      String other, boolean ignored, String kind) throws IOException {
    byte[] listing =
        Frames.wholeListing(
            Frames.flagged(
                LINKDOWN | (ignored ? DEAD : 0), Frames.route(HALF, Frames.KERNEL, List.of())),
            Frames.route(Prefix.parse(other), Frames.KERNEL, List.of()));

    FibRoute route = Fib.of(KernelTable.read(FeedsTest.stream(listing))).route(HALF);

    assertThat(route == null ? "absent" : route.kind().name()).isEqualTo(kind);
  }

  @Test
  void aRouteThatCameAndWentWhileListingsWaitedIsRecordedWithItsOwnTimes() throws IOException {
    long start = fabric.start().listFrom("leaf-0").now();
    fabric.list("leaf-0", start);
    // The router gets a record of having applied this, which must not push theirs back.
    fabric.add("leaf-2", "ip prefix-list OTHER seq 5 deny 192.0.2.0/24");
    fabric.pass(Duration.ofSeconds(1));

    fabric.list("leaf-0", start + SECOND / 10, Frames.blackhole(RACK, Frames.KERNEL));
    fabric.list("leaf-0", start + SECOND);

    assertThat(routesAfter(start))
        .extracting(record -> record.tuple().text("action"), record -> record.time() - start)
        .containsExactly(tuple("discard", SECOND / 10), tuple("group", SECOND));
  }

  @Test
  void soIsOneThatALineExplains() throws IOException {
    fabric.start().listFrom("leaf-0").add("leaf-0", "ip route " + RACK + " blackhole");
    long start = fabric.readEdits().blink().now();
    fabric.list("leaf-0", start);
    fabric.pass(Duration.ofSeconds(1));

    fabric.list("leaf-0", start + SECOND / 10, Frames.blackhole(RACK, Frames.STATIC));

    List<StateRecord> routes = routesAfter(start, Frames.blackhole(RACK, Frames.STATIC));
    assertThat(routes.getFirst().time()).isEqualTo(start + SECOND / 10);
    assertThat(routes.getLast().rule()).isEqualTo("install");
  }

  /** N6116. A leaf comes back to a spine, whose discard is seen to go only afterwards. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossIsProvenOnlyByAListingThatWasMadeWhileItLasted(boolean isListed) throws IOException {
    Prefix gateway = fabric.address("spine-0", "leaf-0");
    String pin = "ip route " + HALF + " " + gateway.addressText();
    fabric.add("leaf-0", pin);
    fabric.set("leaf-0", HALF, Frames.route(HALF, Frames.STATIC, List.of(gateway)));
    fabric.add("spine-1", "ip route " + HALF + " blackhole");
    fabric.set("spine-1", HALF, Frames.blackhole(HALF, Frames.STATIC));
    fabric.start().pass(Duration.ofMinutes(1)).listFrom("spine-1");

    fabric.remove("spine-1", "ip route " + HALF + " blackhole");
    fabric.remove("leaf-0", pin);
    fabric.readEdits().drop("leaf-0", HALF);
    fabric.blink();
    if (isListed) {
      fabric.list("spine-1", fabric.now());
    }
    fabric.blink().drop("spine-1", HALF);
    fabric.listAgain("spine-1").blink();

    assertThat(fabric.why().loss() != null).isEqualTo(isListed);
  }

  private List<StateRecord> routesAfter(long start, byte[]... stillListed) throws IOException {
    fabric.list("leaf-0", fabric.pass(Duration.ofSeconds(1)).now(), stillListed);
    return fabric.pass(Duration.ofSeconds(1)).history.export("leaf-0").stream()
        .filter(record -> record.time() > start && record.op().adds())
        .filter(record -> record.tuple().relation().equals("route"))
        .toList();
  }
}
