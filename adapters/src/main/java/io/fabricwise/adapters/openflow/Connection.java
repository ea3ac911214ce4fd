package io.fabricwise.adapters.openflow;

import static io.fabricwise.model.Checks.require;

import com.google.common.net.HostAndPort;
import io.fabricwise.model.BadInputException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Messages to and from a switch. A thread of its own drains the socket, because the switch stops
 * reporting once about 128 kB wait to be read.
 */
final class Connection implements Closeable {
  private static final int DEFAULT_PORT = 6653;
  private static final int CONNECT_MILLIS = 5_000;
  private static final int BACKLOG_BYTES = 64 << 20;
  private static final byte[] END = {};

  private final SocketChannel channel;
  private final BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
  private final Semaphore room = new Semaphore(BACKLOG_BYTES);
  private final Thread reader;
  private volatile String ending = "";

  private Connection(SocketChannel channel) {
    this.channel = channel;
    reader = Thread.ofPlatform().daemon().name("openflow-reader").unstarted(this::drain);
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
    Connection connection = new Connection(connect(address));
    connection.reader.start();
    return connection;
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

  private void drain() {
    try {
      DataInputStream in =
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel), 1 << 18));
      while (true) {
        int start = in.readInt();
        int length = start & 0xffff;
        if (length < Messages.HEADER_BYTES) {
          throw new IOException("the switch does not speak OpenFlow");
        }
        room.acquire(length);
        byte[] message = ByteBuffer.allocate(length).putInt(start).array();
        in.readFully(message, 4, length - 4);
        received.add(message);
      }
    } catch (EOFException | InterruptedException e) {
      ending = "the switch closed the connection";
    } catch (IOException e) {
      ending = String.valueOf(e.getMessage());
    }
    received.add(END);
  }

  void send(byte[] message) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(message);
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
  }

  /** The next message, or null if none comes in time. */
  byte @Nullable [] receive(Duration patience) throws IOException, InterruptedException {
    byte[] message = received.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
    if (message == null) {
      return null;
    } else if (message.length == 0) {
      throw new IOException(ending);
    }
    room.release(message.length);
    return message;
  }

  @Override
  public void close() throws IOException {
    reader.interrupt();
    channel.close();
  }
}
