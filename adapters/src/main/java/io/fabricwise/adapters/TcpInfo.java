package io.fabricwise.adapters;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

/** What Linux knows of a TCP connection, and Java does not tell. The numbers are Linux's. */
final class TcpInfo {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int LAST_DATA_RECEIVED = 52;
  private static final int LAST_ACK_RECEIVED = 56;
  private static final int SOCKADDR_IN_BYTES = 16;
  private static final int SOCKADDR_IN6_BYTES = 28;
  private static final int BUFFER_BYTES = 128;

  private static final MethodHandle OWN_END =
      Libc.function("getsockname", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle FAR_END =
      Libc.function("getpeername", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle OPTION =
      Libc.function("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);

  /** A function that fills a buffer, and returns 0 if it could. */
  private interface Call {
    int fill(MemorySegment buffer, MemorySegment length) throws Throwable;
  }

  private final int descriptor;

  private TcpInfo(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Valid while the channel is open. Java hides the descriptor, so it is found by its two ends. */
  static TcpInfo of(SocketChannel channel) throws IOException {
    try (DirectoryStream<Path> open = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path each : open) {
        int descriptor = Integer.parseInt(String.valueOf(each.getFileName()));
        if (is(FAR_END, descriptor, channel.getRemoteAddress())
            && is(OWN_END, descriptor, channel.getLocalAddress())) {
          return new TcpInfo(descriptor);
        }
      }
    }
    throw new IOException("the connection has ended");
  }

  private static boolean is(MethodHandle end, int descriptor, SocketAddress expected) {
    byte[] found = read((buffer, length) -> (int) end.invokeExact(descriptor, buffer, length));
    InetSocketAddress place = (InetSocketAddress) expected;
    byte[] bits = place.getAddress().getAddress();
    // An IPv4 address also ends the IPv6 address that stands for it.
    int past = found.length == SOCKADDR_IN_BYTES ? 8 : found.length == SOCKADDR_IN6_BYTES ? 24 : 0;
    return past > bits.length
        && Short.toUnsignedInt(ByteBuffer.wrap(found).getShort(2)) == place.getPort()
        && Arrays.equals(found, past - bits.length, past, bits, 0, bits.length);
  }

  /** The time since the far end last sent anything, be it only the answer to a keep-alive. */
  Duration silence() throws IOException {
    byte[] info =
        read(
            (buffer, length) ->
                (int) OPTION.invokeExact(descriptor, IPPROTO_TCP, TCP_INFO, buffer, length));
    if (info.length < LAST_ACK_RECEIVED + Integer.BYTES) {
      throw new IOException("the kernel does not say when the connection was last heard from");
    }
    ByteBuffer fields = ByteBuffer.wrap(info).order(ByteOrder.nativeOrder());
    return Duration.ofMillis(
        Math.min(
            Integer.toUnsignedLong(fields.getInt(LAST_DATA_RECEIVED)),
            Integer.toUnsignedLong(fields.getInt(LAST_ACK_RECEIVED))));
  }

  /** Empty if the call fails. */
  private static byte[] read(Call call) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(BUFFER_BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_INT, BUFFER_BYTES);
      int filled = call.fill(buffer, length) == 0 ? length.get(JAVA_INT, 0) : 0;
      return buffer.asSlice(0, Math.min(filled, BUFFER_BYTES)).toArray(JAVA_BYTE);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
