package io.fabricwise.adapters.frr;

import io.fabricwise.adapters.Drain;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.codec.NetworkBytes;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * A port that routers connect to. Neither feed has a login, so a router is known by its address,
 * and anyone else is turned away.
 */
final class RouterListener implements Closeable {
  /** For all routers together: several full Internet tables. */
  private static final int BACKLOG_BYTES = 256 << 20;

  static final Duration PATIENCE = Duration.ofSeconds(15);

  /** Reads a connection to its end. */
  interface Reader {
    void take(String router, Drain connection) throws IOException;
  }

  private final Semaphore room = new Semaphore(BACKLOG_BYTES);
  private final ServerSocketChannel server;
  private final Map<Prefix, String> routers;
  private final Consumer<String> log;
  private final Map<String, Drain> latest = new HashMap<>();
  private final @Nullable Reader reader;
  private final Set<Drain> open = new HashSet<>();
  private @Nullable Prefix lastStranger;

  RouterListener(ServerSocketChannel server, Map<Prefix, String> routers, Consumer<String> log) {
    this(server, routers, null, log);
  }

  /** Without a reader, each connection is kept for {@link #await}. */
  RouterListener(
      ServerSocketChannel server,
      Map<Prefix, String> routers,
      @Nullable Reader reader,
      Consumer<String> log) {
    this.reader = reader;
    this.server = server;
    this.routers = routers;
    this.log = log;
    Thread.ofPlatform().daemon().name("accept").start(this::acceptAll);
  }

  private void acceptAll() {
    while (server.isOpen()) {
      try {
        admit(server.accept());
      } catch (ClosedChannelException _) {
        // The loop ends if it was the server's.
      } catch (IOException e) {
        log.accept("could not take a connection: " + e.getMessage());
        LockSupport.parkNanos(1_000_000_000);
      }
    }
  }

  private synchronized void admit(SocketChannel channel) throws IOException {
    InetSocketAddress remote = (InetSocketAddress) channel.getRemoteAddress();
    byte[] bits = remote.getAddress().getAddress();
    Prefix address = NetworkBytes.address(ByteBuffer.wrap(bits), bits.length == 16);
    String router = routers.get(address);
    if (router == null || !server.isOpen()) {
      channel.close();
      if (router == null && !address.equals(lastStranger)) {
        log.accept("refused " + address.addressText() + ": no switch has that address= setting");
        lastStranger = address;
      }
      return;
    }
    // A quiet router sends nothing, so only TCP can tell it from a dead one.
    channel.socket().setKeepAlive(true);
    channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 1);
    channel.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 1);
    channel.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 3);
    Drain connection = Drain.start(channel, room);
    open.removeIf(each -> !each.isOpen());
    open.add(connection);
    Thread.startVirtualThread(() -> serve(router, connection));
  }

  private void serve(String router, Drain connection) {
    if (reader == null) {
      offer(router, connection);
      return;
    }
    try {
      reader.take(router, connection);
    } catch (IOException | BadInputException e) {
      if (server.isOpen()) {
        log.accept(
            router + ": closed a connection: " + Objects.toString(e.getMessage(), "it ended"));
      }
    }
    connection.close();
  }

  private synchronized void offer(String router, Drain connection) {
    // A router that restarted has left its last connection half open.
    Drain earlier = latest.put(router, connection);
    if (earlier != null) {
      earlier.close();
    }
    notifyAll();
  }

  /** Null unless the router is connected. */
  private @Nullable Drain connectionOf(String router) {
    Drain connection = latest.get(router);
    return connection != null && connection.isOpen() ? connection : null;
  }

  /**
   * Waits until the router is connected. The caller closes the connection.
   *
   * @param line what the router's configuration needs, for the message if it does not come
   */
  synchronized Drain await(String router, String line) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (long left = PATIENCE.toNanos(); left > 0; left = deadline - System.nanoTime()) {
      Drain connection = connectionOf(router);
      if (connection != null) {
        return connection;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    throw new IOException("it has not connected. Check that `show running-config` has: " + line);
  }

  @Override
  public synchronized void close() throws IOException {
    server.close();
    open.forEach(Drain::close);
  }
}
