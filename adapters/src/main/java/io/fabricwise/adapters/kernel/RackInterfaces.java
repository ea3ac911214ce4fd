package io.fabricwise.adapters.kernel;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Settings of an interface into a rack that stop other hosts and spare a probe's, which already
 * knows its gateway or is behind another interface.
 */
final class RackInterfaces {
  private static final Pattern NO_ARP =
      Pattern.compile("^\\d+: ([^\\s:@]+)\\S* <\\S*\\bNOARP\\b.* link/ether ");
  private static final Pattern IGNORES_ARP = Pattern.compile("/([^/]+)/arp_ignore:8$");
  private static final Pattern NO_FORWARDING = Pattern.compile("^inet (\\S+) forwarding off");

  private RackInterfaces() {}

  /** From the lines of {@code ip -oneline link}. */
  static Stream<String> withoutArp(List<String> links, Set<String> gateways) {
    return among(gateways, links, NO_ARP).map(name -> name + " has ARP turned off");
  }

  /** From the names and values of the kernel's settings. The one for all interfaces overrules. */
  static Stream<String> ignoringArp(List<String> settings, Set<String> gateways) {
    return Stream.concat(
            among(gateways, settings, IGNORES_ARP),
            among(gateways.isEmpty() ? Set.of() : Set.of("all"), settings, IGNORES_ARP))
        .map(name -> "is 8 for %s, so no ARP is answered".formatted(name));
  }

  /** From the lines of {@code ip netconf}. The probes speak for a switch's only one. */
  static Stream<String> notForwarding(List<String> settings, Set<String> gateways) {
    return among(gateways.size() > 1 ? gateways : Set.of(), settings, NO_FORWARDING)
        .map(name -> name + " has forwarding turned off");
  }

  private static Stream<String> among(Set<String> names, List<String> lines, Pattern setting) {
    return lines.stream()
        .flatMap(line -> setting.matcher(line).results())
        .map(found -> found.group(1))
        .filter(names::contains);
  }
}
