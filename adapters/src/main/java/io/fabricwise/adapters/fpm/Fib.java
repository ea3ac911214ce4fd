package io.fabricwise.adapters.fpm;

import static io.fabricwise.model.Checks.require;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.fabricwise.adapters.fpm.FibRoute.Kind;
import io.fabricwise.adapters.fpm.NextHops.Direct;
import io.fabricwise.adapters.fpm.NextHops.Hop;
import io.fabricwise.adapters.fpm.NextHops.Ids;
import io.fabricwise.adapters.fpm.NextHops.Port;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.codec.NetworkBytes;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One router's main table, as its FPM frames build it. The numbers are Linux's rtnetlink's. */
public final class Fib {
  /** Routes and next hops together: a full Internet table fits. */
  private static final int MAX_ENTRIES = 2_000_000;

  private static final int RTM_NEWROUTE = 24;
  private static final int RTM_DELROUTE = 25;
  private static final int RTM_NEWNEXTHOP = 104;
  private static final int RTM_DELNEXTHOP = 105;
  private static final int RTA_DST = 1;
  private static final int RTA_SRC = 2;
  private static final int RTA_OIF = 4;
  private static final int RTA_GATEWAY = 5;
  private static final int RTA_MULTIPATH = 9;
  private static final int RTA_TABLE = 15;
  private static final int RTA_VIA = 18;
  private static final int RTA_ENCAP = 22;
  private static final int RTA_NH_ID = 30;
  private static final int NHA_ID = 1;
  private static final int NHA_GROUP = 2;
  private static final int NHA_BLACKHOLE = 4;
  private static final int NHA_OIF = 5;
  private static final int NHA_GATEWAY = 6;
  private static final int NHA_ENCAP = 8;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int MAIN_TABLE = 254;
  private static final int RTN_UNICAST = 1;
  private static final int RTN_LOCAL = 2;
  private static final Set<Integer> BLACKHOLE_UNREACHABLE_PROHIBIT = Set.of(6, 7, 8);
  private static final Map<Integer, String> PROTOCOLS =
      Map.of(2, "kernel", 186, "bgp", 196, "static");

  private record Told(String protocol, List<Hop> hops, boolean uneven) {}

  private final NextHops nextHops = new NextHops();
  private final Map<Prefix, Told> told = new HashMap<>();
  private final Map<Prefix, FibRoute> routes = new HashMap<>();
  private final Set<Prefix> repeated = new HashSet<>();
  private final Set<Prefix> unknown = new HashSet<>();
  private final SetMultimap<Prefix, Integer> subnetPorts = HashMultimap.create();
  private final SetMultimap<Prefix, Integer> otherTables = HashMultimap.create();

  private final SetMultimap<Prefix, Prefix> sources = HashMultimap.create();

  /** Reads the netlink messages of one frame. */
  public static byte[] readFrame(DataInputStream in) throws IOException {
    int version = in.readUnsignedByte();
    int type = in.readUnsignedByte();
    int length = in.readUnsignedShort();
    require(
        version == 1 && type == 1 && length >= 4,
        "this is not FPM with netlink: start zebra with -M dplane_fpm_nl");
    byte[] frame = new byte[length - 4];
    in.readFully(frame);
    return frame;
  }

  public @Nullable FibRoute route(Prefix prefix) {
    return routes.get(prefix);
  }

  /** The numbers of the tables, apart from the main one, that have a route for this very prefix. */
  public Set<Integer> otherTables(Prefix prefix) {
    return Collections.unmodifiableSet(otherTables.get(prefix));
  }

  /** The indexes of the interfaces that have this very subnet. */
  public Set<Integer> portsOf(Prefix subnet) {
    return Collections.unmodifiableSet(subnetPorts.get(subnet));
  }

  /** Of any table. */
  public Set<Prefix> prefixes() {
    return Sets.union(routes.keySet(), Sets.union(otherTables.keySet(), sources.keySet()));
  }

  /** The source prefixes that have a route of their own to this very prefix. */
  public Set<Prefix> sources(Prefix prefix) {
    return Collections.unmodifiableSet(sources.get(prefix));
  }

  /**
   * Whether the prefix may be in two VRFs. Those in network namespaces all call their table the
   * main one, so a route has then come twice with no removal between, and none names another table.
   */
  public boolean mayBeInTwoVrfs(Prefix prefix) {
    return repeated.contains(prefix) && otherTables.isEmpty();
  }

  /** Whether the route's next hops have different weights. */
  public boolean isUneven(Prefix prefix) {
    Told route = told.get(prefix);
    return route != null && (route.uneven() || route.hops().stream().anyMatch(nextHops::isUneven));
  }

