package io.fabricwise.adapters.openflow;

import com.google.common.hash.Hashing;
import io.fabricwise.adapters.openflow.Effect.Kind;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.codec.NetworkBytes;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes matches, instructions and actions. Whatever it does not know is kept as unmodelled. */
final class FlowWire {
  /** A field is named by its class and number, as the top 23 bits of its header. */
  private static final int BASIC = 0x8000 << 7;

  private static final int IN_PORT = BASIC;
  private static final int METADATA = BASIC | 2;
  private static final int ETH_DST = BASIC | 3;
  private static final int ETH_SRC = BASIC | 4;
  private static final int ETH_TYPE = BASIC | 5;
  private static final int IP_DSCP = BASIC | 8;
  private static final int IP_ECN = BASIC | 9;
  private static final int IP_PROTO = BASIC | 10;
  private static final int IPV4_SRC = BASIC | 11;
  private static final int IPV4_DST = BASIC | 12;
  private static final int TCP_DST = BASIC | 14;
  private static final int UDP_SRC = BASIC | 15;
  private static final int UDP_DST = BASIC | 16;
  private static final int SCTP_DST = BASIC | 18;
  private static final int ARP_OP = BASIC | 21;
  private static final int ARP_SPA = BASIC | 22;
  private static final int ARP_TPA = BASIC | 23;
  private static final int IPV6_SRC = BASIC | 26;
  private static final int IPV6_DST = BASIC | 27;
  private static final int NX_ETH_DST = 1;
  private static final int NX_ETH_SRC = 2;
  private static final int NX_FIRST_REGISTER = 1 << 7;

  private static final int GOTO_TABLE = 1;
  private static final int WRITE_METADATA = 2;
  private static final int WRITE_ACTIONS = 3;
  private static final int APPLY_ACTIONS = 4;
  private static final int CLEAR_ACTIONS = 5;
  private static final int METER = 6;

  /** In a group's selection method, its vendor, name and parameter come before its fields. */
  private static final int HASH_FIELDS_AT = 40;

  private static final int OUTPUT = 0;
  private static final int SET_QUEUE = 21;
  private static final int GROUP = 22;
  private static final int DEC_TTL = 24;
  private static final int SET_FIELD = 25;
  private static final int EXPERIMENTER = 0xffff;

  private static final int NICIRA = 0x2320;
  private static final int NX_LOAD = 7;
  private static final int NX_NOTE = 8;
  private static final int NX_RESUBMIT = 14;
  private static final int NX_SAMPLE = 29;
  private static final int NX_SAME_PORT = 0xfff8;

  private static final Pattern CONDITION = Pattern.compile("oxm_(\\w{1,8})=(\\w*)");

  private FlowWire() {}

  static Match match(ByteBuffer whole) {
    NetworkBytes.skip(whole, 2);
    int length = NetworkBytes.u16(whole);
    ByteBuffer in = NetworkBytes.take(whole, length - 4);
    NetworkBytes.skip(whole, -length & 7);
    Match.Builder match = new Match.Builder();
    while (in.hasRemaining()) {
      int header = in.getInt();
      byte[] body = new byte[header & 0xff];
      in.get(body);
      if (!field(header >>> 9, isMasked(header), ByteBuffer.wrap(body), match)) {
        match.rest.add("oxm_" + Integer.toHexString(header) + "=" + HexFormat.of().formatHex(body));
      }
    }
    return match.build();
  }

  /** The hosts whose ARP passes one of a decoded match's other conditions, if a prefix says it. */
  static Optional<Prefix> arpHosts(String condition) {
    Matcher parts = CONDITION.matcher(condition);
    int header = parts.matches() ? Integer.parseUnsignedInt(parts.group(1), 16) : 0;
    return switch (header >>> 9) {
      case ARP_OP -> Optional.of(Prefix.ANY_V4);
      case ARP_SPA, ARP_TPA -> {
        ByteBuffer body = ByteBuffer.wrap(HexFormat.of().parseHex(parts.group(2)));
        boolean whole = body.remaining() == (isMasked(header) ? 8 : 4);
        yield Optional.ofNullable(whole ? prefix(body, false, isMasked(header)) : null);
      }
      default -> Optional.empty();
    };
  }

