package io.fabricwise.adapters.kernel;

import static java.util.stream.Collectors.toSet;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.model.Prefix;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  private RoutedPorts() {}

  /** From the lines of {@code ip -oneline route}. */
  static List<Route> unprobed(List<String> lines, String device, Inventory inventory) {
    List<Prefix> probes =
        inventory.probes().stream().flatMap(probe -> probe.addresses().stream()).toList();
    return inventory.racksOf(device).stream()
        .map(Inventory.Rack::prefix)
        .flatMap(rack -> unprobed(rack, preferred(lines, rack), probes))
        .distinct()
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
