package io.fabricwise.adapters.kernel;

import io.fabricwise.adapters.Caveats;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Tuple;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * Remembers the hosts that answered behind a route which no probe takes. Once that is deleted they
 * fall to a wider one, and the listing is a healthy rack's. A route behind which nobody answered is
 * not remembered, so that deleting a wrong one is a repair. A port that is removed takes its hosts
 * with it, as a guest's does.
 */
final class FormerRoutes {
  private static final int REMEMBERED = 10_000;

  /**
   * A host whose Ethernet address is known on a port.
   *
   * @param reachable whether it has answered there in about the last half minute
   */
  record Host(Prefix address, String port, boolean reachable) {}

  private record Place(Prefix route, String port) {}

  private final SequencedMap<Prefix, Place> seen = new LinkedHashMap<>();

  /** Notes where hosts are now, and returns a selective entry for each route that has left some. */
  List<Tuple> left(List<Host> hosts, RoutedPorts routes, Predicate<String> isRemoved) {
    for (Host host : hosts) {
      Place was = seen.get(host.address());
      // What is only remembered of another port may be older than the host's move.
      boolean counts = was == null || host.reachable() || was.port().equals(host.port());
      if (counts && routes.portsTo(host.address()).contains(host.port())) {
        seen.remove(host.address());
        routes
            .unprobedTo(host.address())
            .ifPresent(route -> seen.put(host.address(), new Place(route.prefix(), host.port())));
      }
    }
    seen.values().removeIf(place -> isRemoved.test(place.port()));
    while (seen.size() > REMEMBERED) {
      seen.pollFirstEntry();
    }
    return seen.entrySet().stream()
        .filter(host -> leadElsewhere(routes.portsTo(host.getKey()), host.getValue()))
        .map(Map.Entry::getValue)
        .distinct()
        .map(FormerRoutes::entry)
        .toList();
  }

  /** Without a port, the switch's recorded table tells what becomes of the packets. */
  private static boolean leadElsewhere(List<String> ports, Place was) {
    return !ports.isEmpty() && !ports.contains(was.port());
  }

  private static Tuple entry(Place was) {
    String text =
        "a host in %s last answered on dev %s, where its route no longer leads"
            .formatted(was.route(), was.port());
    return Caveats.selective(text, text, Map.of("prefix", was.route()));
  }
}