  /** Whether the kernel may have lost some of the route's next hops before the first table. */
  public boolean isUnchecked(Prefix prefix) {
    Told route = told.get(prefix);
    return route != null && route.hops().stream().anyMatch(nextHops::isUnchecked);
  }

  /**
   * Says that the first table has come, and that further frames are changes.
   *
   * @param earlier the table of the router's previous connection, or an empty one
   */
  public void follow(Fib earlier) {
    using(nextHops.follow(earlier.nextHops)).forEach(this::resolve);
  }

  /**
   * Applies a frame whole, since FRR 8 sends a changed route as a delete and an add. Returns the
   * prefixes that may have changed.
   */
  public Set<Prefix> apply(byte[] frame) {
    Set<Prefix> touched = new LinkedHashSet<>();
    try {
      ByteBuffer messages = ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN);
      while (messages.hasRemaining()) {
        ByteBuffer message = take(messages, messages.getInt() - 4);
        int type = message.getShort();
        take(message, 10);
        switch (type) {
          case RTM_NEWROUTE, RTM_DELROUTE -> readRoute(message, type == RTM_NEWROUTE, touched);
          case RTM_NEWNEXTHOP, RTM_DELNEXTHOP ->
              readNextHop(message, type == RTM_NEWNEXTHOP, touched);
          default -> {}
        }
      }
    } catch (BufferUnderflowException e) {
      throw new BadInputException("an FPM message is cut short", e);
    }
    require(
        told.size() + otherTables.size() + sources.size() + nextHops.size() <= MAX_ENTRIES,
        "the table has over %d entries",
        MAX_ENTRIES);
    for (Prefix prefix : List.copyOf(touched)) {
      boolean wasSubnet = subnetPorts.containsKey(prefix);
      resolve(prefix);
      if (wasSubnet || subnetPorts.containsKey(prefix)) {
        // What a subnet means depends on the port of the one around it.
        subnetPorts.keySet().stream().filter(prefix::contains).forEach(touched::add);
      }
    }
    return touched;
  }

  private void readRoute(ByteBuffer message, boolean adds, Set<Prefix> touched) {
    ByteBuffer header = take(message, 12);
    int family = header.get(0);
    Map<Integer, ByteBuffer> attributes = attributes(message);
    ByteBuffer wideTable = attributes.get(RTA_TABLE);
    int table = wideTable == null ? Byte.toUnsignedInt(header.get(4)) : wideTable.getInt();
    if (family != AF_INET && family != AF_INET6) {
      return;
    }
    ByteBuffer destination = attributes.get(RTA_DST);
    Prefix any = family == AF_INET ? Prefix.ANY_V4 : Prefix.ANY_V6;
    Prefix prefix =
        (destination == null ? any : address(destination))
            .withLength(Byte.toUnsignedInt(header.get(1)));
    touched.add(prefix);
    if (header.get(2) != 0) {
      ByteBuffer source = attributes.get(RTA_SRC);
      Prefix from =
          (source == null ? any : address(source)).withLength(Byte.toUnsignedInt(header.get(2)));
      if (adds) {
        sources.put(prefix, from);
      } else {
        sources.remove(prefix, from);
      }
    } else if (table != MAIN_TABLE && adds) {
      otherTables.put(prefix, table);
    } else if (table != MAIN_TABLE) {
      otherTables.remove(prefix, table);
    } else if (adds) {
      String protocol = PROTOCOLS.getOrDefault(Byte.toUnsignedInt(header.get(5)), "other");
      Set<Byte> weights = new HashSet<>();
      List<Hop> hops = hops(header.get(7), attributes, weights);
      if (told.put(prefix, new Told(protocol, hops, weights.size() > 1)) != null
          && repeated.size() < MAX_ENTRIES) {
        repeated.add(prefix);
      }
    } else {
      told.remove(prefix);
    }
  }

  private static List<Hop> hops(int type, Map<Integer, ByteBuffer> attributes, Set<Byte> weights) {
    ByteBuffer id = attributes.get(RTA_NH_ID);
    ByteBuffer paths = attributes.get(RTA_MULTIPATH);
    if (BLACKHOLE_UNREACHABLE_PROHIBIT.contains(type)) {
      return List.of(Direct.of(Kind.DISCARD));
    } else if (type != RTN_UNICAST && type != RTN_LOCAL) {
      return List.of(Direct.of(Kind.UNKNOWN));
    } else if (id != null) {
      return List.of(new Ids(List.of(id.getInt()), false));
    } else if (paths == null) {
      return List.of(inline(attributes));
    }
    List<Hop> hops = new ArrayList<>();
    while (paths.hasRemaining()) {
      ByteBuffer path = take(paths, NetworkBytes.u16(paths) - 2);
      weights.add(take(path, 6).get(1));
      hops.add(inline(attributes(path)));
    }
    return hops;
  }

  private static Hop inline(Map<Integer, ByteBuffer> attributes) {
    ByteBuffer via = attributes.get(RTA_VIA);
    if (via != null) {
      take(via, 2);
    }
    ByteBuffer index = attributes.get(RTA_OIF);
    return direct(
        via != null ? via : attributes.get(RTA_GATEWAY),
        attributes.containsKey(RTA_ENCAP),
        index == null ? null : new Port(index.getInt(), 0));
  }

  private static Hop direct(@Nullable ByteBuffer gateway, boolean wraps, @Nullable Port port) {
    if (wraps || gateway == null) {
      return new Direct(wraps ? Kind.UNKNOWN : Kind.CONNECTED, null, port);
    }
    return new Direct(Kind.FORWARD, address(gateway), port);
  }

  private void readNextHop(ByteBuffer message, boolean adds, Set<Prefix> touched) {
    int family = take(message, 8).get();
    Map<Integer, ByteBuffer> attributes = attributes(message);
    int id = attributes.getOrDefault(NHA_ID, ByteBuffer.allocate(0)).getInt();
    ByteBuffer group = attributes.get(NHA_GROUP);
    if (!adds) {
      // The routes that used it get messages of their own.
      nextHops.remove(id);
      return;
    }
    Hop hop;
    if (group != null) {
      List<Integer> members = new ArrayList<>();
      Set<Integer> weights = new HashSet<>();
      while (group.hasRemaining()) {
        members.add(group.getInt());
        weights.add(group.getInt());
      }
      hop = new Ids(members, weights.size() > 1);
    } else if (attributes.containsKey(NHA_BLACKHOLE)) {
      hop = Direct.of(Kind.DISCARD);
    } else {
      ByteBuffer index = attributes.get(NHA_OIF);
      Port port = new Port(index == null ? 0 : index.getInt(), family);
      hop = direct(attributes.get(NHA_GATEWAY), attributes.containsKey(NHA_ENCAP), port);
    }
    touched.addAll(unknown);
    touched.addAll(using(nextHops.define(id, hop)));
  }

  private List<Prefix> using(Set<Integer> ids) {
    return ids.isEmpty()
        ? List.of()
        : told.entrySet().stream()
            .filter(
                route ->
                    route.getValue().hops().stream()
                        .anyMatch(
                            hop ->
                                hop instanceof Ids(List<Integer> used, _)
                                    && ids.contains(used.getFirst())))
            .map(Map.Entry::getKey)
            .toList();
  }

  private void resolve(Prefix prefix) {
    Told route = told.get(prefix);
    unknown.remove(prefix);
    subnetPorts.removeAll(prefix);
    if (route == null) {
      routes.remove(prefix);
      return;
    }
    Set<Direct> hops = nextHops.flatten(route.hops());
    List<Kind> kinds = hops.stream().map(Direct::kind).distinct().toList();
    Kind kind = kinds.size() == 1 ? kinds.getFirst() : Kind.UNKNOWN;
    String protocol = route.protocol();
    if (kind == Kind.CONNECTED) {
      kind = protocol.equals("kernel") ? kind : Kind.UNKNOWN;
      protocol = kind == Kind.CONNECTED ? "connected" : protocol;
    }
    if (kind == Kind.UNKNOWN) {
      unknown.add(prefix);
    } else if (kind == Kind.CONNECTED) {
      hops.stream()
          .flatMap(hop -> Stream.ofNullable(hop.port()))
          .forEach(port -> subnetPorts.put(prefix, port.index()));
    }
    List<Prefix> gateways =
        kind == Kind.FORWARD ? hops.stream().map(Direct::gateway).distinct().toList() : List.of();
    routes.put(prefix, new FibRoute(protocol, kind, gateways));
  }

  private static Map<Integer, ByteBuffer> attributes(ByteBuffer from) {
    Map<Integer, ByteBuffer> attributes = new HashMap<>();
    while (from.hasRemaining()) {
      int length = NetworkBytes.u16(from);
      // The top two bits of a type are flags.
      attributes.put(from.getShort() & 0x3fff, take(from, length - 4));
      take(from, Math.min(-length & 3, from.remaining()));
    }
    return attributes;
  }

  /** Netlink's numbers are in the router's byte order, and its addresses in the network's. */
  private static ByteBuffer take(ByteBuffer from, int length) {
    return NetworkBytes.take(from, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static Prefix address(ByteBuffer rest) {
    int length = rest.remaining();
    require(length == 4 || length == 16, "an address cannot have %d bytes", length);
    return NetworkBytes.address(rest.slice(), length == 16);
  }
}
