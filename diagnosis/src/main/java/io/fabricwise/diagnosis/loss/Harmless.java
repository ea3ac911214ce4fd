package io.fabricwise.diagnosis.loss;

import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Sites that a replay may end at, and the headers that nobody misses there. */
public record Harmless(Set<Site> sites, HeaderSet headers) {
  /**
   * A port that no host uses is taken to be unused also by one whose packets a fault keeps from the
   * deny.
   */
  static Harmless of(List<Branch> unused, List<Branch> used) {
    return new Harmless(
        unused.stream().map(Branch::site).collect(Collectors.toSet()),
        forAllHosts(unused).minus(forAllHosts(used)).union(Branch.sent(unused)));
  }

  private static HeaderSet forAllHosts(List<Branch> denies) {
    List<HeaderSpace> parts = new ArrayList<>();
    for (Branch deny : denies) {
      Tuple entry = deny.last().matched().getLast().tuple();
      deny.sent().parts().stream()
          .filter(part -> !part.isEveryService())
          .forEach(part -> parts.add(part.between(entry.prefix("src"), entry.prefix("dst"))));
    }
    return HeaderSet.of(parts);
  }
}
