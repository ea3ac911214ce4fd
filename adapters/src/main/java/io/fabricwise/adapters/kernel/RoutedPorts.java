package io.fabricwise.adapters.kernel;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.toSet;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.model.Prefix;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the routes that look for a rack's hosts on a port that none of its probes is behind. A
 * bridge learns where its hosts are, but nothing shows that a routed port is the right one.
 */
final class RoutedPorts {
  private static final Pattern DEVICE = Pattern.compile(" dev (\\S+)");

  record Route(Prefix prefix, String line) {
    Stream<String> ports() {
      return DEVICE.matcher(line).results().map(port -> port.group(1));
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
      Prefix rack, Collection<Route> routes, List<Prefix> probes) {
    Set<String> probed =
        probes.stream()
            .filter(rack::contains)
            .flatMap(probe -> narrowestAround(probe, routes))
            .flatMap(Route::ports)
            .collect(toSet());
    if (probed.isEmpty()) {
      return Stream.of(); // No probe arrives, so none speaks for anything.
    }
    return Stream.concat(
            narrowestAround(rack, routes).map(route -> new Route(rack, route.line())),
            routes.stream().filter(route -> rack.contains(route.prefix())))
        .filter(route -> !route.line().contains(" via "))
        .filter(route -> !route.ports().allMatch(probed::contains));
  }

  private static Stream<Route> narrowestAround(Prefix hosts, Collection<Route> routes) {
    return routes.stream()
        .filter(route -> route.prefix().contains(hosts))
        .max(comparingInt(route -> route.prefix().length()))
        .stream();
  }

  /** Of several for one prefix, the kernel lists first the one that it uses. */
  private static Collection<Route> preferred(List<String> lines, Prefix rack) {
    Map<Prefix, Route> routes = new LinkedHashMap<>();
    for (String line : lines) {
      KernelListing.destination(line)
          .filter(prefix -> prefix.overlaps(rack) && !line.contains(" table "))
          .ifPresent(prefix -> routes.putIfAbsent(prefix, new Route(prefix, line)));
    }
    return routes.values();
  }
}
