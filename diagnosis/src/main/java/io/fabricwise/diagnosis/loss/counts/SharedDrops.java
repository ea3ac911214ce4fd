package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.trace.Site;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * A switch counts its denied packets without saying by which entry. A new deny of some ports may
 * drop none of them, so it speaks for them all only if most came with it.
 */
public final class SharedDrops {
  private SharedDrops() {}

  /**
   * Whether the drops beside some leaks may as well be those of older denies on their switches.
   *
   * @param onset when the leaks began, also if that was before the window
   */
  public static boolean mayBeOlder(
      List<Leak> leaks, Set<Site> older, PairCounts counts, LongSupplier onset, long until) {
    boolean shared =
        leaks.stream()
            .allMatch(
                leak ->
                    UnusedPorts.deniesSomePorts(leak)
                        && !older.contains(leak.site())
                        && older.stream().anyMatch(site -> sharesCounts(site, leak.site())));
    Set<Site> sites = leaks.stream().map(Leak::site).collect(Collectors.toSet());
    OptionalDouble after =
        shared && !counts.areProbes()
            ? counts.shareDropped(sites, leaks.getFirst().from(), until)
            : OptionalDouble.empty();
    if (after.isEmpty()) {
      return false;
    }
    long began = onset.getAsLong();
    PairCounts then = counts;
    while (then != null && then.areKept() && then.overlapping(0, began - 1).isEmpty()) {
      then = then.earlier().orElse(null);
    }
    if (then == null || !then.areKept()) {
      return true;
    }
    long olderSince =
        then.paths().leaks().stream()
            .filter(leak -> older.contains(leak.site()) && leak.covers(began - 1))
            .mapToLong(Leak::from)
            .max()
            .orElse(0);
    return 2 * then.shareDropped(sites, olderSince, began).orElse(0) >= after.getAsDouble();
  }

  private static boolean sharesCounts(Site one, Site other) {
    return one.device().equals(other.device()) && one.outcome() == other.outcome();
  }
}
