package io.fabricwise.adapters.fpm;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.codec.NetworkBytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;

/** Netlink's numbers are in the router's byte order, and its addresses in the network's. */
final class Netlink {
  private Netlink() {}

  static Map<Integer, ByteBuffer> attributes(ByteBuffer from) {
    Map<Integer, ByteBuffer> attributes = new HashMap<>();
    while (from.hasRemaining()) {
      int length = NetworkBytes.u16(from);
      // The top two bits of a type are flags.
      attributes.put(from.getShort() & 0x3fff, take(from, length - 4));
      take(from, Math.min(-length & 3, from.remaining()));
    }
    return attributes;
  }

  static ByteBuffer take(ByteBuffer from, int length) {
    return NetworkBytes.take(from, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  static Prefix address(ByteBuffer rest) {
    int length = rest.remaining();
    require(length == 4 || length == 16, "an address cannot have %d bytes", length);
    return NetworkBytes.address(rest.slice(), length == 16);
  }
}
