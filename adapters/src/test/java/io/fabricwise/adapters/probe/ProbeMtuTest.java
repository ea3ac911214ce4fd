package io.fabricwise.adapters.probe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Namespaces;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A probe's sockets on a host that is a network namespace. */
class ProbeMtuTest {
  private Bench bench;
  private String host;

  @BeforeEach
  void makeHost() throws Exception {
    Bench.obstacle(Bench.NAMESPACE_NEEDS).ifPresent(why -> assumeTrue(false, why));
    bench = new Bench();
    host = bench.namespace("host");
    bench.cable(host, "eth0", bench.namespace("leaf"), "hosts");
  }

  @AfterEach
  void close() throws Exception {
    if (bench != null) {
      bench.close();
    }
  }

  private void ip(String arguments) throws Exception {
    bench.runIn(host, ("ip " + arguments).split(" "));
  }

  private ProbeSockets open(String rack, String address, OptionalInt mtu) throws Exception {
    ip("address add %s dev eth0 nodad".formatted(address));
    String text = "rack 1 %s leaf\nprobe 1 %s hash=ports".formatted(rack, address);
    Inventory.Probe probe = Inventory.parse("inventory", text.getBytes(UTF_8)).probeOf(1);
    return bench.keep(Namespaces.open(host, () -> ProbeSockets.open(probe, mtu)));
  }

  @Test
  void theLargestProbeFollowsTheInterfaceUpToTheGivenMtu() throws Exception {
    ProbeSockets sockets = open("10.0.1.0/24", "10.0.1.5", OptionalInt.of(4_000));

    for (int[] mtu : new int[][] {{1_450, 1_450}, {3_000, 3_000}, {9_000, 4_000}}) {
      ip("link set eth0 mtu " + mtu[0]);
      assertThat(Namespaces.open(host, sockets::followMtus)).isTrue();
      assertThat(sockets.largestFrom(sockets.senders().getFirst())).isEqualTo(mtu[1]);
    }
    assertThat(Namespaces.open(host, sockets::followMtus)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"10.0.1.0/24, 10.0.1.5, 10.0.2.5, 1472", "fd00:1::/64, fd00:1::5, fd00:2::5, 1452"})
  void aPathMtuThatTheHostRemembersKeepsNoProbeFromTheFabric(
      String rack, String address, String target, int payload) throws Exception {
    ProbeSockets sockets = open(rack, address, OptionalInt.empty());
    ip("route add %s dev eth0 mtu 1400".formatted(target));

    assertThat(
            sockets
                .senders()
                .getLast()
                .channel()
                .send(ByteBuffer.allocate(payload), new InetSocketAddress(target, 7784)))
        .isEqualTo(payload);
  }
}
