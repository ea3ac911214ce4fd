package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.SwitchRelations;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Relations;
import io.fabricwise.rules.forwarding.Decision;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Tells a removal that exposed a fault from a repair. Bringing back an old drain would also end a
 * loss at that switch, but only by steering the packets away from it.
 */
final class Steering {
  private Steering() {}

  /** Whether, in a later trace, a branch's packets no longer go where they were lost. */
  static boolean avoids(Trace trace, Branch branch) {
    return SwitchRelations.canBeMasked(branch.outcome())
        ? !reaches(trace, branch) || takesOtherRoute(trace, branch)
        : trace.failing().stream().noneMatch(other -> other.site().equals(branch.site()));
  }

  /** Whether a switch that refused a route is no longer asked to install it. */
  private static boolean takesOtherRoute(Trace trace, Branch branch) {
    List<String> refused = ways(Stream.of(branch.last()), Relations.REJECTED);
    Stream<Decision> there =
        trace.ways().values().stream()
            .flatMap(List::stream)
            .filter(hop -> hop.device().equals(branch.last().device()));
    return !refused.isEmpty() && Collections.disjoint(refused, ways(there, Relations.ROUTE));
  }

  private static List<String> ways(Stream<Decision> hops, String relation) {
    return hops.flatMap(hop -> hop.entries().stream())
        .map(entry -> entry.tuple())
        .filter(tuple -> tuple.relation().equals(relation))
        .map(tuple -> Objects.toString(tuple.find("via"), ""))
        .filter(via -> !via.isEmpty())
        .toList();
  }

  static boolean reaches(Trace trace, Branch branch) {
    return trace.ways().keySet().stream()
        .anyMatch(
            arrival ->
                arrival.device().equals(branch.last().device())
                    && arrival.headers().overlaps(branch.last().part()));
  }
}