  /** The fields that a group's selection method hashes whole. Empty if it names none at all. */
  static Optional<Set<Integer>> hashFields(ByteBuffer property) {
    int length = property.remaining() < 4 ? 0 : Short.toUnsignedInt(property.getShort(2));
    if (length <= HASH_FIELDS_AT) {
      return Optional.empty();
    }
    ByteBuffer in = NetworkBytes.take(property, length).position(HASH_FIELDS_AT);
    Set<Integer> whole = new HashSet<>();
    while (in.hasRemaining()) {
      int header = NetworkBytes.take(in, 4).getInt();
      if (hex(NetworkBytes.take(in, header & 0xff), header & 0xff).matches("[f:]*")) {
        whole.add(header >>> 9);
      }
    }
    return Optional.of(whole);
  }

  /** Whether a hash of these fields tells probes apart as the default one does. */
  static boolean spreadsProbes(Set<Integer> fields, boolean v6, boolean byPorts) {
    return byPorts
        ? fields.contains(UDP_SRC)
        : fields.containsAll(v6 ? Set.of(IPV6_SRC, IPV6_DST) : Set.of(IPV4_SRC, IPV4_DST));
  }

  private static boolean isMasked(int header) {
    return (header & 0x100) != 0;
  }

  /** Returns whether the field could be modelled. */
  private static boolean field(int field, boolean masked, ByteBuffer in, Match.Builder match) {
    if (field == IPV4_SRC || field == IPV6_SRC) {
      match.src = prefix(in, field == IPV6_SRC, masked);
      return match.src != null;
    } else if (field == IPV4_DST || field == IPV6_DST) {
      match.dst = prefix(in, field == IPV6_DST, masked);
      return match.dst != null;
    } else if (masked) {
      return false;
    }
    switch (field) {
      case IN_PORT -> match.inPort = NetworkBytes.u32Text(in);
      case ETH_TYPE -> match.ethType = NetworkBytes.u16(in);
      case IP_PROTO -> match.protocol = in.get() & 0xff;
      case TCP_DST, UDP_DST, SCTP_DST -> match.port = NetworkBytes.u16(in);
      default -> {
        return false;
      }
    }
    return true;
  }

  private static @Nullable Prefix prefix(ByteBuffer in, boolean v6, boolean masked) {
    Prefix address = NetworkBytes.address(in, v6);
    return masked ? underMask(address, NetworkBytes.address(in, v6)) : address;
  }

  /** Null if the mask has holes. */
  static @Nullable Prefix underMask(Prefix address, Prefix mask) {
    int length = Long.bitCount(mask.high()) + Long.bitCount(mask.low());
    Prefix leading = mask.withLength(length);
    return mask.v6() == address.v6() && leading.high() == mask.high() && leading.low() == mask.low()
        ? address.withLength(length)
        : null;
  }

  /** Of the bytes that remain, which it leaves unread. */
  static String checksum(ByteBuffer in) {
    return Hashing.crc32c().hashBytes(in.duplicate()).toString();
  }

  static Effect instructions(ByteBuffer in) {
    String checksum = checksum(in);
    Effect.Builder effect = new Effect.Builder();
    while (in.hasRemaining()) {
      int type = NetworkBytes.u16(in);
      ByteBuffer body = NetworkBytes.take(in, NetworkBytes.u16(in) - 4);
      switch (type) {
        case GOTO_TABLE -> effect.send(Kind.GOTO, Integer.toString(body.get() & 0xff));
        case APPLY_ACTIONS, WRITE_ACTIONS -> {
          NetworkBytes.skip(body, 4);
          actions(body, type == WRITE_ACTIONS, effect);
        }
        case WRITE_METADATA, CLEAR_ACTIONS -> {}
        case METER -> effect.unknown("meter " + NetworkBytes.u32Text(body));
        default -> effect.unknown("instruction " + type);
      }
    }
    return effect.build().withChecksum(checksum);
  }

