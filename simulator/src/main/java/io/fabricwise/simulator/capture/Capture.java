package io.fabricwise.simulator.capture;

import static io.fabricwise.model.Checks.require;
import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.codec.IpPacket;
import io.fabricwise.model.codec.NetworkBytes;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The IP packets of a pcap or pcapng file. One that stops inside a packet simply ends there. */
public final class Capture implements Closeable {
  private static final int PCAP_MICROS = 0xa1b2c3d4;
  private static final int PCAP_NANOS = 0xa1b23c4d;
  private static final int SECTION = 0x0a0d0d0a;
  private static final int SECTION_ORDER = 0x1a2b3c4d;
  private static final int INTERFACE = 1;
  private static final int OLD_PACKET = 2;
  private static final int SIMPLE_PACKET = 3;
  private static final int ENHANCED_PACKET = 6;
  private static final int RESOLUTION_OPTION = 9;
  private static final int OFFSET_OPTION = 14;
  private static final int MAX_BLOCK_BYTES = 16 << 20;
  private static final int MAX_INTERFACES = 65_536;
  private static final int PACKET_HEADER_BYTES = 20;

  /**
   * @param length on the wire, which may be more than was captured
   */
  public record Packet(long micros, int length, IpPacket ip) {}

  private record Interface(int linkType, double ticksPerMicro, long offsetMicros) {}

  private final InputStream in;
  private final boolean inBlocks;
  private final List<Interface> interfaces = new ArrayList<>();
  private ByteOrder order = BIG_ENDIAN;
  private long lastMicros;

  public Capture(InputStream in) throws IOException {
    this.in = in;
    try {
      int magic = read(4).getInt();
      inBlocks = magic == SECTION;
      if (inBlocks) {
        beginSection();
        return;
      }
      order = magic == PCAP_MICROS || magic == PCAP_NANOS ? BIG_ENDIAN : LITTLE_ENDIAN;
      magic = order == BIG_ENDIAN ? magic : Integer.reverseBytes(magic);
      require(magic == PCAP_MICROS || magic == PCAP_NANOS, "not a pcap or pcapng file");
      interfaces.add(
          new Interface(read(20).getInt(16) & 0xffff, magic == PCAP_NANOS ? 1000 : 1, 0));
    } catch (EOFException e) {
      throw new BadInputException("too short for a pcap or pcapng file", e);
    }
  }

  /** Empty at the end. */
  public Optional<Packet> next() throws IOException {
    try {
      Optional<Packet> packet = Optional.empty();
      while (packet.isEmpty()) {
        packet = inBlocks ? block() : record();
      }
      return packet;
    } catch (EOFException _) {
      return Optional.empty();
    } catch (BufferUnderflowException e) {
      throw new BadInputException("a block of the capture is shorter than what it holds", e);
    }
  }

  private Optional<Packet> record() throws IOException {
    ByteBuffer header = read(16);
    Interface only = interfaces.getFirst();
    long seconds = Integer.toUnsignedLong(header.getInt());
    lastMicros = seconds * 1_000_000 + (long) (header.getInt() / only.ticksPerMicro());
    int captured = header.getInt();
    int length = header.getInt();
    // Otherwise a damaged length would pass for a file that stops inside a packet.
    require(
        Integer.compareUnsigned(captured, length) <= 0,
        "the capture is damaged: it claims %d bytes of a packet of %d",
        captured,
        length);
    return packet(only, length, read(captured));
  }

