package io.fabricwise.adapters.bmp;

import static io.fabricwise.model.Checks.require;
import static io.fabricwise.model.codec.NetworkBytes.take;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.codec.NetworkBytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** RFC 7854, around the UPDATE of RFC 4271 and RFC 4760. */
final class BmpDecoder {
  private static final int ROUTE_MONITORING = 0;
  private static final int PEER_DOWN = 2;
  private static final int PEER_UP = 3;
  private static final int GLOBAL_INSTANCE = 0;
  private static final int IPV6 = 0x80;
  private static final int POST_POLICY = 0x40;
  private static final int SHORT_AS_NUMBERS = 0x20;
  private static final int ADJ_RIB_OUT = 0x10;
  private static final int EXTENDED_LENGTH = 0x10;
  private static final int AS_PATH = 2;
  private static final int MP_REACH = 14;
  private static final int MP_UNREACH = 15;

  private BmpDecoder() {}

  /** From the message's type onward. */
  static BmpMessage decode(ByteBuffer message) {
    int type = message.get();
    if ((type != ROUTE_MONITORING && type != PEER_DOWN && type != PEER_UP)
        || message.get() != GLOBAL_INSTANCE) {
      return new BmpMessage.Other();
    }
    int flags = message.get();
    take(message, 8);
    Prefix peer = address(message, flags);
    int id = take(message, 16).getInt(4);
    return switch (type) {
      case PEER_UP -> new BmpMessage.PeerUp(peer, address(message, flags), id);
      case PEER_DOWN -> new BmpMessage.PeerDown(peer, id);
      default -> (flags & ADJ_RIB_OUT) != 0 ? new BmpMessage.Other() : update(peer, flags, message);
    };
  }

  private static Prefix address(ByteBuffer message, int flags) {
    boolean v6 = (flags & IPV6) != 0;
    return NetworkBytes.address(take(message, 16).position(v6 ? 0 : 12), v6);
  }

  private static BmpMessage update(Prefix peer, int flags, ByteBuffer message) {
    take(message, 16);
    ByteBuffer update = take(message, NetworkBytes.u16(message) - 18);
    require(update.get() == 2, "BMP route monitoring must hold a BGP UPDATE");
    List<Prefix> withdrawn = prefixes(take(update, NetworkBytes.u16(update)));
    ByteBuffer attributes = take(update, NetworkBytes.u16(update));
    List<Prefix> announced = prefixes(update);
    List<Long> asPath = List.of();
    while (attributes.hasRemaining()) {
      boolean extended = (attributes.get() & EXTENDED_LENGTH) != 0;
      int type = attributes.get();
      ByteBuffer value =
          take(
              attributes,
              extended ? NetworkBytes.u16(attributes) : Byte.toUnsignedInt(attributes.get()));
      if (type == AS_PATH) {
        // FRR before 10.7 writes two-byte numbers for its own routes, and does not set the flag.
        asPath = asPath(value, (flags & SHORT_AS_NUMBERS) != 0 || !holdsLongNumbers(value.slice()));
      } else if (type == MP_REACH && isIpv4Unicast(value)) {
        // The next hop, and a reserved byte.
        take(value, Byte.toUnsignedInt(value.get()) + 1);
        announced.addAll(prefixes(value));
      } else if (type == MP_UNREACH && isIpv4Unicast(value)) {
        withdrawn.addAll(prefixes(value));
      }
    }
    return new BmpMessage.Update(peer, (flags & POST_POLICY) != 0, withdrawn, announced, asPath);
  }

  private static boolean isIpv4Unicast(ByteBuffer value) {
    return value.getShort() == 1 && value.get() == 1;
  }

  /** Whether segments of known types, with four bytes for each number, fill it exactly. */
  private static boolean holdsLongNumbers(ByteBuffer segments) {
    int at = 0;
    while (at + 2 <= segments.limit() && segments.get(at) >= 1 && segments.get(at) <= 4) {
      at += 2 + 4 * Byte.toUnsignedInt(segments.get(at + 1));
    }
    return at == segments.limit();
  }

  private static List<Long> asPath(ByteBuffer segments, boolean shortNumbers) {
    List<Long> path = new ArrayList<>();
    while (segments.hasRemaining()) {
      // The first byte is the segment's type.
      for (int left = segments.getShort() & 0xff; left > 0; left--) {
        path.add(
            shortNumbers
                ? Short.toUnsignedLong(segments.getShort())
                : Integer.toUnsignedLong(segments.getInt()));
      }
    }
    return path;
  }

  private static List<Prefix> prefixes(ByteBuffer from) {
    List<Prefix> prefixes = new ArrayList<>();
    while (from.hasRemaining()) {
      int length = Byte.toUnsignedInt(from.get());
      require(length <= 32, "an IPv4 prefix cannot be %d bits long", length);
      prefixes.add(
          Prefix.v4(ByteBuffer.allocate(4).put(take(from, (length + 7) / 8)).getInt(0), length));
    }
    return prefixes;
  }
}
