package io.fabricwise.diagnosis.loss;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.loss.counts.PairCounts;
import io.fabricwise.diagnosis.loss.counts.UnusedPorts;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.Onset;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.packet.Outcome;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What the time before a window shows of its loss: when that began, and which ports were used. */
record LookBack(Scope scope) {
  /**
   * The earliest onset among the flow classes that lose packets as the spell begins.
   *
   * @param harmless for each stretch that is looked at, the sites that lose no packets
   */
  Onset onset(Spell spell, Function<PathHistory, Set<Site>> harmless) {
    Function<PathHistory, Predicate<PathHistory.Phase>> losing =
        stretch -> {
          Set<Site> ignored = harmless.apply(stretch);
          return phase ->
              spell.part().of(phase.failing()).stream()
                  .anyMatch(branch -> !ignored.contains(branch.site()));
        };
    return earliestOnset(spell, _ -> losing);
  }

  /** {@code losing} gives, for each flow class, what {@link Onset#of} needs. */
  Onset earliestOnset(
      Spell spell,
      Function<PathHistory, Function<PathHistory, Predicate<PathHistory.Phase>>> losing) {
    return spell.leaks().stream()
        .filter(leak -> leak.covers(spell.began()) || wasUnknownSince(spell.began(), leak))
        .map(Leak::path)
        .distinct()
        .map(path -> Onset.of(scope.history(), path, spell.began(), losing.apply(path)))
        .min(Comparator.comparing(Onset::time, Comparator.nullsFirst(Comparator.naturalOrder())))
        .orElseThrow();
  }

  /** Whether nothing shows what became of a leak's packets from a moment until it begins. */
  private static boolean wasUnknownSince(long time, Leak leak) {
    return leak.path().flow().from() <= time
        && LongStream.of(time, leak.from() - 1)
            .noneMatch(end -> leak.path().lacks(end, end).isEmpty());
  }

  /**
   * A fault that takes all the packets leaves only earlier traffic to show which ports they use.
   */
  Known<Set<Site>> unusedBefore(PathHistory earlier, Set<Site> own, long since) {
    List<Leak> shut =
        earlier.leaks().stream()
            .filter(
                leak ->
                    leak.from() < since
                        && leak.site().outcome() == Outcome.ACL_DENY
                        && !own.contains(leak.site()))
            .toList();
    if (shut.isEmpty() || scope.namesPort()) {
      return Known.fully(Set.of());
    }
    PairCounts then =
        PairCounts.read(
            scope.history(),
            scope.inventory(),
            scope.pair(),
            scope.allPaths(earlier),
            earlier.since(),
            since);
    Set<Site> idle = UnusedPorts.among(shut, then, earlier.since(), since);
    boolean undecided =
        shut.stream()
            .anyMatch(
                leak -> !idle.contains(leak.site()) && UnusedPorts.mayBeUnused(leak, then, since));
    return new Known<>(
        idle,
        undecided ? then.lacks(earlier.since(), Math.min(since, earlier.until())) : List.of());
  }

  /** Those of some sites that the window's packets never reach, and that earlier ones passed. */
  Set<Site> unusedBehindAFault(Set<Site> sites, List<Leak> lasting, long start) {
    Set<Site> own = lasting.stream().map(Leak::site).collect(Collectors.toSet());
    Set<Site> hidden = Sets.difference(sites, own);
    Set<Site> idle = new HashSet<>();
    for (PathHistory path : hidden.isEmpty() ? List.<PathHistory>of() : scope.paths().paths()) {
      Stream.iterate(path, Objects::nonNull, later -> later.earlier().orElse(null))
          .filter(then -> then.leaks().stream().map(Leak::site).anyMatch(hidden::contains))
          .findFirst()
          .ifPresent(then -> idle.addAll(unusedBefore(then, own, start).value()));
    }
    return idle;
  }
}
