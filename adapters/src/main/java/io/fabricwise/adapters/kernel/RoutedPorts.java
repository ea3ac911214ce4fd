package io.fabricwise.adapters.kernel;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.model.Prefix;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the routes that look for a rack's hosts on a port, and that none of its probes takes. A
 * bridge learns where its hosts are, but only a probe shows that a route has the right port.
 */
final class RoutedPorts {
  private static final Pattern DEVICE = Pattern.compile(" dev (\\S+)");

  record Route(Prefix prefix, String line) {
    List<String> ports() {
      return DEVICE.matcher(line).results().map(port -> port.group(1)).toList();
    }

    boolean isOnLink() {
      return !line.contains(" via ") && !ports().isEmpty();
    }
  }

  private final Map<Prefix, Route> routes = new HashMap<>();

  /** By their lines. One that is wider than its rack has the rack's prefix. */
  private final ListMultimap<String, Route> unprobed = LinkedListMultimap.create();

  /** From the lines of {@code ip -oneline route}. */
  RoutedPorts(List<String> lines, String device, Inventory inventory) {
    List<Prefix> probes =
        inventory.probes().stream().flatMap(probe -> probe.addresses().stream()).toList();
    for (Inventory.Rack rack : inventory.racksOf(device)) {
      Map<Prefix, Route> own = preferred(lines, rack.prefix());
      routes.putAll(own);
      unprobed(rack.prefix(), own, probes).forEach(route -> unprobed.put(route.line(), route));
    }
  }

  List<Route> unprobed() {
    return unprobed.values().stream().distinct().toList();
  }

  /** The route that a host's packets take, if it is one of those. */
  Optional<Route> unprobedTo(Prefix host) {
    return narrowestAround(host, routes)
        .flatMap(route -> unprobed.get(route.line()).stream())
        .filter(route -> route.prefix().contains(host))
        .findFirst();
  }

  /** Where the switch itself looks for a host of its racks, if it does. */
  List<String> portsTo(Prefix host) {
    return narrowestAround(host, routes)
        .filter(Route::isOnLink)
        .flatMap(route -> route.ports().stream())
        .toList();
  }

  private static Stream<Route> unprobed(
      Prefix rack, Map<Prefix, Route> routes, List<Prefix> probes) {
    Set<String> probed =
        probes.stream()
            .filter(rack::contains)
            .flatMap(probe -> narrowestAround(probe, routes))
            .filter(route -> !route.ports().isEmpty())
            .map(route -> widestLike(route, routes).line())
            .collect(toSet());
    if (probed.isEmpty()) {
      return Stream.of(); // No probe arrives, so none speaks for anything.
    }
    return Stream.concat(
            narrowestAround(rack, routes),
            routes.values().stream().filter(route -> rack.contains(route.prefix())))
        .filter(Route::isOnLink)
        .filter(route -> !probed.contains(widestLike(route, routes).line()))
        .map(route -> rack.contains(route.prefix()) ? route : new Route(rack, route.line()));
  }

  /** A route that only repeats the one around it makes no choice of its own. */
  private static Route widestLike(Route route, Map<Prefix, Route> routes) {
    Prefix own = route.prefix();
    return own.length() == 0
        ? route
        : narrowestAround(own.withLength(own.length() - 1), routes)
            .filter(wider -> wider.isOnLink() && wider.ports().equals(route.ports()))
            .map(wider -> widestLike(wider, routes))
            .findAny()
            .orElse(route);
  }

  private static Stream<Route> narrowestAround(Prefix hosts, Map<Prefix, Route> routes) {
    return IntStream.iterate(hosts.length(), length -> length >= 0, length -> length - 1)
        .mapToObj(hosts::withLength)
        .flatMap(prefix -> Stream.ofNullable(routes.get(prefix)))
        .limit(1);
  }

  /** Of several for one prefix, the kernel lists first the one that it uses. */
  private static Map<Prefix, Route> preferred(List<String> lines, Prefix rack) {
    Map<Prefix, Route> routes = new LinkedHashMap<>();
    for (String line : lines) {
      KernelListing.destination(line)
          .filter(prefix -> prefix.overlaps(rack) && !line.contains(" table "))
          .ifPresent(prefix -> routes.putIfAbsent(prefix, new Route(prefix, line)));
    }
    return routes;
  }
}
