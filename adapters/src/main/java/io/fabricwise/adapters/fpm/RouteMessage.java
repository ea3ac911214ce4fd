package io.fabricwise.adapters.fpm;

import static io.fabricwise.adapters.fpm.Netlink.address;
import static io.fabricwise.adapters.fpm.Netlink.attributes;
import static io.fabricwise.adapters.fpm.Netlink.take;

import io.fabricwise.adapters.fpm.FibRoute.Kind;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.codec.NetworkBytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One route, as the kernel writes it. The numbers are Linux's rtnetlink's.
 *
 * @param source null unless it is a route by source
 * @param uneven whether its next hops have different weights
 */
record RouteMessage(
    Prefix prefix,
    @Nullable Prefix source,
    int table,
    int protocol,
    int type,
    int flags,
    List<NextHop> hops,
    boolean uneven) {
  static final int MAIN_TABLE = 254;
  static final int LOCAL_TABLE = 255;

  private static final int RTA_DST = 1;
  private static final int RTA_SRC = 2;
  private static final int RTA_OIF = 4;
  private static final int RTA_GATEWAY = 5;
  private static final int RTA_MULTIPATH = 9;
  private static final int RTA_TABLE = 15;
  private static final int RTA_VIA = 18;
  private static final int RTA_ENCAP = 22;
  private static final int RTA_NH_ID = 30;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int RTN_UNICAST = 1;
  private static final int RTN_LOCAL = 2;
  private static final int DEAD = 1;
  private static final int DEAD_OR_LINKDOWN = DEAD | 16;
  private static final int RTPROT_ZEBRA = 11;
  private static final Set<Integer> BLACKHOLE_UNREACHABLE_PROHIBIT = Set.of(6, 7, 8);

  /** From the route's own header on. Null unless it is IPv4 or IPv6, for any type of service. */
  static @Nullable RouteMessage read(ByteBuffer message) {
    ByteBuffer header = take(message, 12);
    int family = header.get(0);
    Map<Integer, ByteBuffer> attributes = attributes(message);
    if ((family != AF_INET && family != AF_INET6) || header.get(3) != 0) {
      return null;
    }
    Prefix any = family == AF_INET ? Prefix.ANY_V4 : Prefix.ANY_V6;
    ByteBuffer wideTable = attributes.get(RTA_TABLE);
    int type = header.get(7);
    boolean forwards = type == RTN_UNICAST || type == RTN_LOCAL;
    Set<Byte> weights = new HashSet<>();
    Kind otherwise = BLACKHOLE_UNREACHABLE_PROHIBIT.contains(type) ? Kind.DISCARD : Kind.UNKNOWN;
    List<NextHop> hops = forwards ? hops(attributes, weights) : List.of(NextHop.of(otherwise));
    return new RouteMessage(
        prefix(attributes.get(RTA_DST), any, header.get(1)),
        header.get(2) == 0 ? null : prefix(attributes.get(RTA_SRC), any, header.get(2)),
        wideTable == null ? Byte.toUnsignedInt(header.get(4)) : wideTable.getInt(),
        Byte.toUnsignedInt(header.get(5)),
        type,
        header.getInt(8),
        hops,
        weights.size() > 1);
  }

  boolean isOwnAddress() {
    return table == LOCAL_TABLE && type == RTN_LOCAL;
  }

  /** FRR's protocols have the numbers from 186 on. */
  boolean isDaemons() {
    return protocol == RTPROT_ZEBRA || (protocol >= 186 && protocol <= 198);
  }

  boolean hasNoCarrier() {
    return (flags & DEAD_OR_LINKDOWN) != 0;
  }

  /** A route without carrier is so only with {@code ignore_routes_with_linkdown}. */
  boolean isIgnored() {
    return (flags & DEAD) != 0 || hops.isEmpty();
  }

  RouteMessage discarding() {
    List<NextHop> nowhere = List.of(NextHop.of(Kind.DISCARD));
    return new RouteMessage(prefix, source, table, protocol, type, flags, nowhere, false);
  }

  private static Prefix prefix(@Nullable ByteBuffer address, Prefix any, byte length) {
    return (address == null ? any : address(address)).withLength(Byte.toUnsignedInt(length));
  }

  private static List<NextHop> hops(Map<Integer, ByteBuffer> attributes, Set<Byte> weights) {
    ByteBuffer paths = attributes.get(RTA_MULTIPATH);
    if (paths == null) {
      ByteBuffer index = attributes.get(RTA_OIF);
      // With nexthop_compat_mode off, a listing gives a next hop's number and nothing more.
      return List.of(
          index == null && attributes.containsKey(RTA_NH_ID)
              ? NextHop.of(Kind.UNKNOWN)
              : inline(attributes, index == null ? null : index.getInt()));
    }
    List<NextHop> hops = new ArrayList<>();
    while (paths.hasRemaining()) {
      ByteBuffer path = take(paths, NetworkBytes.u16(paths) - 2);
      ByteBuffer header = take(path, 6);
      if ((header.get(0) & DEAD) == 0) {
        weights.add(header.get(1));
        hops.add(inline(attributes(path), header.getInt(2)));
      }
    }
    return hops;
  }

  private static NextHop inline(Map<Integer, ByteBuffer> attributes, @Nullable Integer port) {
    ByteBuffer via = attributes.get(RTA_VIA);
    if (via != null) {
      take(via, 2);
    }
    return direct(
        via != null ? via : attributes.get(RTA_GATEWAY), attributes.containsKey(RTA_ENCAP), port);
  }

  private static NextHop direct(
      @Nullable ByteBuffer gateway, boolean wraps, @Nullable Integer port) {
    if (wraps || gateway == null) {
      return new NextHop(wraps ? Kind.UNKNOWN : Kind.CONNECTED, null, port);
    }
    return new NextHop(Kind.FORWARD, address(gateway), port);
  }
}
