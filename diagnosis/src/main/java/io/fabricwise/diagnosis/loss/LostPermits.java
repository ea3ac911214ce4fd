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
  /**
   * Empty unless it is a part, and not the whole.
   *
   * @param began the spell's beginning, if that is known
   */
  static Optional<LostPermits> in(
      Spell spell, long moment, @Nullable Long began, PairCounts counts) {
    List<Leak> denies =
        spell.at(moment).stream()
            .filter(leak -> leak.site().outcome() == Outcome.ACL_DENY)
            .toList();
    boolean byCounts = counts.areKept() && !counts.areProbes();
    HeaderSet lost = HeaderSet.NONE;
    long first = moment;
    for (PathHistory path : denies.stream().map(Leak::path).distinct().toList()) {
      Spell own =
          new Spell(
              denies.stream().filter(leak -> leak.path().equals(path)).toList(), spell.part());
      Set<Site> sites = own.sitesAt(moment);
      Set<String> devices = sites.stream().map(Site::device).collect(Collectors.toSet());
      HeaderSet left = Branch.sent(own.failingAt(moment));
      PathHistory.Phase after = path.at(moment);
      while (!left.isEmpty()
          && after.from() > path.flow().from()
          && (began == null || after.from() >= began)) {
        PathHistory.Phase before = path.backAt(after.from() - 1).orElse(null);
        if (before == null || before.dark()) {
          break;
        }
        HeaderSet shut = left.intersection(before.passing());
        left = left.minus(shut);
        if (!byCounts) {
          // A port that was only open for a while may have been a typo.
          lost =
              lost.minus(
                  Branch.sent(
                      before.failing().stream()
                          .filter(each -> sites.contains(each.site()))
                          .toList()));
        }
        if (!shut.isEmpty()
            && after.changes().stream().anyMatch(change -> removesAFilter(change, devices))
            && (!byCounts || SharedDrops.roseAt(sites, counts, after.from()))) {
          lost = lost.union(shut);
          first = Math.min(first, after.from());
        }
        after = before;
      }
    }
    Spell part = new Spell(denies, new Part.Only(lost));
    List<Leak> leaks =
        denies.stream()
            .filter(leak -> !new Spell(List.of(leak), part.part()).failingAt(moment).isEmpty())
            .toList();
    boolean whole =
        leaks.equals(spell.at(moment)) && lost.contains(Branch.sent(spell.failingAt(moment)));
    return leaks.isEmpty() || whole
        ? Optional.empty()
        : Optional.of(new LostPermits(new Spell(leaks, part.part()), first));
  }

  private static boolean removesAFilter(StateRecord change, Set<String> devices) {
    String relation = change.tuple().relation();
    return !change.op().adds()
        && devices.contains(change.device())
        && (relation.equals(Relations.ACL) || relation.equals(Relations.FLOW));
  }
}
