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
import java.util.stream.Stream;

/**
 * One switch's flows for IPv6's multicast neighbour solicitations. A host sends those only to find
 * a neighbour that it does not know. The probes' hosts confirm theirs by unicast, for ever, so no
 * time shows that a change to these flows was harmless. Confined to one thread.
 */
final class Solicitations {
  private static final Prefix MULTICAST = Prefix.parse("ff00::/8");
  private static final Prefix SOLICITED_NODE = Prefix.parse("ff02::1:ff00:0/104");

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
   * An entry for each way that has gone, and for each drop that is not below a flow that passes.
   */
  List<Tuple> doubts(Collection<Flow> discoveryFlows) {
    List<Flow> all = discoveryFlows.stream().filter(Solicitations::takesThem).toList();
    List<Flow> passing = all.stream().filter(flow -> flow.effect().kind() != Kind.DROP).toList();
    List<Way> ways = passing.stream().map(Way::of).toList();
    everPassed.addAll(ways);
    return Stream.concat(
            everPassed.stream()
                .filter(way -> !ways.contains(way))
                .map(way -> "IPv6 neighbour solicitations " + way + " no longer go as they did"),
            all.stream()
                .filter(flow -> flow.effect().kind() == Kind.DROP)
                .filter(drop -> passing.stream().noneMatch(flow -> isAbove(flow, drop)))
                .map(drop -> drop.key() + " drops IPv6 neighbour solicitations"))
        .distinct()
        .map(Solicitations::entry)
        .toList();
  }

  private static boolean takesThem(Flow flow) {
    Prefix dst = flow.key().match().dst();
    return dst != null && MULTICAST.contains(dst) && dst.overlaps(SOLICITED_NODE);
  }

  private static boolean isAbove(Flow flow, Flow other) {
    return flow.key().table() == other.key().table()
        && flow.key().priority() > other.key().priority();
  }

  private static Tuple entry(String text) {
    Tuple entry = Caveats.selective(text, text, Map.of("prefix", MULTICAST.withLength(0)));
    return Tuple.of(
        entry.relation(), Map.of("name", text, Relations.DISCOVERY, true), entry.valueFields());
  }
}
