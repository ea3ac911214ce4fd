package io.fabricwise.adapters.openflow;

import io.fabricwise.adapters.Caveats;
import io.fabricwise.adapters.openflow.Effect.Kind;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One switch's flows for IPv6's multicast neighbour solicitations. A host sends those only to find
 * a neighbour that it does not know. The probes' hosts confirm theirs by unicast, for ever, so no
 * time shows that a change to these flows was harmless. Confined to one thread.
 */
final class Solicitations {
  private static final Prefix MULTICAST = Prefix.parse("ff00::/8");
  private static final Prefix SOLICITED_NODE = Prefix.parse("ff02::1:ff00:0/104");
  private static final int ICMPV6 = 58;

  /**
   * @param port empty for any
   */
  private record Way(int table, String port, Kind kind, String target) {
    static Way of(Flow flow) {
      Effect effect = flow.effect();
      return new Way(
          flow.key().table(), flow.key().match().inPort(), effect.kind(), effect.target());
    }

    @Override
    public String toString() {
      return "in table " + table + (port.isEmpty() ? "" : " from port " + port);
    }
  }

  private final Set<Way> everPassed = new LinkedHashSet<>();

  /**
   * An entry for each way that has gone or been hidden, and for each drop that is more than a
   * default below the flows that pass.
   */
  List<Tuple> doubts(Collection<Flow> discoveryFlows) {
    List<Flow> all = discoveryFlows.stream().filter(Solicitations::takesThem).toList();
    List<Flow> passing = all.stream().filter(flow -> flow.effect().kind() != Kind.DROP).toList();
    List<Flow> open =
        passing.stream()
            .filter(flow -> passing.stream().noneMatch(upper -> hides(upper, flow)))
            .toList();
    List<Way> ways = open.stream().map(Way::of).toList();
    everPassed.addAll(ways);
    return Stream.concat(
            everPassed.stream()
                .filter(way -> !ways.contains(way))
                .map(way -> "IPv6 neighbour solicitations " + way + " no longer go as they did"),
            all.stream()
                .filter(flow -> flow.effect().kind() == Kind.DROP)
                .filter(
                    drop ->
                        passing.stream().noneMatch(flow -> isAbove(flow, drop))
                            || open.stream().anyMatch(flow -> hides(drop, flow)))
                .map(drop -> drop.key() + " drops IPv6 neighbour solicitations"))
        .distinct()
        .map(text -> entry(text, true))
        .toList();
  }

  /**
   * An entry for each port of an IPv6 rack that has a way for ARP and none for solicitations. Its
   * hosts look their neighbours up, so that way has gone, though perhaps before the first listing.
   */
  static Stream<Tuple> lackingBesideArp(Collection<Flow> discoveryFlows, Wiring wiring) {
    return wiring.peers().stream()
        .filter(peer -> peer.racks().stream().anyMatch(Prefix::v6))
        .flatMap(peer -> wiring.portTo(peer).stream())
        .map(Port::number)
        .filter(port -> passes(discoveryFlows, port, match -> match.ethType() == Match.ARP))
        .filter(port -> !passes(discoveryFlows, port, Solicitations::mayTakeThem))
        .map(port -> "no flow passes IPv6 neighbour solicitations from port " + port)
        .map(text -> entry(text, false));
  }

  private static boolean passes(Collection<Flow> flows, String port, Predicate<Match> takes) {
    return flows.stream()
        .filter(flow -> flow.effect().kind() != Kind.DROP)
        .map(flow -> flow.key().match())
        .filter(match -> match.inPort().isEmpty() || match.inPort().equals(port))
        .anyMatch(takes);
  }

  private static boolean mayTakeThem(Match match) {
    Prefix dst = match.dst();
    return match.ethType() != Match.ARP && (dst == null || dst.overlaps(SOLICITED_NODE));
  }

  private static boolean takesThem(Flow flow) {
    Prefix dst = flow.key().match().dst();
    return dst != null && MULTICAST.contains(dst) && dst.overlaps(SOLICITED_NODE);
  }

  private static boolean isAbove(Flow flow, Flow other) {
    String port = flow.key().match().inPort();
    String otherPort = other.key().match().inPort();
    return flow.key().table() == other.key().table()
        && flow.key().priority() > other.key().priority()
        && (port.isEmpty() || otherPort.isEmpty() || port.equals(otherPort));
  }

  /** Whether it leaves the other flow no solicitation. */
  private static boolean hides(Flow upper, Flow lower) {
    Match wide = upper.key().match();
    Match narrow = lower.key().match();
    return isAbove(upper, lower)
        && (wide.inPort().isEmpty() || wide.inPort().equals(narrow.inPort()))
        && (covers(wide.dst(), SOLICITED_NODE) || covers(wide.dst(), narrow.dst()))
        && covers(wide.src(), narrow.src())
        && (wide.protocol() == Match.ANY || wide.protocol() == ICMPV6)
        && narrow.rest().containsAll(wide.rest());
  }

  private static boolean covers(@Nullable Prefix wide, @Nullable Prefix narrow) {
    return wide == null || (narrow != null && wide.contains(narrow));
  }

  private static Tuple entry(String text, boolean onEveryPath) {
    Tuple entry = Caveats.selective(text, text, Map.of("prefix", MULTICAST.withLength(0)));
    return Tuple.of(
        entry.relation(),
        Map.of("name", text, Relations.DISCOVERY, onEveryPath),
        entry.valueFields());
  }
}
