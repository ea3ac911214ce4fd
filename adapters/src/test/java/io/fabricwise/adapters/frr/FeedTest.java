package io.fabricwise.adapters.frr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.adapters.Drain;
import io.fabricwise.model.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A message here is one byte. */
class FeedTest {
  private static final int BACKLOG_BYTES = 32 << 20;

  private final AtomicLong clock = new AtomicLong();
  private final List<Integer> read = new ArrayList<>();
  private final Socket router;
  private final Drain adapter;
  private final Feed feed;

  FeedTest() throws IOException {
    try (ServerSocketChannel server =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      router = new Socket(server.socket().getInetAddress(), server.socket().getLocalPort());
      adapter = Drain.start(server.accept(), new Semaphore(BACKLOG_BYTES));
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

  @Test
  @Timeout(60)
  void aRouterIsNeverKeptWaitingByAnAdapterThatReadsNothing() throws IOException {
    byte[] megabyte = new byte[1 << 20];
    // Far more than the kernel holds.
    for (int sent = 0; sent < BACKLOG_BYTES; sent += megabyte.length) {
      router.getOutputStream().write(megabyte);
    }
    assertThat(adapter.isOpen()).isTrue();

    assertThatThrownBy(
            () -> {
              while (true) {
                router.getOutputStream().write(megabyte);
              }
            })
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> feed.follow(feed.in::readByte, _ -> read.add(0)))
        .hasMessageContaining("gap");
    assertThat(read).isEmpty();
  }
}
