package io.fabricwise.adapters.openflow;

import static io.fabricwise.model.Checks.require;

import com.google.common.net.HostAndPort;
import io.fabricwise.adapters.Drain;
import io.fabricwise.model.BadInputException;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Messages to and from a switch. Its socket is drained, because the switch stops reporting once
 * about 128 kB wait to be read.
 */
final class Connection implements Closeable {
  private static final int DEFAULT_PORT = 6653;
  private static final int CONNECT_MILLIS = 5_000;
  private static final int BACKLOG_BYTES = 64 << 20;

  private final SocketChannel channel;
  private final Drain drain;
  private final DataInputStream in;

  private Connection(SocketChannel channel) throws IOException {
    this.channel = channel;
    drain = Drain.start(channel, new Semaphore(BACKLOG_BYTES));
    in = new DataInputStream(drain);
  }

  /** Reads {@code unix:PATH} or {@code tcp:HOST[:PORT]}, and leaves the host unresolved. */
  static SocketAddress address(String text) {
    require(
        text.matches("(unix|tcp):.+"),
        "an OpenFlow address is unix:PATH or tcp:HOST:PORT, not '%s'",
        text);
    String rest = text.substring(text.indexOf(':') + 1);
    try {
      if (text.startsWith("unix:")) {
        return UnixDomainSocketAddress.of(rest);
      }
      HostAndPort place = HostAndPort.fromString(rest).withDefaultPort(DEFAULT_PORT);
      return InetSocketAddress.createUnresolved(place.getHost(), place.getPort());
    } catch (IllegalArgumentException e) {
      throw new BadInputException("'" + text + "' is no OpenFlow address: " + e.getMessage(), e);
    }
  }

  static Connection open(SocketAddress address) throws IOException {
    return new Connection(connect(address));
  }

  private static SocketChannel connect(SocketAddress address) throws IOException {
    SocketChannel channel = null;
    try {
      if (!(address instanceof InetSocketAddress tcp)) {
        return SocketChannel.open(address);
      }
      channel = SocketChannel.open();
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      channel
          .socket()
          .connect(new InetSocketAddress(tcp.getHostString(), tcp.getPort()), CONNECT_MILLIS);
      return channel;
    } catch (IOException e) {
      if (channel != null) {
        channel.close();
      }
      throw new IOException("cannot reach " + address + ": " + e.getMessage(), e);
    }
  }

  void send(byte[] message) throws IOException {
    if (channel.write(ByteBuffer.wrap(message)) < message.length) {
      throw new IOException("the switch has stopped reading");
    }
  }

  /** The next message, or null if none begins in time. */
  byte @Nullable [] receive(Duration patience) throws IOException {
    if (!drain.await(patience)) {
      return null;
    }
    try {
      int start = in.readInt();
      int length = start & 0xffff;
      if (length < Messages.HEADER_BYTES) {
        throw new IOException("the switch does not speak OpenFlow");
      }
      byte[] message = ByteBuffer.allocate(length).putInt(start).array();
      in.readFully(message, 4, length - 4);
      return message;
    } catch (EOFException e) {
      throw new IOException("the switch closed the connection", e);
    }
  }

  @Override
  public void close() {
    drain.close();
  }
}
