package io.fabricwise.diagnosis.loss.tables;

import static io.fabricwise.diagnosis.loss.tables.PathHistory.Phase.NO_SHARE;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An outage that a later change added to a spell, and that lasts as long as the spell is whole. The
 * spell's own beginning is that of the smaller loss before it.
 *
 * @param began also if that was before the window
 */
public record Growth(Spell spell, long began) {
  /** A moment at which these leaks took more packets, and so did the spell. */
  private record Rise(PathHistory.Phase phase, List<Leak> leaks) {}

  /**
   * Those that a spell still has at a moment, in order.
   *
   * @param began the spell's beginning, if that is known
   */
  public static List<Growth> of(Ancestry ancestry, Spell spell, long moment, @Nullable Long began) {
    long start = began == null ? Long.MIN_VALUE : began;
    Map<Long, List<Rise>> byChange = new TreeMap<>();
    for (PathHistory path : spell.at(moment).stream().map(Leak::path).distinct().toList()) {
      for (Rise rise : rises(spell, path, moment, start)) {
        // What was made before the spell began is part of its beginning, however late it arrives.
        Origins.madeAt(ancestry, rise.phase().changes()).stream()
            .filter(made -> made > start)
            .forEach(made -> byChange.computeIfAbsent(made, _ -> new ArrayList<>()).add(rise));
      }
    }
    return byChange.values().stream().map(rises -> of(rises, spell.part())).toList();
  }

  private static Growth of(List<Rise> rises, Part part) {
    List<Leak> leaks =
        rises.stream()
            .flatMap(rise -> rise.leaks().stream())
            .distinct()
            .sorted(Comparator.comparingLong(Leak::from))
            .toList();
    long began = rises.stream().mapToLong(rise -> rise.phase().from()).min().orElseThrow();
    return new Growth(new Spell(leaks, part), began);
  }

  /** Follows one flow class's leaks back, each to its start, as far as the tables are known. */
  private static List<Rise> rises(Spell spell, PathHistory path, long moment, long start) {
    List<Leak> followed = new ArrayList<>(spell.at(moment));
    followed.removeIf(leak -> !leak.path().equals(path));
    Map<Site, Double> reached = shares(spell, path.at(moment));
    double least = total(reached);
    List<Rise> rises = new ArrayList<>();
    long time = moment;
    for (PathHistory stretch = path; stretch != null && !followed.isEmpty(); ) {
      PathHistory.Phase phase = stretch.at(time);
      if (phase.from() <= start) {
        break;
      } else if (phase.from() <= stretch.since()) {
        time = stretch.since();
        stretch = stretch.earlier().orElse(null);
        continue;
      }
      time = phase.from() - 1;
      Map<Site, Double> after = shares(spell, phase);
      Map<Site, Double> before = shares(spell, stretch.at(time));
      if (start == Long.MIN_VALUE && before.isEmpty() && phase.from() <= spell.began()) {
        // The first loss added to none.
        break;
      } else if (spell.losesTheSame(stretch.at(time), phase)) {
        // Only the ports' weights may differ.
        double scale = total(after) > 0 ? total(before) / total(after) : 1;
        least *= scale;
        reached.replaceAll((_, share) -> share * scale);
        continue;
      }
      // A dead member's loss, which is about to end, must not hide what began meanwhile.
      double passing =
          total(after) > total(before) + NO_SHARE ? passing(spell, stretch.at(time)) : 0;
      if (total(before) - passing < least - NO_SHARE) {
        if (stretch.at(time).dark() || !stretch.lacks(time, time).isEmpty()) {
          break;
        }
        List<Leak> grown = grown(followed, before, after);
        if (total(before) < least - NO_SHARE) {
          // A failure's packets are lost at the dead member first, and at these leaks only later.
          grown = grown.isEmpty() ? grown(followed, before, reached) : grown;
          reached = before;
          least = total(before);
        }
        if (!grown.isEmpty()) {
          rises.add(new Rise(phase, grown));
        }
      }
      followed.removeIf(leak -> !before.containsKey(leak.site()));
    }
    return rises;
  }

  private static List<Leak> grown(
      List<Leak> leaks, Map<Site, Double> before, Map<Site, Double> after) {
    return leaks.stream()
        .filter(
            leak -> before.getOrDefault(leak.site(), 0.0) < after.getOrDefault(leak.site(), 0.0))
        .toList();
  }

  private static Map<Site, Double> shares(Spell spell, PathHistory.Phase phase) {
    return spell.part().of(phase.failing()).stream()
        .collect(Collectors.toMap(Branch::site, Branch::share, Double::sum, LinkedHashMap::new));
  }

  private static double passing(Spell spell, PathHistory.Phase phase) {
    return spell.part().of(phase.failing()).stream()
        .filter(Leak::isDeadMember)
        .filter(branch -> spell.leaks().stream().noneMatch(own -> own.site().equals(branch.site())))
        .mapToDouble(Branch::share)
        .sum();
  }

  private static double total(Map<Site, Double> shares) {
    return shares.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