  private Optional<Packet> block() throws IOException {
    int type = read(4).getInt();
    if (type == SECTION) {
      beginSection();
      return Optional.empty();
    }
    int length = read(4).getInt();
    ByteBuffer body = readBody(length - 12);
    require(read(4).getInt() == length, "the capture is damaged: a block's two lengths differ");
    if (type == INTERFACE) {
      require(
          interfaces.size() < MAX_INTERFACES, "a capture may have %d interfaces", MAX_INTERFACES);
      interfaces.add(describe(body));
    } else if (type == SIMPLE_PACKET) {
      return packet(source(0), body.getInt(), body.slice());
    } else if (type == ENHANCED_PACKET || type == OLD_PACKET) {
      Interface source = source(type == OLD_PACKET ? NetworkBytes.u16(body) : body.getInt());
      body.position(Math.min(4, body.limit()));
      long ticks = (long) body.getInt() << 32 | Integer.toUnsignedLong(body.getInt());
      // A double cannot hold today's date in nanoseconds.
      long whole = (long) source.ticksPerMicro();
      lastMicros =
          whole == source.ticksPerMicro() ? ticks / whole : (long) (ticks / source.ticksPerMicro());
      lastMicros += source.offsetMicros();
      int captured = body.getInt();
      return packet(source, body.getInt(), NetworkBytes.take(body, captured));
    }
    return Optional.empty();
  }

  /** A block that runs past the file's end is damaged if its true end is among what was read. */
  private ByteBuffer readBody(int count) throws IOException {
    ByteBuffer body = readUpTo(count);
    if (body.limit() == count) {
      return body;
    }
    for (int at = 0; at + 4 <= body.limit(); at += 4) {
      require(
          at < PACKET_HEADER_BYTES || body.getInt(at) != at + 12,
          "the capture is damaged: a block claims %d bytes",
          count);
    }
    throw new EOFException();
  }

  /** Each section has its own byte order and interfaces. */
  private void beginSection() throws IOException {
    ByteBuffer start = read(8).order(BIG_ENDIAN);
    order = start.getInt(4) == SECTION_ORDER ? BIG_ENDIAN : LITTLE_ENDIAN;
    require(start.order(order).getInt(4) == SECTION_ORDER, "not a pcap or pcapng file");
    read(start.getInt(0) - 12);
    interfaces.clear();
  }

  private static Interface describe(ByteBuffer body) {
    int linkType = NetworkBytes.u16(body);
    NetworkBytes.skip(body, 6);
    double ticksPerSecond = 1e6;
    long offsetSeconds = 0;
    while (body.hasRemaining()) {
      int option = NetworkBytes.u16(body);
      ByteBuffer value = NetworkBytes.take(body, (NetworkBytes.u16(body) + 3) & ~3);
      if (option == RESOLUTION_OPTION) {
        byte resolution = value.get();
        ticksPerSecond = Math.pow(resolution < 0 ? 2 : 10, resolution & 0x7f);
      } else if (option == OFFSET_OPTION) {
        offsetSeconds = value.order(body.order()).getLong();
      }
    }
    return new Interface(linkType, ticksPerSecond / 1e6, offsetSeconds * 1_000_000);
  }

  private Interface source(int index) {
    require(
        index >= 0 && index < interfaces.size(),
        "a packet is from interface %d, which is not described",
        index);
    return interfaces.get(index);
  }

  private Optional<Packet> packet(Interface source, int length, ByteBuffer captured) {
    ByteBuffer frame = captured.order(BIG_ENDIAN);
    Optional<IpPacket> ip =
        switch (source.linkType()) {
          case 1 -> IpPacket.inEthernet(frame);
          case 113 -> IpPacket.typed(frame, 14, 16); // Linux's "any" interface.
          case 276 -> IpPacket.typed(frame, 0, 20); // Its second version.
          case 101, 228, 229 -> IpPacket.bare(frame);
          case 0, 108 -> IpPacket.bare(frame.position(Math.min(4, frame.limit()))); // BSD loopback.
          default -> Optional.empty();
        };
    return ip.map(found -> new Packet(lastMicros, length, found));
  }

  private ByteBuffer read(int count) throws IOException {
    ByteBuffer bytes = readUpTo(count);
    if (bytes.limit() < count) {
      throw new EOFException();
    }
    return bytes;
  }

  private ByteBuffer readUpTo(int count) throws IOException {
    require(
        count >= 0 && count <= MAX_BLOCK_BYTES,
        "the capture is damaged: a block claims %d bytes",
        count);
    return ByteBuffer.wrap(in.readNBytes(count)).order(order);
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
