package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Ports;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private UnusedPorts() {}

  /** The sites of port-specific leaks that plenty of the pair's traffic passed without a drop. */
  public static Set<Site> among(List<Leak> leaks, PairCounts counts, long until) {
    // By entry, not by site: one line is placed on many switches, and the traffic spreads over all.
    Map<String, Double> passed = new HashMap<>();
    for (Leak leak : leaks) {
      double packets =
          mayBeUnused(leak, counts, until)
              ? counts.sent(leak.from(), Math.min(leak.to(), until)) * leak.branch().share()
              : Double.NEGATIVE_INFINITY;
      passed.merge(leak.site().detail(), packets, Double::sum);
    }
    return leaks.stream()
        .map(Leak::site)
        .filter(site -> passed.getOrDefault(site.detail(), 0.0) >= ENOUGH_PACKETS)
        .collect(Collectors.toSet());
  }

  /** Whether the leak is an ACL's on some ports only, and has not been seen to drop anything. */
  public static boolean mayBeUnused(Leak leak, PairCounts counts, long until) {
    return leak.site().outcome() == Outcome.ACL_DENY
        && !counts.areProbes()
        && leak.path().at(leak.from()).failing().stream()
            .filter(branch -> branch.site().equals(leak.site()))
            .noneMatch(branch -> branch.headers().ports().equals(Ports.all()))
        && counts.lostTo(List.of(leak), until) == 0;
  }
}
