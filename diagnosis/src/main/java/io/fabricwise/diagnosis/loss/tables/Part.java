package io.fabricwise.diagnosis.loss.tables;

import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.List;
import java.util.Set;

/** The headers that a spell is about. */
public sealed interface Part {
  Part ALL = new AllBut(HeaderSet.NONE, Set.of());

  /** The loss among these branches that is this part's. */
  List<Branch> of(List<Branch> failing);

  /** Those that were lost already when something else broke. */
  record Only(HeaderSet standing) implements Part {
    @Override
    public List<Branch> of(List<Branch> failing) {
      return failing.stream()
          .filter(branch -> branch.sent().overlaps(standing))
          .map(branch -> branch.narrowedTo(branch.sent().intersection(standing)))
          .toList();
    }
  }

  /**
   * All the others.
   *
   * @param sites where the standing ones were lost. Any other site is charged with all it takes.
   */
  record AllBut(HeaderSet standing, Set<Site> sites) implements Part {
    @Override
    public List<Branch> of(List<Branch> failing) {
      return standing.isEmpty()
          ? failing
          : failing.stream()
              .filter(branch -> !standing.contains(branch.sent()))
              .map(
                  branch ->
                      sites.contains(branch.site())
                          ? branch.narrowedTo(branch.sent().minus(standing))
                          : branch)
              .toList();
    }
  }
}
