package io.fabricwise.adapters.kernel;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A probe passes one port of a bridge, and speaks only for those that forward as it does. */
final class BridgePorts {
  private static final Pattern PORT =
      Pattern.compile("\\d+: ([^\\s:@]+).* (mtu \\d+) master (\\S+) state (\\S+)[^\\\\]*(.*)");
  private static final Pattern CABLED = Pattern.compile("^\\d+: ([^\\s:@]+)\\S* <\\S*LOWER_UP");
  static final Pattern INTERFACE = Pattern.compile("^\\d+: ([^\\s:@]+)(?:@([^\\s:]+))?: ");
  private static final Pattern SETTING = Pattern.compile("\\w+ (on|off)\\b");

  private record Port(
      String index, String name, String bridge, String state, Set<String> settings) {}

  private BridgePorts() {}

  /**
   * @param links the lines of {@code bridge -details -oneline link show}
   * @param vlans the lines of {@code bridge vlan show}
   */
  static Stream<String> odd(List<String> links, List<String> vlans) {
    Map<String, String> vlansByPort = vlansByPort(vlans);
    return links.stream()
        .flatMap(line -> PORT.matcher(line).results())
        .map(match -> port(match, vlansByPort))
        .collect(groupingBy(Port::bridge, TreeMap::new, toList()))
        .values()
        .stream()
        .filter(ports -> ports.size() > 1 || ports.getFirst().state().equals("forwarding"))
        .flatMap(BridgePorts::oddAmong);
  }

  /**
   * Those that may be a server's, and are not on the bridge that has its rack's gateway.
   *
   * @param interfaces the lines of {@code ip -oneline link}
   * @param gateways the interfaces that have a route into one of the switch's racks
   * @param named the ports that the inventory gives those racks
   */
  static Stream<String> stray(
      List<String> links,
      List<String> interfaces,
      Set<String> gateways,
      Set<String> routed,
      List<String> named,
      FormerPorts former) {
    Map<String, String> parents = new HashMap<>();
    interfaces.stream()
        .flatMap(line -> INTERFACE.matcher(line).results())
        .forEach(link -> parents.put(link.group(1), link.group(2)));
    // A gateway may be a VLAN of the bridge. The two ends of a veth pair are each other's parent.
    Set<String> belowGateways = new HashSet<>();
    for (String name : gateways) {
      while (name != null && belowGateways.add(name)) {
        name = parents.get(name);
      }
    }
    List<Port> ports =
        links.stream()
            .flatMap(line -> PORT.matcher(line).results())
            .map(match -> port(match, Map.of()))
            .toList();
    List<Port> ofRacks = ports.stream().filter(it -> belowGateways.contains(it.bridge())).toList();
    List<String> bridges = ofRacks.stream().map(Port::bridge).distinct().toList();
    return Streams.concat(
        former
            .gone(ofRacks.stream().collect(toMap(Port::name, Port::index, (one, _) -> one)))
            .stream()
            .map(name -> name + " has gone from a rack's bridge"),
        ports.stream().flatMap(port -> misplaced(port, bridges)),
        bridges.isEmpty()
            ? Stream.of()
            : Stream.concat(unattached(interfaces, routed), missing(named, interfaces)));
  }

  /** Any other port that is down and on no bridge looks like a spare one. */
  private static Stream<String> missing(List<String> named, List<String> interfaces) {
    List<String> cabled = cabled(interfaces.stream()).toList();
    return named.stream()
        .filter(port -> !cabled.contains(port))
        .map(port -> port + ", which the inventory gives a rack, is missing or down");
  }

  private static Stream<String> cabled(Stream<String> interfaces) {
    return interfaces.flatMap(line -> CABLED.matcher(line).results()).map(link -> link.group(1));
  }

  private static Stream<String> misplaced(Port port, List<String> racksBridges) {
    return racksBridges.stream()
        .filter(bridge -> !bridge.equals(port.bridge()))
        .limit(1)
        .map(
            bridge ->
                "%s is on %s, and not on %s, which has a rack"
                    .formatted(port.name(), port.bridge(), bridge));
  }

  private static Stream<String> unattached(List<String> interfaces, Set<String> routed) {
    return cabled(
            interfaces.stream()
                .filter(line -> !line.contains(" master ") && !line.contains("LOOPBACK")))
        .filter(name -> !routed.contains(name))
        .filter(name -> interfaces.stream().noneMatch(child -> child.contains("@" + name + ":")))
        .map(name -> name + " has a cable, but is on no bridge and has no route");
  }

  private static Stream<String> oddAmong(List<Port> ports) {
    Set<String> commonest =
        Multisets.copyHighestCountFirst(
                ImmutableMultiset.copyOf(ports.stream().map(Port::settings).iterator()))
            .iterator()
            .next();
    // The probes' hosts keep their own addresses known, so they need no flooding.
    Stream<String> unflooded =
        Stream.of("flood off", "bcast_flood off")
            .filter(commonest::contains)
            .map(setting -> "most of %s have %s".formatted(ports.getFirst().bridge(), setting));
    Stream<String> odd =
        ports.stream()
            .filter(
                port -> !port.state().equals("forwarding") || !port.settings().equals(commonest))
            .map(
                port ->
                    "%s of %s %s"
                        .formatted(
                            port.name(),
                            port.bridge(),
                            port.state().equals("forwarding")
                                ? "differs from the others: "
                                    + String.join(", ", Sets.difference(port.settings(), commonest))
                                : "is " + port.state()));
    return Stream.concat(odd, unflooded);
  }

  private static Port port(MatchResult match, Map<String, String> vlansByPort) {
    Set<String> settings = new LinkedHashSet<>();
    settings.add(match.group(2));
    SETTING.matcher(match.group(5)).results().forEach(setting -> settings.add(setting.group()));
    settings.add("vlans " + vlansByPort.getOrDefault(match.group(1), "none"));
    return new Port(
        match.group().split(":", 2)[0], match.group(1), match.group(3), match.group(4), settings);
  }

  /** A port's further VLANs are on indented lines. */
  private static Map<String, String> vlansByPort(List<String> listing) {
    Map<String, String> vlans = new HashMap<>();
    String port = "";
    for (String line : listing) {
      List<String> words = Splitter.onPattern("\\s+").limit(2).splitToList(line.stripTrailing());
      port = words.getFirst().isEmpty() ? port : words.getFirst();
      if (words.size() > 1) {
        vlans.merge(port, words.getLast(), (earlier, more) -> earlier + " " + more);
      }
    }
    return vlans;
  }
}
