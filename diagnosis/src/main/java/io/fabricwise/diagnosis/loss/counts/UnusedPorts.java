package io.fabricwise.diagnosis.loss.counts;

import com.google.common.collect.Maps;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.Times;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Ports;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * An ACL that shuts a port which the pair never uses loses no packets. Without telling those apart,
 * one rule against telnet would make every pair's answer "never worked".
 */
public final class UnusedPorts {
  /**
   * This many packets should have met a leak before their absence shows that no traffic uses it.
   */
  static final double ENOUGH_PACKETS = 1_000;

  /** A port that no packet of this long has used is unused, whatever came before. */
  private static final long LONGEST_LOOK = Times.DAY;

  /**
   * What traffic shows of one entry. A switch counts its denied packets without saying by which
   * entry, so everything is kept by the <em>rivals</em> of the time: the others that deny there.
   */
  private static final class Use {
    final Map<Set<String>, Double> passed = new HashMap<>();
    final Set<Set<String>> dropped = new HashSet<>();

    /** Whether plenty passed it, and each drop can be a rival's without which plenty passed too. */
    boolean isNone() {
      return passed(_ -> true) >= ENOUGH_PACKETS
          && dropped.stream()
              .allMatch(
                  then ->
                      then.stream()
                          .anyMatch(
                              rival -> passed(all -> !all.contains(rival)) >= ENOUGH_PACKETS));
    }

    boolean isCertain() {
      return dropped.contains(Set.of());
    }

    double passed(Predicate<Set<String>> among) {
      return Maps.filterKeys(passed, among::test).values().stream().reduce(0.0, Double::sum);
    }
  }

  /** By entry, not by site: one line is placed on many switches, and traffic spreads over all. */
  private final Map<String, Use> uses = new HashMap<>();

  private UnusedPorts() {}

  /**
   * The sites of port-specific leaks that plenty of the pair's traffic passed without a drop, in
   * the window {@code [since, until)} or, if that is too short to tell, before it as well.
   */
  public static Set<Site> among(List<Leak> leaks, PairCounts counts, long since, long until) {
    UnusedPorts ports = new UnusedPorts();
    Set<Site> sites = leaks.stream().map(Leak::site).collect(Collectors.toSet());
    ports.observe(sites, counts, since, until);
    PairCounts then = counts;
    long end = since;
    while (then != null && since - end < LONGEST_LOOK && ports.isUndecided(leaks, then, end)) {
      long start = then.paths().since();
      ports.observe(sites, then, start, end);
      end = Math.min(end, start);
      then = ports.isUndecided(leaks, then, end) ? then.earlier().orElse(null) : null;
    }
    sites.removeIf(site -> !ports.uses.getOrDefault(site.detail(), new Use()).isNone());
    return sites;
  }

  private boolean isUndecided(List<Leak> leaks, PairCounts counts, long time) {
    return counts.areKept()
        && leaks.stream()
            .map(Leak::site)
            .filter(site -> counts.paths().leaksAt(time).anyMatch(each -> each.site().equals(site)))
            .map(site -> uses.get(site.detail()))
            .anyMatch(use -> use != null && !use.isNone() && !use.isCertain());
  }

  private void observe(Set<Site> sites, PairCounts counts, long since, long until) {
    List<Leak> denies =
        counts.paths().leaks().stream()
            .filter(leak -> leak.site().outcome() == Outcome.ACL_DENY && !counts.areProbes())
            .toList();
    for (Leak leak : denies) {
      if (sites.contains(leak.site()) && leak.overlaps(since, Math.max(since, until))) {
        Use use = uses.computeIfAbsent(leak.site().detail(), _ -> new Use());
        if (!isOnSomePorts(leak)) {
          use.dropped.add(Set.of());
        }
        long end = Math.min(leak.to(), until);
        for (Interval interval : counts.overlapping(Math.max(since, leak.from()), end)) {
          Set<String> rivals = rivals(denies, leak, interval);
          if (interval.dropped(drop -> drop.isAt(leak.site())) > 0) {
            use.dropped.add(rivals);
          } else if (interval.within(Math.max(since, leak.from()), end)) {
            double share = leak.branch().share() / counts.paths().classesAt(interval.from);
            use.passed.merge(rivals, interval.sent * share, Double::sum);
          }
        }
      }
    }
  }

  private static Set<String> rivals(List<Leak> denies, Leak leak, Interval interval) {
    return denies.stream()
        .filter(other -> other.overlaps(interval.from, interval.to + Counts.GRACE_MICROS))
        .map(Leak::site)
        .filter(site -> site.device().equals(leak.site().device()) && !site.equals(leak.site()))
        .map(Site::detail)
        .collect(Collectors.toSet());
  }

  /** Whether the leak is an ACL's on some ports only, and has not been seen to drop anything. */
  public static boolean mayBeUnused(Leak leak, PairCounts counts, long until) {
    return !counts.areProbes() && deniesSomePorts(leak) && counts.lostTo(List.of(leak), until) == 0;
  }

  static boolean deniesSomePorts(Leak leak) {
    return leak.site().outcome() == Outcome.ACL_DENY && isOnSomePorts(leak);
  }

  private static boolean isOnSomePorts(Leak leak) {
    return leak.path().at(leak.from()).failing().stream()
        .filter(branch -> branch.site().equals(leak.site()))
        .noneMatch(branch -> branch.headers().ports().equals(Ports.all()));
  }
}
