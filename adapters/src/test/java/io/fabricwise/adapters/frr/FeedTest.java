package io.fabricwise.adapters.frr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A message here is one byte. */
class FeedTest {
  private final AtomicLong clock = new AtomicLong();
  private final List<Integer> read = new ArrayList<>();
  private final Socket router;
  private final Socket adapter;
  private final Feed feed;

  FeedTest() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      router = new Socket(server.getInetAddress(), server.getLocalPort());
      adapter = server.accept();
    }
    feed = new Feed(adapter, clock::get);
  }

  @AfterEach
  void close() throws IOException {
    router.close();
    adapter.close();
  }

  private void send(int... messages) {
    try {
      for (int message : messages) {
        router.getOutputStream().write(message);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void whatCameDuringAStallIsAGapAndIsNotVouchedFor() {
    List<Long> vouched = new ArrayList<>();

    assertThatThrownBy(
            () ->
                feed.follow(
                    () -> read.add(feed.in.read()),
                    time -> {
                      if (time == 0 || time == Times.SECOND) {
                        send(time == 0 ? 1 : 2);
                        clock.addAndGet(time == 0 ? Times.SECOND : 7 * Times.SECOND);
                      }
                      vouched.add(time);
                    }))
        .hasMessageContaining("gap");
    assertThat(read).containsExactly(1);
    assertThat(vouched).containsExactly(0L, Times.SECOND);
  }
}
