package io.fabricwise.adapters.frr;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.codec.NetworkBytes;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * A port that routers connect to. Neither feed has a login, so a router is known by its address,
 * and anyone else is turned away.
 */
final class Doorway implements Closeable {
  private final ServerSocketChannel server;
  private final Map<Prefix, String> routers;
  private final Consumer<String> log;
  private final Map<String, SocketChannel> latest = new HashMap<>();
  private @Nullable Prefix lastStranger;

  Doorway(ServerSocketChannel server, Map<Prefix, String> routers, Consumer<String> log) {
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
    // A router that restarted has left its last connection half open.
    SocketChannel earlier = latest.put(router, channel);
    if (earlier != null) {
      earlier.close();
    }
    // A quiet router sends nothing, so only TCP can tell it from a dead one.
    channel.socket().setKeepAlive(true);
    channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 1);
    channel.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 1);
    channel.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 3);
    notifyAll();
  }

  /** Waits until the router is connected. The caller closes the connection. */
  synchronized SocketChannel await(String router) throws InterruptedException {
    while (true) {
      SocketChannel channel = latest.get(router);
      if (channel != null && channel.isOpen()) {
        return channel;
      }
      wait();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    server.close();
    for (SocketChannel channel : latest.values()) {
      channel.close();
    }
  }
}
