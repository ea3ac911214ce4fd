package io.fabricwise.adapters;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Empties a socket on a thread of its own, however slowly the bytes are used. A device must never
 * wait for its watcher. So when the backlog outgrows its room the socket is closed, which the
 * reader sees as a failure.
 */
public final class Drain extends InputStream {
  /** A reader that can do without the next byte calls {@link #await} first. */
  private static final Duration LONGEST_READ = Duration.ofSeconds(60);

  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  /** By then, keep-alives that go unanswered have ended the connection. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);

  private final SocketChannel channel;
  private final Selector selector;
  private final Semaphore room;
  private final ByteBuffer incoming = ByteBuffer.allocate(64 << 10);

  // Guarded by this.
  private final Deque<ByteBuffer> backlog = new ArrayDeque<>();
  private boolean ended;
  private @Nullable String failure;
  private @Nullable TcpInfo tcp;
  private long heardNanos = System.nanoTime();

  private Drain(SocketChannel channel, Semaphore room) throws IOException {
    this.channel = channel;
    this.room = room;
    selector = Selector.open();
  }

  /**
   * Takes over the channel.
   *
   * @param room a permit for each byte that may wait; several drains may share it
   */
  public static Drain start(SocketChannel channel, Semaphore room) throws IOException {
    Drain drain = new Drain(channel, room);
    channel.configureBlocking(false).register(drain.selector, SelectionKey.OP_READ);
    Thread.ofPlatform().daemon().name("drain").start(drain::run);
    return drain;
  }

  private void run() {
    try {
      while (pull()) {
        selector.select(_ -> {});
      }
    } catch (IOException | ClosedSelectorException e) {
      fail(e.toString());
    }
  }

  /** Moves what has arrived into the backlog. False once no more can come. */
  private synchronized boolean pull() {
    try {
      int length = ended ? 0 : channel.read(incoming.clear());
      if (length < 0) {
        end();
      } else if (!room.tryAcquire(length)) {
        fail("it sent more than could be kept waiting, so it was cut off, which leaves a gap");
      } else if (length > 0) {
        heardNanos = System.nanoTime();
        backlog.add(ByteBuffer.allocate(length).put(incoming.flip()).flip());
        notifyAll();
      }
    } catch (IOException e) {
      failure = String.valueOf(e.getMessage());
      end();
    }
    return !ended;
  }

  /**
   * Whether the socket is open, and all that has arrived has been read. It asks the socket itself,
   * since the draining thread may have been held up too.
   */
  public synchronized boolean isCaughtUp() {
    return backlog.isEmpty() && pull() && backlog.isEmpty();
  }

  /**
   * For how long the far end of a TCP socket has given no sign of life. Only Linux says, and
   * elsewhere this is the most that it can be. Empty once the socket has ended.
   */
  public Optional<Duration> silence() throws IOException {
    return silence(LINUX, System.nanoTime());
  }

  synchronized Optional<Duration> silence(boolean linux, long nowNanos) throws IOException {
    if (ended) {
      return Optional.empty();
    } else if (!linux) {
      return Optional.of(
          Duration.ofNanos(Math.clamp(nowNanos - heardNanos, 0, LONGEST_SILENCE.toNanos())));
    } else if (tcp == null) {
      tcp = TcpInfo.of(channel);
    }
    return Optional.of(tcp.silence());
  }

  /** Waits until a read would return at once, and says whether it would. */
  public synchronized boolean await(Duration patience) throws InterruptedIOException {
    long deadline = System.nanoTime() + patience.toNanos();
    try {
      for (long left = patience.toNanos(); isCaughtUp(); left = deadline - System.nanoTime()) {
        if (left <= 0) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }

  /** What {@link #read()} will return. */
  public synchronized int peek() throws IOException {
    ByteBuffer oldest = awaitBytes();
    return oldest == null ? -1 : Byte.toUnsignedInt(oldest.get(oldest.position()));
  }

  /** Null at the end. */
  private @Nullable ByteBuffer awaitBytes() throws IOException {
    if (backlog.isEmpty() && !await(LONGEST_READ)) {
      throw new IOException("it has been silent for " + LONGEST_READ.toSeconds() + " s");
    } else if (backlog.isEmpty() && failure != null) {
      throw new IOException(failure);
    }
    return backlog.peek();
  }

  @Override
  public synchronized int read(byte[] into, int offset, int most) throws IOException {
    ByteBuffer oldest = awaitBytes();
    if (oldest == null) {
      return -1;
    }
    int length = Math.min(most, oldest.remaining());
    oldest.get(into, offset, length);
    room.release(length);
    if (!oldest.hasRemaining()) {
      backlog.remove();
    }
    return length;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  /** False once the socket has ended, even if bytes are left to read. */
  public synchronized boolean isOpen() {
    return !ended;
  }

  private synchronized void fail(String why) {
    failure = ended ? failure : why;
    end();
    backlog.forEach(bytes -> room.release(bytes.remaining()));
    backlog.clear();
  }

  private synchronized void end() {
    ended = true;
    notifyAll();
    // A channel stays open for as long as a selector holds it.
    try (selector) {
      channel.close();
    } catch (IOException e) {
      failure = e.toString();
    }
  }

  @Override
  public void close() {
    fail("the connection was closed");
  }
}
