package io.fabricwise.diagnosis.loss;

import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Relations;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Search;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What an answer about a window's last leak will probably read of the switches. The tables show the
 * leak before anything has been fetched, so these can travel with the pair's counts. Otherwise the
 * routes' ids, the members and the statements would each take a round. No answer depends on them.
 */
public final class LikelyReads {
  /** A source's own switch and the next. Other racks' questions have not been there. */
  private static final int OWN_HOPS = 2;

  /** About one for each plane. */
  private static final int BRANCHES = 4;

  private final Set<Read.Select> selects = new LinkedHashSet<>();
  private final long since;
  private final long until;

  private LikelyReads(long since, long until) {
    this.since = Math.max(0, since);
    this.until = until;
  }

  public static List<Read.Select> of(Scope scope) {
    long until = scope.span().until();
    List<Leak> leaks =
        scope.paths().leaks().stream()
            .filter(leak -> leak.overlaps(scope.span().since(), until))
            .toList();
    if (leaks.isEmpty()) {
      return List.of();
    }
    Leak last = Collections.max(leaks, Comparator.comparingLong(Leak::to));
    LikelyReads likely = new LikelyReads(leaks.getFirst().from() - Durations.TRANSIENT, until);
    List<Branch> failing = last.path().at(Math.min(until, last.to() - 1)).failing();
    Set<String> own = new LinkedHashSet<>();
    List<Branch> first = failing.subList(0, Math.min(BRANCHES, failing.size()));
    for (Branch branch : first) {
      Predicate<Search> wanted =
          branch.equals(failing.getFirst()) ? _ -> true : LikelyReads::isOfRoutes;
      branch.hops().forEach(hop -> likely.add(hop, wanted));
    }
    for (Leak leak : leaks) {
      List<Decision> hops = leak.branch().hops();
      for (Decision hop : hops.subList(0, Math.min(OWN_HOPS, hops.size()))) {
        if (own.add(hop.device())) {
          likely.add(hop, LikelyReads::isOfRoutes);
        }
      }
    }
    // A search asks when the source's switch first had its own rack.
    KeyFilter source = KeyFilter.ALL.overlaps("dst", last.path().flow().src().prefix());
    likely.selects.add(
        new Read.Select(last.path().flow().src().tor(), Relations.ROUTE, source, 0, until));
    if (last.to() > until) {
      own.addAll(scope.destinations());
      own.addAll(Branch.switches(first));
      own.forEach(likely::addStatements);
    }
    return List.copyOf(likely.selects);
  }

  private static boolean isOfRoutes(Search search) {
    return search.relation().equals(Relations.ROUTE);
  }

  private void add(Decision hop, Predicate<Search> wanted) {
    for (Search search : hop.searches()) {
      if (wanted.test(search)) {
        selects.add(
            new Read.Select(hop.device(), search.relation(), search.filter(), since, until));
      }
    }
  }

  private void addStatements(String device) {
    long from = Math.max(0, until - Durations.TRANSIENT);
    selects.add(new Read.Select(device, Relations.APPLIED, KeyFilter.ALL, from, until));
  }
}
