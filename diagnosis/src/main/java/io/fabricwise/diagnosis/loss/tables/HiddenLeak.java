package io.fabricwise.diagnosis.loss.tables;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Loss of other protocols behind a deny of one, over {@code [from, to)}. A trace ends at that deny,
 * so the phases do not show it come or go.
 */
public record HiddenLeak(PathHistory path, Branch branch, long from, long to) {
  /** Those that were hidden as they began or ended, and that are no transients. */
  public static List<HiddenLeak> of(PathHistory path) {
    if (path.during(path.since(), path.until()).stream()
        .flatMap(phase -> phase.failing().stream())
        .allMatch(branch -> branch.onlyProtocol().isEmpty())) {
      return List.of();
    }
    Set<String> protocols = new LinkedHashSet<>(List.of(ProtocolTables.REST));
    protocols.addAll(path.lossesOf(ProtocolTables.REST).others());
    return protocols.stream()
        .flatMap(protocol -> of(path, path.lossesOf(protocol)).stream())
        .filter(leak -> leak.denyAt(leak.from).isPresent() || leak.denyAt(leak.to - 1).isPresent())
        .filter(
            leak ->
                !Leak.mayBeRerouting(leak.branch.outcome())
                    || Math.min(leak.to, path.until()) - leak.from > Durations.TRANSIENT)
        .toList();
  }

  private static List<HiddenLeak> of(PathHistory path, ProtocolLosses losses) {
    List<HiddenLeak> leaks = new ArrayList<>();
    Map<Site, HiddenLeak> open = new LinkedHashMap<>();
    losses
        .states()
        .forEach(
            (time, failing) -> {
              Set<Site> sites = failing.stream().map(Branch::site).collect(Collectors.toSet());
              open.values().stream()
                  .filter(leak -> !sites.contains(leak.branch.site()))
                  .forEach(leak -> leaks.add(new HiddenLeak(path, leak.branch, leak.from, time)));
              open.keySet().retainAll(sites);
              failing.stream()
                  .filter(
                      branch ->
                          path.coverage(branch.last().device()).unseenDuring(time, time).isEmpty())
                  .forEach(
                      branch ->
                          open.putIfAbsent(
                              branch.site(), new HiddenLeak(path, branch, time, Leak.OPEN)));
            });
    leaks.addAll(open.values());
    return leaks;
  }

  /** The deny that hides it at a moment, if one does. */
  public Optional<Branch> denyAt(long time) {
    List<Branch> shown = path.at(time).failing();
    return shown.stream().anyMatch(each -> each.site().equals(branch.site()))
        ? Optional.empty()
        : shown.stream()
            .filter(each -> each.onlyProtocol().isPresent() && each.sent().overlaps(branch.sent()))
            .findFirst();
  }

  /**
   * When a later change last added such a loss to a spell, of those that it still has at a moment.
   *
   * @param began the spell's beginning, if that is known
   */
  public static OptionalLong lastAddedTo(
      Spell spell, Ancestry ancestry, long moment, @Nullable Long began) {
    long start = began == null ? Long.MIN_VALUE : began;
    List<Long> times = new ArrayList<>();
    for (PathHistory latest : spell.at(moment).stream().map(Leak::path).distinct().toList()) {
      Set<Site> followed = spell.sitesAt(moment);
      long time = moment;
      for (PathHistory path = latest; path != null; ) {
        for (HiddenLeak leak : of(path)) {
          if (leak.from <= time && time < leak.to && leak.joins(followed, spell, ancestry, start)) {
            times.add(leak.from);
          }
        }
        time = path.since();
        path = time <= start ? null : path.earlier().orElse(null);
      }
    }
    return times.stream().mapToLong(Long::longValue).max();
  }

  /**
   * Whether it came unseen, by a change made after a time, and is at or behind one of some sites.
   */
  private boolean joins(Set<Site> sites, Spell spell, Ancestry ancestry, long start) {
    return from > path.since()
        && !spell.own(List.of(branch)).isEmpty()
        && denyAt(from)
            .filter(deny -> sites.contains(deny.site()) || sites.contains(branch.site()))
            .isPresent()
        && Origins.madeAt(ancestry, path.changesOn(branch.last().device(), from, from)).orElse(from)
            > start;
  }
}
