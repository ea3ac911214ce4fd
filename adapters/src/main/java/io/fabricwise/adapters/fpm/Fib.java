package io.fabricwise.adapters.fpm;

import static io.fabricwise.adapters.fpm.Netlink.attributes;
import static io.fabricwise.adapters.fpm.Netlink.take;
import static io.fabricwise.adapters.fpm.RouteMessage.MAIN_TABLE;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One router's main table, as its kernel's listings or its FPM frames build it. The numbers are
 * Linux's rtnetlink's.
 */
public final class Fib {
  /** Routes and next hops together: a full Internet table fits. */
  private static final int MAX_ENTRIES = 2_000_000;

  private static final int RTM_NEWROUTE = 24;
  private static final int RTM_DELROUTE = 25;
  private static final int RTM_NEWNEXTHOP = 104;
  private static final int RTM_DELNEXTHOP = 105;
  private static final int NHA_ID = 1;
  private static final int NHA_GROUP = 2;
  private static final int NHA_BLACKHOLE = 4;
  private static final int NHA_OIF = 5;
  private static final int NHA_GATEWAY = 6;
  private static final int NHA_ENCAP = 8;
  private static final List<Hop> BY_LOOPBACK =
      List.of(new Direct(Kind.CONNECTED, null, new Port(1, 0)));
  private static final Map<Integer, String> PROTOCOLS =
      Map.of(2, "kernel", 186, "bgp", 196, "static");

  private record Told(String protocol, List<Hop> hops, boolean uneven) {
    boolean isKernels() {
      return protocol.equals("kernel");
    }
  }

  private final NextHops nextHops = new NextHops();
  private final Map<Prefix, Told> told = new HashMap<>();
  private final Map<Prefix, FibRoute> routes = new HashMap<>();
  private final Set<Prefix> repeated = new HashSet<>();
  private final Set<Prefix> addresses = new HashSet<>();
  private final Set<Prefix> unknown = new HashSet<>();
  private final SetMultimap<Prefix, Integer> subnetPorts = HashMultimap.create();
  private final SetMultimap<Prefix, Integer> otherTables = HashMultimap.create();

  private final SetMultimap<Prefix, Prefix> sources = HashMultimap.create();
  private @Nullable KernelTable kernel;

  /** Null if the routes come by FPM. */
  private @Nullable ListedRoutes listed;

  /** A table that follows the kernel's listings alone, from this one on. */
  public static Fib of(KernelTable listing) {
    Fib fib = new Fib();
    fib.listed = new ListedRoutes();
    fib.apply(listing);
    return fib;
  }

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

  /** Whether it only repeats an address in one of the router's subnets, as FRR 10 does for each. */
  public boolean isOwnAddress(Prefix prefix) {
    FibRoute route = routes.get(prefix);
    return addresses.contains(prefix)
        && route != null
        && (route.kind() == Kind.CONNECTED || citesUnsent(prefix));
  }

  /** Whether the kernel's own routes are checked against its listing. */
  public boolean isListed() {
    return kernel != null || listed != null;
  }

  /**
   * Whether the route cites a next hop that was never sent, as FRR 10.2 to 10.6 do for a subnet
   * that comes up.
   */
  public boolean citesUnsent(Prefix prefix) {
    Told route = told.get(prefix);
    return kernel == null && route != null && route.hops().stream().anyMatch(nextHops::isUnsent);
  }

  /**
   * From now on, a route that zebra got from the kernel is as the latest listing has it. Returns
   * the prefixes that may have changed.
   */
  public Set<Prefix> apply(KernelTable listing) {
    Set<Prefix> touched = new LinkedHashSet<>();
    if (listed != null) {
      listed.advance(listing, gone -> set(gone, false, touched), come -> set(come, true, touched));
      return resolveAll(touched);
    }
    KernelTable before = kernel;
    kernel = listing;
    for (Prefix prefix :
        before != null && before.hasTheNextHopsOf(listing)
            ? Sets.union(before.prefixes(), listing.prefixes())
            : told.keySet()) {
      Told route = told.get(prefix);
      if (route != null && !waysOf(prefix, route, before).equals(waysOf(prefix, route, listing))) {
        touched.add(prefix);
      }
    }
    return resolveAll(touched);
  }

  /** Those of these prefixes whose routes the listing would change, in order. */
  public List<Prefix> changedBy(KernelTable listing, Set<Prefix> among) {
    return listed == null || among.isEmpty()
        ? List.of()
        : listed.changedBy(listing).filter(among::contains).distinct().sorted().toList();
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
          case RTM_NEWROUTE, RTM_DELROUTE ->
              set(RouteMessage.read(message), type == RTM_NEWROUTE, touched);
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
    return resolveAll(touched);
  }

