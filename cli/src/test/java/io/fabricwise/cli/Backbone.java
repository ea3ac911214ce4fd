package io.fabricwise.cli;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The Stanford backbone, in the files of APKeep (ANTS Lab, Xi'an Jiaotong University), as tuples of
 * the standard forwarding relations. Packets are taken to be TCP.
 */
final class Backbone {
  record Stated(String device, Tuple tuple, Source source) {}

  record Route(String router, Prefix dst, String port, int line) {}

  private record Place(String device, String port) {}

  final List<Stated> tuples = new ArrayList<>();

  /** The connected subnets that overlap no other. A rack's number is its index. */
  final List<Route> racks = new ArrayList<>();

  final Map<String, List<Route>> routes = new TreeMap<>();

  private final Map<Place, List<String>> cables = new HashMap<>();
  private final List<String> updates;

  Backbone(Path folder) throws IOException {
    Set<String> filters = new TreeSet<>();
    Set<List<String>> links = new HashSet<>();
    for (String line : cabling(Files.readAllLines(folder.resolve("topo.txt")))) {
      String[] words = line.split(" ");
      cables.computeIfAbsent(new Place(words[0], words[1]), _ -> new ArrayList<>()).add(words[2]);
      if (links.add(List.of(words[0], words[2]))) {
        describe(words[0], Tuple.of("link", Map.of("peer", name(words[2])), Map.of()));
      }
      if (isFilter(words[0])) {
        filters.add(words[0]);
      }
    }
    // The second half of the file takes everything away again.
    updates =
        Files.readAllLines(folder.resolve("updates")).stream()
            .takeWhile(line -> line.startsWith("+"))
            .toList();
    for (int line = 1; line <= updates.size(); line++) {
      String[] words = updates.get(line - 1).split(" ");
      if (words[1].equals("fwd")) {
        Prefix dst = Prefix.v4(Integer.parseUnsignedInt(words[3]), Integer.parseInt(words[4]));
        routes
            .computeIfAbsent(words[2], _ -> new ArrayList<>())
            .add(new Route(words[2], dst, words[5], line));
      } else {
        for (String filter : filters) {
          if (filter.startsWith(words[2] + "_")) {
            addFilterEntry(filter, words, line);
          }
        }
      }
    }
    filters.forEach(filter -> describe(filter, route("main", Prefix.ANY_V4, "flows", "0")));
    routes.values().forEach(table -> table.forEach(this::addRoute));
    addRacks();
  }

  /** Leaves out the filters of ports that leave the map, since nothing is behind them. */
  private static List<String> cabling(List<String> lines) {
    Set<String> senders = new HashSet<>();
    lines.forEach(line -> senders.add(line.split(" ")[0]));
    List<String> kept =
        lines.stream().filter(line -> senders.contains(line.split(" ")[2])).toList();
    return kept.equals(lines) ? kept : cabling(kept);
  }

  /** A device's name may hold no slash. */
  static String name(String device) {
    return device.replace('/', '-');
  }

  private static boolean isFilter(String device) {
    return !device.endsWith("_rtr");
  }

  static Tuple route(String table, Prefix dst, String action, String via) {
    return Tuple.of(
        "route",
        Map.of("table", table, "dst", dst, "name", table),
        Map.of("action", action, "via", via));
  }

  private void describe(String device, Tuple tuple) {
    tuples.add(new Stated(name(device), tuple, Source.INVENTORY));
  }

  Stated stated(Route route) {
    Optional<String> next = nextHop(route);
    return new Stated(
        route.router(),
        route("main", route.dst(), next.isPresent() ? "next" : "local", name(next.orElse(""))),
        source(route.line()));
  }

  private Source source(int line) {
    return new Source.Line("updates", line, "", "", updates.get(line - 1));
  }

  private void addRoute(Route route) {
    tuples.add(stated(route));
    // A default route off the map leads to the Internet, which is not where a rack's packets
    // belong.
    if (neighbours(route).isEmpty() && route.dst().length() > 0) {
      describe(route.router(), Tuple.of("attached", Map.of("prefix", route.dst()), Map.of()));
    }
  }

  private void addRacks() {
    for (List<Route> table : routes.values()) {
      for (Route route : table) {
        if (route.port().startsWith("vlan")
            && route.dst().length() <= 28
            && racks.stream().noneMatch(rack -> rack.dst().overlaps(route.dst()))) {
          describe(
              "inventory",
              Tuple.of(
                  "rack",
                  Map.of("rack", racks.size(), "prefix", route.dst()),
                  Map.of("switch", route.router())));
          racks.add(route);
        }
      }
    }
  }

  private List<String> neighbours(Route route) {
    return cables.getOrDefault(new Place(route.router(), route.port()), List.of());
  }

  /**
   * The data gives a port, which several routers may share. The one nearest the address is meant.
   */
  private Optional<String> nextHop(Route route) {
    return neighbours(route).stream()
        .min(Comparator.comparingInt(next -> distance(route.router(), next, route.dst())));
  }

  private int distance(String from, String start, Prefix dst) {
    Map<String, Integer> reached = new HashMap<>(Map.of(from, 0, start, 0));
    for (Deque<String> queue = new ArrayDeque<>(List.of(start)); !queue.isEmpty(); ) {
      String device = queue.remove();
      Route route = isFilter(device) ? null : match(device, dst);
      if (route != null && neighbours(route).isEmpty() && route.dst().length() > 0) {
        return reached.get(device);
      }
      for (String next : route == null ? List.of(behind(device)) : neighbours(route)) {
        if (reached.putIfAbsent(next, reached.get(device) + (route == null ? 0 : 1)) == null) {
          queue.add(next);
        }
      }
    }
    return Integer.MAX_VALUE;
  }

  private String behind(String filter) {
    return cables.get(new Place(filter, "permit")).getFirst();
  }

  private Route match(String router, Prefix dst) {
    return routes.get(router).stream()
        .filter(route -> route.dst().contains(dst.host(0)))
        .max(Comparator.comparingInt(route -> route.dst().length()))
        .orElseThrow();
  }

  /** The routers that one rack's first address takes towards another, while it moves on. */
  List<String> routersBetween(int src, int dst) {
    List<String> routers = new ArrayList<>();
    Optional<String> device = Optional.of(racks.get(src).router());
    while (device.isPresent() && !routers.contains(device.get())) {
      if (isFilter(device.get())) {
        device = device.map(this::behind);
      } else {
        routers.add(device.get());
        device = nextHop(match(device.get(), racks.get(dst).dst()));
      }
    }
    return routers;
  }

  /**
   * The words are: + acl ELEMENT access-list NAME ACTION, a protocol range, source, destination.
   */
  private void addFilterEntry(String filter, String[] words, int line) {
    if (Integer.parseInt(words[6]) > 6 || Integer.parseInt(words[7]) < 6) {
      return;
    }
    List<Integer> ports = ports(words[14], words[15]);
    boolean known = !ports.isEmpty();
    String action = !known ? "unmodelled" : words[5].equals("permit") ? "next" : "deny";
    String via = action.equals("next") ? name(behind(filter)) : "";
    for (Prefix src : prefixes(words[8], words[9])) {
      for (Prefix dst : prefixes(words[12], words[13])) {
        for (int port : known ? ports : List.of(0)) {
          Map<String, ?> key =
              Map.of(
                  "table",
                  0,
                  "priority",
                  Integer.parseInt(words[16]),
                  "from",
                  "*",
                  "src",
                  src,
                  "dst",
                  dst,
                  "port",
                  port,
                  "name",
                  words[4]);
          tuples.add(
              new Stated(
                  name(filter),
                  Tuple.of("flow", key, Map.of("action", action, "via", via, "to", Prefix.ANY_V4)),
                  source(line)));
        }
      }
    }
  }

  /** Empty for a range with no upper end. */
  private static List<Integer> ports(String from, String to) {
    return from.equals("null")
        ? List.of(0)
        : to.equals("null")
            ? List.of()
            : IntStream.rangeClosed(Integer.parseInt(from), Integer.parseInt(to)).boxed().toList();
  }

  private static List<Prefix> prefixes(String address, String wildcard) {
    if (address.equals("any")) {
      return List.of(Prefix.ANY_V4);
    }
    int base = Prefix.parse(address).v4Address();
    int free = wildcard.equals("null") ? 0 : Prefix.parse(wildcard).v4Address();
    int trailing = Integer.numberOfTrailingZeros(~free);
    int scattered = free >>> trailing << trailing;
    List<Prefix> prefixes = new ArrayList<>();
    int bits = 0;
    do {
      prefixes.add(Prefix.v4((base & ~free) | bits, 32 - trailing));
      bits = (bits - scattered) & scattered;
    } while (bits != 0);
    return prefixes;
  }
}
