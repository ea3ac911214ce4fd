package io.fabricwise.adapters.kernel;

import static java.util.stream.Collectors.toSet;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.model.Prefix;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds what may take a rack's packets past the main table, so that a fault there spares them. */
final class Diversions {
  private static final Pattern LOOKUP = Pattern.compile(" lookup (?!main\\b|local\\b)(\\S+)");
  private static final Pattern PRIORITY = Pattern.compile("\\d{1,10}");
  private static final Pattern MAIN_FOR_ALL = Pattern.compile("\\d+:\\s+from all lookup main\\s*");
  private static final Pattern SELECTOR = Pattern.compile("\\b(?:from|to) (\\S+)");
  private static final Pattern OWN_PACKETS = Pattern.compile(" (iif lo|oif \\S+) ");
  private static final Pattern IN_A_TABLE = Pattern.compile("(\\S+) .*\\btable (\\S+).*");
  private static final Pattern REDIRECTS =
      Pattern.compile("\\bip6? daddr (?!!=)(\\S+) .*\\b(dnat|fwd|daddr set)\\b");

  private Diversions() {}

  /**
   * The policy rules that may look up a rack's packets in another table that has a way for them.
   */
  static Stream<String> rules(List<String> rules, List<String> routes, Inventory inventory) {
    List<Prefix> racks = inventory.racks().stream().map(Inventory.Rack::prefix).toList();
    Set<String> before = tablesLeadingTo(racks, routes);
    Set<String> behind =
        before.isEmpty() ? before : tablesLeadingTo(unrouted(racks, routes), routes);
    // Rules behind the main table get only what it has no route for.
    long main =
        rules.stream()
            .filter(rule -> MAIN_FOR_ALL.matcher(rule).matches())
            .mapToLong(Diversions::priority)
            .max()
            .orElse(Long.MAX_VALUE);
    return rules.stream()
        .filter(
            rule ->
                LOOKUP
                    .matcher(rule)
                    .results()
                    .anyMatch(
                        it -> (priority(rule) <= main ? before : behind).contains(it.group(1))))
        .filter(rule -> rule.contains("not ") || mayMatchARack(rule, inventory));
  }

  private static Set<String> tablesLeadingTo(List<Prefix> racks, List<String> routes) {
    return routes.stream()
        .map(IN_A_TABLE::matcher)
        .filter(route -> route.matches() && !route.group(2).equals("local"))
        .filter(route -> racks.stream().anyMatch(rack -> leadsTo(rack, route.group(1))))
        .map(route -> route.group(2))
        .collect(toSet());
  }

  /** Those that no route of the main table forwards whole. */
  private static List<Prefix> unrouted(List<Prefix> racks, List<String> routes) {
    Set<Prefix> main =
        routes.stream()
            .filter(route -> !IN_A_TABLE.matcher(route).matches())
            .flatMap(route -> destination(route).stream())
            .collect(toSet());
    return racks.stream()
        .filter(
            rack ->
                IntStream.rangeClosed(0, rack.length())
                    .mapToObj(rack::withLength)
                    .noneMatch(main::contains))
        .toList();
  }

  /** Only IPv6 routes have a preference. */
  private static Optional<Prefix> destination(String route) {
    return route.startsWith("default ")
        ? Optional.of(route.contains(" pref ") ? Prefix.ANY_V6 : Prefix.ANY_V4)
        : Prefix.tryParse(route.split(" ", 2)[0]);
  }

  private static long priority(String rule) {
    Matcher priority = PRIORITY.matcher(rule);
    return priority.lookingAt() ? Long.parseLong(priority.group()) : 0;
  }

  /** The firewall's rules that send packets for a rack somewhere else. */
  static Stream<String> redirections(List<String> rules, Inventory inventory) {
    return rules.stream()
        .filter(
            rule -> {
              Matcher redirects = REDIRECTS.matcher(rule);
              return redirects.find() && mayBeInARack(redirects.group(1), inventory);
            });
  }

  /** A route that discards begins with its type. */
  private static boolean leadsTo(Prefix rack, String dst) {
    return dst.equals("default") || Prefix.tryParse(dst).filter(rack::overlaps).isPresent();
  }

  private static boolean mayMatchARack(String rule, Inventory inventory) {
    return !OWN_PACKETS.matcher(rule).find()
        && SELECTOR.matcher(rule).results().allMatch(it -> mayBeInARack(it.group(1), inventory));
  }

  /** What is no prefix, such as "all" or a set, may be anything. */
  private static boolean mayBeInARack(String addresses, Inventory inventory) {
    return Prefix.tryParse(addresses)
        .map(prefix -> inventory.racks().stream().anyMatch(rack -> rack.prefix().overlaps(prefix)))
        .orElse(true);
  }
}
