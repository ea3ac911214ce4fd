package io.fabricwise.adapters;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class DrainTest {
  @Test
  void whereKeepAlivesCannotBeSeenAQuietPeerIsNotTakenToBeThere() throws IOException {
    InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (ServerSocketChannel peer = ServerSocketChannel.open().bind(any);
        Drain drain = Drain.start(SocketChannel.open(peer.getLocalAddress()), new Semaphore(1))) {
      long now = System.nanoTime();

      assertThat(drain.silence(false, now + Duration.ofSeconds(3).toNanos()).orElseThrow())
          .isGreaterThanOrEqualTo(Duration.ofSeconds(3));
      assertThat(drain.silence(false, now + Duration.ofHours(1).toNanos()))
          .contains(Duration.ofSeconds(5));
    }
  }
}
