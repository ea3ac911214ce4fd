package io.fabricwise.diagnosis.loss;

import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What a replay may lose, and still end a loss.
 *
 * @param sites where it may end
 * @param headers those that nobody misses there
 * @param anyFilter whether it may end at any deny too
 * @param idle whether the traffic shows that nobody uses a part of the lost headers
 */
public record Harmless(
    Set<Site> sites, HeaderSet headers, boolean anyFilter, Predicate<HeaderSet> idle) {
  /** For one leak by itself. A deny that an undo uncovers is another loss. */
  static Harmless beside(Set<Site> others) {
    return new Harmless(others, HeaderSet.NONE, true, _ -> false);
  }

  /**
   * A port that no host uses is taken to be unused also by one whose packets a fault keeps from the
   * deny.
   */
  static Harmless of(List<Branch> unused, List<Branch> used, Predicate<HeaderSet> idle) {
    return new Harmless(
        unused.stream().map(Branch::site).collect(Collectors.toSet()),
        forAllHosts(unused).minus(forAllHosts(used)).union(Branch.sent(unused)),
        false,
        idle);
  }

  private static HeaderSet forAllHosts(List<Branch> denies) {
    List<HeaderSpace> parts = new ArrayList<>();
    for (Branch deny : denies.stream().filter(Branch::isFiltered).toList()) {
      Tuple entry = deny.last().matched().getLast().tuple();
      deny.sent().parts().stream()
          .filter(part -> !part.isEveryService())
          .forEach(part -> parts.add(part.between(entry.prefix("src"), entry.prefix("dst"))));
    }
    return HeaderSet.of(parts);
  }
}
