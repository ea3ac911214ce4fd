package io.fabricwise.diagnosis.loss;

import io.fabricwise.diagnosis.loss.counts.PairCounts;
import io.fabricwise.diagnosis.loss.counts.SharedDrops;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.Part;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of a spell that fell to a deny when permits went from above it. Lifting the deny ends
 * that part with the rest, so a search for the whole spell's causes has no need of their removal.
 *
 * @param began when the first of them went
 */
record LostPermits(Spell spell, long began) {
  /** Some headers that fell to the denies at these sites. */
  private record Fall(long time, HeaderSet headers, Set<Site> sites) {}

  /**
   * Empty unless it is a part, and not the whole.
   *
   * @param began the spell's beginning, if that is known
   */
  static Optional<LostPermits> in(
      Spell spell, long moment, @Nullable Long began, PairCounts counts) {
    List<Leak> open = spell.at(moment);
    List<Fall> falls = new ArrayList<>();
    for (PathHistory path : open.stream().map(Leak::path).distinct().toList()) {
      List<Leak> own = open.stream().filter(leak -> leak.path().equals(path)).toList();
      List<Branch> denied = denies(new Spell(own, spell.part()).failingAt(moment));
      falls.addAll(
          falls(
              path,
              denied,
              moment,
              Math.max(path.flow().from() + 1, began == null ? 0 : began),
              counts));
    }
    HeaderSet lost = falls.stream().map(Fall::headers).reduce(HeaderSet.NONE, HeaderSet::union);
    Part part = new Part.Only(lost);
    List<Leak> leaks =
        open.stream()
            .filter(leak -> falls.stream().anyMatch(fall -> fall.sites().contains(leak.site())))
            .filter(leak -> !new Spell(List.of(leak), part).failingAt(moment).isEmpty())
            .toList();
    if (leaks.isEmpty()
        || (leaks.equals(open) && lost.contains(Branch.sent(spell.failingAt(moment))))) {
      return Optional.empty();
    }
    long first = falls.stream().mapToLong(Fall::time).min().orElseThrow();
    return Optional.of(new LostPermits(new Spell(leaks, part), first));
  }

  /**
   * Walks back to where the denied headers last arrived. With counts, the drops must have risen.
   */
  private static List<Fall> falls(
      PathHistory path, List<Branch> denied, long moment, long earliest, PairCounts counts) {
    boolean byCounts = counts.areKept() && !counts.areProbes();
    List<Fall> falls = new ArrayList<>();
    HeaderSet left = Branch.sent(denied);
    PathHistory.Phase after = path.at(moment);
    while (after.from() >= earliest && !(left.isEmpty() && (byCounts || falls.isEmpty()))) {
      PathHistory.Phase before = path.backAt(after.from() - 1).orElse(null);
      if (before == null || before.dark()) {
        break;
      }
      HeaderSet shut = left.intersection(before.passing());
      left = left.minus(shut);
      if (!byCounts) {
        // A port that was open only for a while may have been a typo's.
        HeaderSet earlier = Branch.sent(denies(before.failing())).minus(before.passing());
        falls.replaceAll(
            fall -> new Fall(fall.time(), fall.headers().minus(earlier), fall.sites()));
        falls.removeIf(fall -> fall.headers().isEmpty());
      }
      Set<Site> sites =
          new Part.Only(shut)
              .of(denies(after.failing())).stream().map(Branch::site).collect(Collectors.toSet());
      if (after.changes().stream().anyMatch(change -> removesAFilter(change, sites))
          && (!byCounts || SharedDrops.roseClearlyAt(sites, counts, after.from()))) {
        falls.add(new Fall(after.from(), shut, sites));
      }
      after = before;
    }
    return falls;
  }

  private static List<Branch> denies(List<Branch> failing) {
    return failing.stream().filter(branch -> branch.outcome() == Outcome.ACL_DENY).toList();
  }

  private static boolean removesAFilter(StateRecord change, Set<Site> sites) {
    String relation = change.tuple().relation();
    return !change.op().adds()
        && sites.stream().anyMatch(site -> site.device().equals(change.device()))
        && (relation.equals(Relations.ACL) || relation.equals(Relations.FLOW));
  }
}
