package io.fabricwise.adapters.frr;

import io.fabricwise.model.Prefix;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** FPM frames for IPv4 routes, with their next hops inline. */
final class Frames {
  static final int KERNEL = 2;
  static final int BGP = 186;
  static final int STATIC = 196;

  private Frames() {}

  /** With no gateway it is a connected route. */
  static byte[] route(Prefix prefix, int protocol, List<Prefix> gateways) {
    return message(24, prefix, protocol, 1, gateways);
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
    out.putShort((short) 8)
        .putShort((short) type)
        .putInt(Integer.reverseBytes(address.v4Address()));
  }
}
