package io.fabricwise.adapters.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Namespaces;
import io.fabricwise.model.Prefix;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A host, a leaf and two spines, with Linux's default hashing, which takes in the flow label. */
class TracerouteTest {
  private static final String TARGET = "fd00:7::1";

  private static void ip(Bench bench, String namespace, String arguments) throws Exception {
    bench.runIn(namespace, ("ip " + arguments).split(" "));
  }

  private static String router(Bench bench, String name) throws Exception {
    String router = bench.namespace(name);
    bench.runIn(
        router,
        "sysctl",
        "-qw",
        "net.ipv6.conf.all.forwarding=1",
        "net.ipv6.conf.default.accept_dad=0",
        "net.ipv6.icmp.ratelimit=0");
    return router;
  }

  /** N9031. Behind each spine is a host with the target's address. */
  @Test
  void anIpv6TraceTakesTheWayOfItsFlowsProbes() throws Exception {
    Bench.obstacle(Bench.NAMESPACE_NEEDS).ifPresent(why -> assumeTrue(false, why));
    try (Bench bench = new Bench()) {
      String host = router(bench, "host");
      String leaf = router(bench, "leaf");
      bench.cable(host, "eth0", leaf, "rack");
      ip(bench, host, "address add fd00:9::2/64 dev eth0");
      ip(bench, leaf, "address add fd00:9::1/64 dev rack");
      ip(bench, host, "-6 route add default via fd00:9::1");
      List<DatagramChannel> behind = new ArrayList<>();
      for (int i = 1; i <= 2; i++) {
        String spine = router(bench, "spine" + i);
        String far = router(bench, "far" + i);
        bench.cable(leaf, "spine" + i, spine, "leaf");
        bench.cable(spine, "far", far, "spine");
        ip(bench, leaf, "address add fd00:%d::1/64 dev spine%d".formatted(i, i));
        ip(bench, spine, "address add fd00:%d::2/64 dev leaf".formatted(i));
        ip(bench, spine, "address add fd00:7::2/64 dev far");
        ip(bench, spine, "-6 route add default via fd00:%d::1".formatted(i));
        ip(bench, far, "address add " + TARGET + "/64 dev spine");
        behind.add(bench.keep(Namespaces.open(far, () -> bound("::", 7171))));
      }
      ip(bench, leaf, "route add fd00:7::/64 nexthop via fd00:1::2 nexthop via fd00:2::2");
      InetSocketAddress to = new InetSocketAddress(TARGET, 7171);
      Set<Integer> crossed = new HashSet<>();
      for (int flow = 0; flow < 24; flow++) {
        DatagramChannel probes = bench.keep(Namespaces.open(host, () -> bound("fd00:9::2", 0)));
        InetSocketAddress from = (InetSocketAddress) probes.getLocalAddress();
        int spine =
            await()
                .pollInterval(Duration.ofMillis(10))
                .atMost(Duration.ofMinutes(1))
                .until(() -> probe(probes, to, behind), it -> it > 0);
        List<Prefix> hops =
            await()
                .pollInterval(Duration.ofMillis(10))
                .atMost(Duration.ofMinutes(1))
                .until(
                    () -> Namespaces.open(host, () -> new Traceroute().hops(from, to)),
                    it -> it.size() > 1);
        assertThat(hops.get(1)).isEqualTo(Prefix.parse("fd00:%d::2".formatted(spine)));
        crossed.add(spine);
      }
      assertThat(crossed).hasSize(2);
    }
  }

  /** The spine behind which one of this socket's probes has arrived, or else 0. */
  private static int probe(DatagramChannel from, InetSocketAddress to, List<DatagramChannel> behind)
      throws Exception {
    from.send(ByteBuffer.wrap(new byte[] {1}), to);
    for (int i = 0; i < behind.size(); i++) {
      while (behind.get(i).receive(ByteBuffer.allocate(100)) instanceof InetSocketAddress sender) {
        if (sender.equals(from.getLocalAddress())) {
          return i + 1;
        }
      }
    }
    return 0;
  }

  private static DatagramChannel bound(String address, int port) throws Exception {
    DatagramChannel channel = DatagramChannel.open().bind(new InetSocketAddress(address, port));
    channel.setOption(StandardSocketOptions.SO_REUSEADDR, true).configureBlocking(false);
    return channel;
  }
}
