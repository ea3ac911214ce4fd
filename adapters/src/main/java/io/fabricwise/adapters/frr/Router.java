package io.fabricwise.adapters.frr;

import com.google.common.collect.Range;
import io.fabricwise.adapters.bmp.AdjRibIn;
import io.fabricwise.adapters.fpm.Fib;
import io.fabricwise.adapters.fpm.FibRoute;
import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What one router has reported. A feed is null until its first table has arrived. */
final class Router {
  private static final List<Prefix> LINK_LOCAL =
      List.of(Prefix.parse("fe80::/10"), Prefix.parse("169.254.0.0/16"));

  /** Those that pbrd uses unless it is told otherwise. */
  private static final Range<Integer> POLICY_TABLES = Range.closed(10_000, 11_000);

  final String name;

  /** The routers that it has cables to. */
  final List<Router> neighbours = new ArrayList<>();

  /** Its own addresses, from its configuration and its end of each BGP session. */
  final Set<Prefix> addresses = new HashSet<>();

  @Nullable Fib fib;
  @Nullable AdjRibIn rib;
  @Nullable RecordedTable recorded;

  Router(String name) {
    this.name = name;
  }

  @Nullable FibRoute route(Prefix prefix) {
    return fib == null ? null : fib.route(prefix);
  }

  boolean isConnectedTo(Prefix subnet) {
    FibRoute route = route(subnet);
    return route != null && route.kind() == FibRoute.Kind.CONNECTED;
  }

  /**
   * Whether either feed shows that it has accepted this route. FRR 8.4 can leave an accepted route
   * out of BMP, so one that was received counts where another protocol hides it from the table.
   */
  boolean hasPath(Prefix prefix, String peer) {
    FibRoute route = route(prefix);
    if (route == null || bmpShows(prefix, peer, true)) {
      return bmpShows(prefix, peer, true);
    }
    return route.protocol().equals("bgp")
        ? route.gateways().stream().anyMatch(gateway -> peer.equals(ownerOf(gateway)))
        : bmpShows(prefix, peer, false);
  }

  boolean hasSessionWith(String peer) {
    return rib != null && rib.peers().stream().anyMatch(each -> peer.equals(ownerOf(each)));
  }

  /** How far BMP saw a route come that was not accepted. */
  String progressOf(Prefix prefix, String peer) {
    if (!hasSessionWith(peer)) {
      return "session down";
    }
    return bmpShows(prefix, peer, false) ? "received, not accepted" : "session up";
  }

  private boolean bmpShows(Prefix prefix, String peer, boolean accepted) {
    AdjRibIn heard = rib;
    return heard != null
        && neighbours.stream()
            .filter(neighbour -> neighbour.name.equals(peer))
            .flatMap(neighbour -> neighbour.addresses.stream())
            .anyMatch(address -> heard.holds(address, prefix, accepted));
  }

  /**
   * Whether racks' packets may follow another table than the main one, by rules that neither feed
   * shows. A management VRF's wide routes are no sign of that.
   */
  boolean mayDivert(Prefix prefix, List<Inventory.Rack> racks) {
    Set<Integer> tables = fib == null ? Set.of() : fib.otherTables(prefix);
    return !tables.isEmpty()
        && (tables.stream().anyMatch(POLICY_TABLES)
            || racks.stream().anyMatch(rack -> rack.prefix().contains(prefix)));
  }

  /** The table's entries for a prefix in the standard relations: the members, then the route. */
  List<Tuple> entries(Prefix prefix) {
    FibRoute route = route(prefix);
    if (route == null) {
      return List.of();
    }
    SortedSet<String> next = nextHops(route);
    String action =
        switch (route.kind()) {
          case FORWARD -> next.isEmpty() ? "unmodelled" : "group";
          case CONNECTED -> "local";
          case DISCARD -> "discard";
          case UNKNOWN -> "unmodelled";
        };
    List<Tuple> entries = new ArrayList<>();
    for (String peer : next) {
      entries.add(Tuple.of(Relations.MEMBER, Map.of("group", prefix, "next", peer), Map.of()));
    }
    entries.add(
        Tuple.of(
            Relations.ROUTE,
            Map.of("table", "main", "dst", prefix, "name", "fib"),
            Map.of(
                "action",
                action,
                "via",
                next.isEmpty() ? "" : prefix,
                "protocol",
                route.protocol())));
    return entries;
  }

  /** Empty if some gateway may be a neighbour's, but is not known to be. */
  private SortedSet<String> nextHops(FibRoute route) {
    SortedSet<String> next = new TreeSet<>();
    for (Prefix gateway : route.gateways()) {
      String owner = ownerOf(gateway);
      if (owner == null && !isOutside(gateway)) {
        return new TreeSet<>();
      }
      next.add(owner == null ? gateway.addressText() : owner);
    }
    return next;
  }

  private @Nullable String ownerOf(Prefix address) {
    List<Router> owners =
        neighbours.stream().filter(neighbour -> neighbour.addresses.contains(address)).toList();
    return owners.size() == 1 ? owners.getFirst().name : null;
  }

  /** Whether every neighbour is known, and by other addresses. */
  private boolean isOutside(Prefix gateway) {
    return LINK_LOCAL.stream().noneMatch(range -> range.contains(gateway))
        && neighbours.stream()
            .allMatch(
                neighbour ->
                    !neighbour.addresses.contains(gateway)
                        && neighbour.addresses.stream().anyMatch(own -> own.v6() == gateway.v6()));
  }
}
