package io.fabricwise.adapters.frr;

import com.google.common.primitives.Bytes;
import io.fabricwise.model.Prefix;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** Routes as a kernel lists them. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer is allocated here, to its exact size.
final class Frames {
  static final int KERNEL = 2;
  static final int BGP = 186;
  static final int STATIC = 196;

  private Frames() {}

  /** With no gateway it is a connected route. */
  static byte[] route(Prefix prefix, int protocol, List<Prefix> gateways) {
    return message(prefix, protocol, 1, gateways);
  }

  /** As the router's script sends them. */
  static byte[] wholeListing(byte[]... routes) {
    return Bytes.concat(
        new byte[] {0x24, 0x12, 0x31, 0x45}, Bytes.concat(routes), new byte[] {1, 0, 0, 0});
  }

  static byte[] flagged(int flags, byte[] route) {
    route[24] = (byte) flags;
    return route;
  }

  static byte[] citing(int nextHopId, byte[] bare) {
    ByteBuffer out = ByteBuffer.allocate(bare.length + 8).order(ByteOrder.LITTLE_ENDIAN).put(bare);
    return number(out.putInt(0, out.capacity()), 30, nextHopId).array();
  }

  /** The same route, for the sources in 0.0.0.0/1 alone. */
  static byte[] bySource(byte[] route) {
    route[18] = 1;
    return route;
  }

  /** The same route, with another weight for its first next hop. */
  static byte[] weighted(byte[] route) {
    route[43] = 98;
    return route;
  }

  static byte[] inTable(int table, byte[] route) {
    ByteBuffer out = ByteBuffer.allocate(route.length + 8).order(ByteOrder.LITTLE_ENDIAN);
    return number(out.put(route).putInt(0, out.capacity()), 15, table).array();
  }

  private static ByteBuffer number(ByteBuffer out, int type, int value) {
    return out.putShort((short) 8).putShort((short) type).putInt(value);
  }

  static byte[] blackhole(Prefix prefix, int protocol) {
    return message(prefix, protocol, 6, List.of());
  }

  private static byte[] message(Prefix prefix, int protocol, int kind, List<Prefix> gateways) {
    byte family = (byte) (prefix.v6() ? 10 : 2);
    int paths = gateways.isEmpty() ? 0 : 4 + 16 * gateways.size();
    ByteBuffer out =
        ByteBuffer.allocate((prefix.v6() ? 48 : 36) + paths).order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(out.capacity()).putShort((short) 24).put(new byte[10]);
    out.put(
        new byte[] {
          family, (byte) prefix.length(), 0, 0, (byte) 254, (byte) protocol, 0, (byte) kind
        });
    address(out.putInt(0), 1, prefix);
    if (paths > 0) {
      out.putShort((short) paths).putShort((short) 9);
      gateways.forEach(gateway -> address(out.putInt(16).putInt(1), 5, gateway));
    }
    return out.array();
  }

  private static void address(ByteBuffer out, int type, Prefix address) {
    if (address.v6()) {
      out.putShort((short) 20).putShort((short) type);
      out.putLong(Long.reverseBytes(address.high())).putLong(Long.reverseBytes(address.low()));
    } else {
      number(out, type, Integer.reverseBytes(address.v4Address()));
    }
  }
}
