package io.fabricwise.diagnosis.loss.counts;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.fabricwise.diagnosis.loss.tables.FlowClass;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.Part;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
   * What an entry denied in some interval, and what its <em>rivals</em> did: the others that deny
   * there. An entry's headers change with the permits above it, and those of its own that are not
   * in question are one more rival.
   */
  private record Setting(HeaderSet own, Map<String, HeaderSet> rivals) {
    /** Whether it tried all of an entry's headers of another time, without one rival's of then. */
    boolean clearsAllBut(Setting then, String rival) {
      return own.contains(then.own)
          && !rivals
              .getOrDefault(rival, HeaderSet.NONE)
              .contains(then.rivals.getOrDefault(rival, HeaderSet.NONE));
    }
  }

  /**
   * What traffic shows of one entry. A switch counts its denied packets without saying by which.
   */
  private static final class Use {
    final Map<Setting, Double> passed = new HashMap<>();
    final Set<Setting> dropped = new HashSet<>();

    /**
     * Whether plenty passed it, and each drop can be a rival's without which plenty passed and none
     * was dropped.
     */
    boolean isNone() {
      return passed(_ -> true) >= ENOUGH_PACKETS
          && dropped.stream()
              .allMatch(
                  then ->
                      then.rivals().keySet().stream()
                          .anyMatch(
                              rival ->
                                  passed(
                                          other ->
                                              !dropped.contains(other)
                                                  && other.clearsAllBut(then, rival))
                                      >= ENOUGH_PACKETS));
    }

    boolean isCertain() {
      return dropped.stream().anyMatch(then -> then.rivals().isEmpty());
    }

    double passed(Predicate<Setting> among) {
      return Maps.filterKeys(passed, among::test).values().stream().reduce(0.0, Double::sum);
    }
  }

  /** By entry, not by site: one line is placed on many switches, and traffic spreads over all. */
  private final Map<String, Use> uses = new HashMap<>();

  /** Each entry's headers that are in question. */
  private final Map<String, HeaderSet> asked = new HashMap<>();

  private UnusedPorts(List<Leak> leaks, Part part, long until) {
    for (Leak leak : leaks) {
      if (leak.site().outcome() == Outcome.ACL_DENY) {
        long last = Math.max(leak.from(), Math.min(leak.to() - 1, until));
        asked.merge(
            leak.site().detail(),
            Branch.sent(part.of(branches(leak, leak.from(), last))),
            HeaderSet::union);
      }
    }
  }

  /**
   * The sites of port-specific leaks that plenty of the pair's traffic passed without a drop, in
   * the window {@code [since, until)} or, if that is too short to tell, before it as well.
   */
  public static Set<Site> among(List<Leak> leaks, PairCounts counts, long since, long until) {
    return among(leaks, Part.ALL, counts, since, until);
  }

  /** The same, for only a part of what they lose. */
  public static Set<Site> among(
      List<Leak> leaks, Part part, PairCounts counts, long since, long until) {
    UnusedPorts ports = new UnusedPorts(leaks, part, until);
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
    if (denies.isEmpty()) {
      return;
    }
    // Intervals that meet the same phases have the same settings.
    Map<List<Long>, List<Interval>> alike =
        counts.overlapping(since, until).stream()
            .collect(
                Collectors.groupingBy(
                    each ->
                        counts
                            .paths()
                            .during(each.from, each.to + Counts.GRACE_MICROS)
                            .map(PathHistory.Phase::from)
                            .toList(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    for (Leak leak : denies) {
      if (sites.contains(leak.site()) && leak.overlaps(since, Math.max(since, until))) {
        Use use = uses.computeIfAbsent(leak.site().detail(), _ -> new Use());
        if (isOnSomePorts(leak)) {
          long from = Math.max(since, leak.from());
          long end = Math.min(leak.to(), until);
          Supplier<Double> share = Suppliers.memoize(() -> shareExpected(leak));
          alike.values().forEach(group -> observe(leak, share, denies, counts, group, from, end));
        } else {
          use.dropped.add(new Setting(HeaderSet.NONE, Map.of()));
        }
      }
    }
  }

  /**
   * Half the packets that would meet a leak if they were all for its ports. Its predicted share
   * halves again with every port that another entry names, so a long list would never be cleared.
   */
  private static double shareExpected(Leak leak) {
    double predicted = leak.branch().share();
    if (predicted >= 0.5) {
      return predicted;
    }
    PathHistory path = leak.path();
    FlowClass onItsPort = path.flow().onPort(leak.branch().headers().ports().example());
    List<Branch> met =
        onItsPort.tracer(path.tablesAt(leak.from())).trace().failing().stream()
            .filter(branch -> branch.site().equals(leak.site()))
            .toList();
    double share = met.stream().mapToDouble(Branch::share).sum();
    // Other entries may leave only a few hosts to one that is about them all.
    Tuple entry = leak.branch().last().matched().getLast().tuple();
    HeaderSpace all = onItsPort.headers();
    if (share > 0
        && entry.prefix("src").contains(all.src())
        && entry.prefix("dst").contains(all.dst())) {
      share = Math.min(1, share / Branch.sent(met).shareOf(new HeaderSet(List.of(all))));
    }
    return Math.max(predicted, share / 2);
  }

  private void observe(
      Leak leak,
      Supplier<Double> share,
      List<Leak> denies,
      PairCounts counts,
      List<Interval> alike,
      long from,
      long end) {
    Use use = requireNonNull(uses.get(leak.site().detail()));
    boolean dropped = false;
    double passed = 0;
    for (Interval interval : alike) {
      if (interval.dropped(drop -> drop.isAt(leak.site())) > 0) {
        dropped |= from < interval.to && interval.from < end;
      } else if (interval.within(from, end) && interval.sent > 0) {
        passed += interval.sent * share.get() / counts.paths().classesAt(interval.from);
      }
    }
    Interval any = alike.getFirst();
    if (dropped) {
      use.dropped.add(setting(headers(leak, any), denies, leak, any));
    }
    if (passed > 0) {
      HeaderSet denied = Branch.sent(branches(leak, any.from, any.from));
      use.passed.merge(setting(denied, denies, leak, any), passed, Double::sum);
    }
  }

  private Setting setting(HeaderSet denied, List<Leak> denies, Leak leak, Interval interval) {
    HeaderSet wanted = requireNonNull(asked.get(leak.site().detail()));
    Map<String, HeaderSet> rivals = new HashMap<>(rivals(denies, leak, interval));
    HeaderSet rest = denied.minus(wanted);
    if (!rest.isEmpty()) {
      rivals.put(leak.site().detail(), rest);
    }
    return new Setting(denied.intersection(wanted), rivals);
  }

  private static Map<String, HeaderSet> rivals(List<Leak> denies, Leak leak, Interval interval) {
    return denies.stream()
        .filter(other -> other.overlaps(interval.from, interval.to + Counts.GRACE_MICROS))
        .filter(other -> other.site().device().equals(leak.site().device()))
        .filter(other -> !other.site().equals(leak.site()))
        .collect(
            Collectors.toMap(
                other -> other.site().detail(),
                other -> headers(other, interval),
                HeaderSet::union));
  }

  private static HeaderSet headers(Leak leak, Interval interval) {
    return Branch.sent(branches(leak, interval.from, interval.to + Counts.GRACE_MICROS));
  }

  private static List<Branch> branches(Leak leak, long from, long to) {
    return leak.path().during(from, to).stream()
        .flatMap(phase -> phase.failing().stream())
        .filter(branch -> branch.site().equals(leak.site()))
        .toList();
  }

  /** Whether the leak is an ACL's on some ports only, and has not been seen to drop anything. */
  public static boolean mayBeUnused(Leak leak, PairCounts counts, long until) {
    return !counts.areProbes() && deniesSomePorts(leak) && counts.lostTo(List.of(leak), until) == 0;
  }

  private static boolean deniesSomePorts(Leak leak) {
    return leak.site().outcome() == Outcome.ACL_DENY && isOnSomePorts(leak);
  }

  private static boolean isOnSomePorts(Leak leak) {
    return leak.path().at(leak.from()).failing().stream()
        .filter(branch -> branch.site().equals(leak.site()))
        .noneMatch(branch -> branch.headers().ports().equals(Ports.all()));
  }
}
