package io.fabricwise.adapters.frr;

import com.google.common.primitives.Bytes;
import io.fabricwise.model.Prefix;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** FPM frames for IPv4. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer is allocated here, to its exact size.
final class Frames {
  static final int KERNEL = 2;
  static final int BGP = 186;
  static final int STATIC = 196;

  private Frames() {}

  /** With no gateway it is a connected route. */
  static byte[] route(Prefix prefix, int protocol, List<Prefix> gateways) {
    return message(24, prefix, protocol, 1, gateways);
  }

  static byte[] route(Prefix prefix, int nextHopId) {
    return citing(nextHopId, route(prefix, BGP, List.of()));
  }

  /** As the router's script sends them. */
  static byte[] listing(byte[]... routes) {
    return Bytes.concat(new byte[] {0x24, 0x12, 0x31, 0x45}, Bytes.concat(routes), new byte[4]);
  }

  /** The same, of a router that sends no FPM. */
  static byte[] wholeListing(byte[]... routes) {
    byte[] listing = listing(routes);
    listing[listing.length - 4] = 1;
    return listing;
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

  /** With no gateway it is that of the interface's own subnets. */
  static byte[] nextHop(int id, int port, @Nullable Prefix gateway) {
    ByteBuffer out =
        number(nextHopHeader(id, gateway == null ? 8 : gateway.v6() ? 28 : 16), 5, port);
    if (gateway != null) {
      address(out, 6, gateway);
    }
    return out.array();
  }

  static byte[] group(int id, int... members) {
    ByteBuffer out = nextHopHeader(id, 4 + 8 * members.length);
    out.putShort((short) (4 + 8 * members.length)).putShort((short) 2);
    for (int member : members) {
      out.putLong(member);
    }
    return out.array();
  }

  private static ByteBuffer nextHopHeader(int id, int moreBytes) {
    ByteBuffer out = ByteBuffer.allocate(32 + moreBytes).order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(out.capacity()).putShort((short) 104).put(new byte[10]).putLong(2);
    return number(out, 1, id);
  }

  private static ByteBuffer number(ByteBuffer out, int type, int value) {
    return out.putShort((short) 8).putShort((short) type).putInt(value);
  }

  static byte[] blackhole(Prefix prefix, int protocol) {
    return message(24, prefix, protocol, 6, List.of());
  }

  static byte[] delete(Prefix prefix) {
    return message(25, prefix, BGP, 0, List.of());
  }

  private static byte[] message(
      int type, Prefix prefix, int protocol, int kind, List<Prefix> gateways) {
    int paths = gateways.isEmpty() ? 0 : 4 + 16 * gateways.size();
    ByteBuffer out = ByteBuffer.allocate(36 + paths).order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(out.capacity()).putShort((short) type).put(new byte[10]);
    out.put(
        new byte[] {2, (byte) prefix.length(), 0, 0, (byte) 254, (byte) protocol, 0, (byte) kind});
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
