package io.fabricwise.model.codec;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.packet.Header;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * What the first bytes of a real packet say. Its ports are 0 if it has none, or if they were not
 * captured.
 *
 * @param id 0 for IPv6
 */
public record IpPacket(Header header, int id) {
  private static final int IPV4 = 0x0800;
  private static final int IPV6 = 0x86dd;

  /** Empty if the frame holds no IP header. */
  public static Optional<IpPacket> inEthernet(ByteBuffer frame) {
    return typed(frame, 12, 14);
  }

  /** For a link header of this length, which has an Ethernet type at an offset. */
  public static Optional<IpPacket> typed(ByteBuffer frame, int typeAt, int length) {
    if (frame.remaining() < length) {
      return Optional.empty();
    }
    int type = Short.toUnsignedInt(NetworkBytes.take(frame, length).getShort(typeAt));
    while ((type == 0x8100 || type == 0x88a8 || type == 0x9100 || type == 0x9200 || type == 0x9300)
        && frame.remaining() >= 4) {
      type = frame.getInt() & 0xffff;
    }
    return type == IPV4 || type == IPV6 ? bare(frame) : Optional.empty();
  }

  public static Optional<IpPacket> bare(ByteBuffer in) {
    try {
      int first = in.get() & 0xff;
      return first >> 4 == 4 && (first & 15) >= 5
          ? Optional.of(v4(in, 4 * (first & 15)))
          : first >> 4 == 6 ? Optional.of(v6(in)) : Optional.empty();
    } catch (BufferUnderflowException cutShort) {
      return Optional.empty();
    }
  }

  private static IpPacket v4(ByteBuffer in, int headerBytes) {
    NetworkBytes.skip(in, 3);
    int id = NetworkBytes.u16(in);
    boolean laterFragment = (in.getShort() & 0x1fff) != 0;
    int protocol = NetworkBytes.take(in, 4).get(1) & 0xff;
    Prefix src = NetworkBytes.address(in, false);
    Prefix dst = NetworkBytes.address(in, false);
    NetworkBytes.skip(
        in, laterFragment ? in.remaining() : Math.min(in.remaining(), headerBytes - 20));
    return new IpPacket(header(src, dst, protocol, in), id);
  }

  private static IpPacket v6(ByteBuffer in) {
    int protocol = NetworkBytes.take(in, 7).get(5) & 0xff;
    Prefix src = NetworkBytes.address(in, true);
    Prefix dst = NetworkBytes.address(in, true);
    return new IpPacket(header(src, dst, protocol, in), 0);
  }

  private static Header header(Prefix src, Prefix dst, int protocol, ByteBuffer payload) {
    boolean hasPorts =
        (protocol == 6 || protocol == 17 || protocol == 132) && payload.remaining() >= 4;
    int ports = hasPorts ? payload.getInt() : 0;
    return new Header(src, dst, protocol, ports >>> 16, ports & 0xffff);
  }
}
