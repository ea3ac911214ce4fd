package io.fabricwise.adapters.fpm;

import static io.fabricwise.adapters.fpm.RouteMessage.MAIN_TABLE;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.fabricwise.adapters.fpm.FibRoute.Kind;
import io.fabricwise.model.Prefix;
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

/** One router's main table, as its kernel's listings build it. */
public final class Fib {
  private static final List<NextHop> BY_LOOPBACK = List.of(new NextHop(Kind.CONNECTED, null, 1));
  private static final Map<Integer, String> PROTOCOLS =
      Map.of(2, "kernel", 186, "bgp", 196, "static");

  private record Told(String protocol, List<NextHop> hops, boolean uneven) {
    boolean isKernels() {
      return protocol.equals("kernel");
    }
  }

  private final Map<Prefix, Told> told = new HashMap<>();
  private final Map<Prefix, FibRoute> routes = new HashMap<>();
  private final Set<Prefix> addresses = new HashSet<>();
  private final SetMultimap<Prefix, Integer> subnetPorts = HashMultimap.create();
  private final SetMultimap<Prefix, Integer> otherTables = HashMultimap.create();

  private final SetMultimap<Prefix, Prefix> sources = HashMultimap.create();
  private final ListedRoutes listed = new ListedRoutes();

  private Fib() {}

  /** A table that follows the kernel's listings, from this one on. */
  public static Fib of(KernelTable listing) {
    Fib fib = new Fib();
    fib.apply(listing);
    return fib;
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

  /** Whether the route's next hops have different weights. */
  public boolean isUneven(Prefix prefix) {
    Told route = told.get(prefix);
    return route != null && route.uneven();
  }

  /** Whether it only repeats an address in one of the router's subnets. */
  public boolean isOwnAddress(Prefix prefix) {
    FibRoute route = routes.get(prefix);
    return addresses.contains(prefix) && route != null && route.kind() == Kind.CONNECTED;
  }

  /** Takes the next listing, and returns the prefixes that may have changed. */
  public Set<Prefix> apply(KernelTable listing) {
    Set<Prefix> touched = new LinkedHashSet<>();
    listed.advance(listing, gone -> set(gone, false, touched), come -> set(come, true, touched));
    return resolveAll(touched);
  }

  /** Those of these prefixes whose routes the listing would change, in order. */
  public List<Prefix> changedBy(KernelTable listing, Set<Prefix> among) {
    return among.isEmpty()
        ? List.of()
        : listed.changedBy(listing).filter(among::contains).distinct().sorted().toList();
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

  private void set(RouteMessage route, boolean adds, Set<Prefix> touched) {
    Prefix prefix = route.prefix();
    touched.add(prefix);
    boolean own = route.isOwnAddress();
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
      told.put(prefix, new Told(protocol, route.hops(), route.uneven()));
    } else {
      told.remove(prefix);
      addresses.remove(prefix);
    }
  }

  private static String protocolOf(RouteMessage route) {
    if (route.hasNoCarrier()) {
      return FibRoute.LINKDOWN;
    }
    return !route.isDaemons() ? "kernel" : PROTOCOLS.getOrDefault(route.protocol(), "other");
  }

  private boolean hasSubnetBy(Prefix address, List<NextHop> hops) {
    return IntStream.range(1, address.length())
        .mapToObj(length -> told.get(address.withLength(length)))
        .anyMatch(wider -> wider != null && wider.isKernels() && wider.hops().equals(hops));
  }

  private void resolve(Prefix prefix) {
    Told route = told.get(prefix);
    subnetPorts.removeAll(prefix);
    if (route == null) {
      routes.remove(prefix);
      return;
    }
    List<NextHop> hops = route.hops();
    List<Kind> kinds = hops.stream().map(NextHop::kind).distinct().toList();
    Kind kind = kinds.size() == 1 ? kinds.getFirst() : Kind.UNKNOWN;
    String protocol = route.protocol();
    if (kind == Kind.CONNECTED) {
      kind = protocol.equals("kernel") ? kind : Kind.UNKNOWN;
      protocol = kind == Kind.CONNECTED ? "connected" : protocol;
    }
    if (kind == Kind.CONNECTED) {
      hops.stream()
          .flatMap(hop -> Stream.ofNullable(hop.port()))
          .forEach(port -> subnetPorts.put(prefix, port));
    }
    List<Prefix> gateways =
        kind == Kind.FORWARD ? hops.stream().map(NextHop::gateway).distinct().toList() : List.of();
    routes.put(prefix, new FibRoute(protocol, kind, gateways));
  }
}