  static Effect actions(ByteBuffer in) {
    Effect.Builder effect = new Effect.Builder();
    actions(in, true, effect);
    return effect.build();
  }

  /**
   * @param deferred whether the actions join a set, which runs later and in an order of its own
   */
  private static void actions(ByteBuffer in, boolean deferred, Effect.Builder effect) {
    while (in.hasRemaining()) {
      int type = NetworkBytes.u16(in);
      ByteBuffer body = NetworkBytes.take(in, NetworkBytes.u16(in) - 4);
      switch (type) {
        case OUTPUT -> effect.send(Kind.OUTPUT, NetworkBytes.u32Text(body));
        case GROUP -> effect.send(Kind.GROUP, NetworkBytes.u32Text(body));
        case SET_FIELD -> setField(body, deferred, effect);
        case EXPERIMENTER -> extension(body, deferred, effect);
        case DEC_TTL, SET_QUEUE -> {}
        default -> effect.unknown("action " + type);
      }
    }
    if (deferred) {
      effect.endActionSet();
    }
  }

  private static void setField(ByteBuffer in, boolean deferred, Effect.Builder effect) {
    int header = in.getInt();
    int field = header >>> 9;
    if ((field == IPV4_DST || field == IPV6_DST) && !isMasked(header) && !deferred) {
      effect.rewrite(NetworkBytes.address(in, field == IPV6_DST));
    } else if (isEthernetTo(field)) {
      String address = hex(in, 6);
      if (isMasked(header)) {
        effect.rewritePartOfEthernet(address + "/" + hex(in, 6));
      } else {
        effect.rewriteEthernet(address);
      }

    } else if (!steersNothing(field)) {
      effect.unknown("set_field " + Integer.toHexString(header));
    }
  }

  private static void extension(ByteBuffer in, boolean deferred, Effect.Builder effect) {
    int vendor = in.getInt();
    int type = NetworkBytes.u16(in);
    if (vendor != NICIRA) {
      effect.unknown("an action of vendor " + Integer.toHexString(vendor));
    } else if (type == NX_RESUBMIT && !deferred && NetworkBytes.u16(in) == NX_SAME_PORT) {
      effect.send(Kind.GOTO, Integer.toString(in.get() & 0xff));
    } else if (type == NX_LOAD) {
      load(in, effect);

    } else if (type != NX_NOTE && type != NX_SAMPLE) {
      effect.unknown("Nicira action " + type);
    }
  }

  private static void load(ByteBuffer in, Effect.Builder effect) {
    int place = NetworkBytes.u16(in);
    int field = in.getInt() >>> 9;
    if (isEthernetTo(field)) {
      NetworkBytes.skip(in, 2);
      String value = hex(in, 6);
      int offset = place >>> 6;
      int bits = (place & 63) + 1;
      if (bits == 48) {
        effect.rewriteEthernet(value);
      } else {
        effect.rewritePartOfEthernet(
            "%s in bits %d..%d".formatted(value, offset, offset + bits - 1));
      }
    } else if (!steersNothing(field)) {
      effect.unknown("load");
    }
  }

  private static boolean isEthernetTo(int field) {
    return field == ETH_DST || field == NX_ETH_DST;
  }

  private static String hex(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return HexFormat.ofDelimiter(":").formatHex(bytes);
  }

  /** A later match on one of these is itself unmodelled, so setting it can be left out. */
  private static boolean steersNothing(int field) {
    return switch (field) {
      case METADATA, ETH_SRC, IP_DSCP, IP_ECN, NX_ETH_SRC -> true;
      default -> field >= NX_FIRST_REGISTER && field < NX_FIRST_REGISTER + 16;
    };
  }
}
