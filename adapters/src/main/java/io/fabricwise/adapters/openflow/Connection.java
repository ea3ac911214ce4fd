package io.fabricwise.adapters.openflow;

import static io.fabricwise.model.Checks.require;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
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
  private static final int MAX_GROUP_BYTES = 16 << 20;

  private final SocketChannel channel;
  private final Drain drain;
  private final DataInputStream in;
  private byte @Nullable [] nextHeader;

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
    if (nextHeader == null && !drain.await(patience)) {
      return null;
    }
    try {
      byte[] header = nextHeader == null ? read(Messages.HEADER_BYTES) : nextHeader;
      nextHeader = null;
      int length = Short.toUnsignedInt(ByteBuffer.wrap(header).getShort(2));
      if (Messages.mayOverflow(header) && length < 2 * Messages.HEADER_BYTES) {
        length += Messages.LENGTH_RANGE;
      } else if (length < Messages.HEADER_BYTES) {
        throw new IOException("the switch does not speak OpenFlow");
      }
      byte[] message = Bytes.concat(header, read(length - Messages.HEADER_BYTES));
      return Messages.holdsGroups(message) ? withOverflow(message) : message;

    } catch (EOFException e) {
      throw new IOException("the switch closed the connection", e);
    }
  }

  /**
   * Open vSwitch sends a group of over 64 KiB whole, under a length that has wrapped around. Only
   * the bytes after it show whether it has ended, and an echo makes sure that there are some.
   */
  private byte[] withOverflow(byte[] start) throws IOException {
    byte[] echo = Messages.bare(Messages.ECHO_REQUEST);
    echo[0] = start[0];
    send(echo);

    byte[] message = start;
    for (nextHeader = read(Messages.HEADER_BYTES); !Messages.isHeader(nextHeader, start[0]); ) {
      if (message.length > MAX_GROUP_BYTES) {
        throw new IOException("the switch's list of groups has no end");
      }
      message =
          Bytes.concat(message, nextHeader, read(Messages.LENGTH_RANGE - Messages.HEADER_BYTES));
      nextHeader = read(Messages.HEADER_BYTES);
    }
    return message;
  }

  private byte[] read(int length) throws IOException {
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  @Override
  public void close() {
    drain.close();
  }
}