  private Set<Prefix> resolveAll(Set<Prefix> touched) {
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

  private void set(@Nullable RouteMessage route, boolean adds, Set<Prefix> touched) {
    if (route == null) {
      return;
    }
    Prefix prefix = route.prefix();
    touched.add(prefix);
    boolean own = listed != null && route.isOwnAddress();
    boolean main = own || route.table() == MAIN_TABLE;
    if (route.source() != null && adds) {
      sources.put(prefix, route.source());
    } else if (route.source() != null) {
      sources.remove(prefix, route.source());
    } else if (!main && adds) {
      otherTables.put(prefix, route.table());
    } else if (!main) {
      otherTables.remove(prefix, route.table());
    } else if (adds) {
      String protocol = protocolOf(route);
      // The kernel keeps a link's address when the link, and so its subnet, is down.
      boolean ofASubnet =
          own
              ? !route.hops().equals(BY_LOOPBACK)
              : protocol.equals("kernel")
                  && prefix.isAddress()
                  && hasSubnetBy(prefix, route.hops());
      if (ofASubnet) {
        addresses.add(prefix);
      } else {
        addresses.remove(prefix);
      }
      List<Hop> hops = listed == null ? route.hops() : route.inlineHops();
      if (told.put(prefix, new Told(protocol, hops, route.uneven())) != null
          && repeated.size() < MAX_ENTRIES) {
        repeated.add(prefix);
      }
    } else {
      told.remove(prefix);
      addresses.remove(prefix);
    }
  }

  private String protocolOf(RouteMessage route) {
    if (listed != null && route.hasNoCarrier()) {
      return FibRoute.LINKDOWN;
    }
    return listed != null && !route.isDaemons()
        ? "kernel"
        : PROTOCOLS.getOrDefault(route.protocol(), "other");
  }

  private boolean hasSubnetBy(Prefix address, List<Hop> hops) {
    return IntStream.range(1, address.length())
        .mapToObj(length -> told.get(address.withLength(length)))
        .anyMatch(wider -> wider != null && wider.isKernels() && wider.hops().equals(hops));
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
      hop =
          RouteMessage.direct(attributes.get(NHA_GATEWAY), attributes.containsKey(NHA_ENCAP), port);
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
    Set<Direct> hops = route == null ? Set.of() : waysOf(prefix, route, kernel);
    if (route == null || (hops.isEmpty() && kernel != null && route.isKernels())) {
      routes.remove(prefix);
      return;
    }
    List<Kind> kinds = hops.stream().map(Direct::kind).distinct().toList();
    Kind kind = kinds.size() == 1 ? kinds.getFirst() : Kind.UNKNOWN;
    String protocol = route.protocol();
    if (kind == Kind.CONNECTED) {
      kind = protocol.equals("kernel") ? kind : Kind.UNKNOWN;
      protocol = kind == Kind.CONNECTED ? "connected" : protocol;
    }
    if (kind == Kind.UNKNOWN) {
      unknown.add(prefix);
      if (route.isKernels() && citesUnsent(prefix) && route.hops().getFirst() instanceof Ids id) {
        // If it is a subnet, all of its interface's have that same number.
        subnetPorts.put(prefix, -id.ids().getFirst());
      }
    } else if (kind == Kind.CONNECTED) {
      hops.stream()
          .flatMap(hop -> Stream.ofNullable(hop.port()))
          .forEach(port -> subnetPorts.put(prefix, port.index()));
    }
    List<Prefix> gateways =
        kind == Kind.FORWARD ? hops.stream().map(Direct::gateway).distinct().toList() : List.of();
    routes.put(prefix, new FibRoute(protocol, kind, gateways));
  }

  /** None for a route of the kernel's that it no longer lists. */
  private Set<Direct> waysOf(Prefix prefix, Told route, @Nullable KernelTable listing) {
    if (listing != null && route.isKernels()) {
      return nextHops.flatten(listing.hops(prefix));
    }
    Set<Direct> hops = nextHops.flatten(route.hops());
    if (listing == null) {
      return hops;
    } else if (hops.isEmpty()) {
      // FPM left it in doubt what the group holds.
      return nextHops.flatten(
          route.hops().stream().flatMap(group -> listing.members(group).stream()).toList());
    }
    // The kernel takes a link without carrier out of every group. If none is left, a removal comes.
    Set<Direct> live =
        Sets.filter(
            hops, hop -> hop.port() == null || listing.portsInUse().contains(hop.port().index()));
    return live.isEmpty() ? hops : live;
  }
}
