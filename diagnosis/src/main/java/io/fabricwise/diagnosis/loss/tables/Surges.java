package io.fabricwise.diagnosis.loss.tables;

import static io.fabricwise.diagnosis.loss.tables.PathHistory.Phase.NO_SHARE;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The outages inside a spell that are over: the times in which it lost more than it did just
 * afterwards. Each holds all that was lost in it.
 */
public final class Surges {
  private final Ancestry ancestry;
  private final Spell spell;
  private final PairPaths paths;
  private final NavigableSet<Long> edges;

  private Surges(Ancestry ancestry, Spell spell, long lastWhole) {
    this.ancestry = ancestry;
    this.spell = spell;
    paths = new PairPaths(spell.leaks().stream().map(Leak::path).distinct().toList());
    edges =
        paths
            .during(spell.began(), lastWhole)
            .map(phase -> Math.max(spell.began(), phase.from()))
            .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * The latest of them, latest first. The spell's own repair, after {@code lastWhole}, ends none.
   */
  public static List<Spell> of(Ancestry ancestry, Spell spell, long lastWhole, int most) {
    Surges surges = new Surges(ancestry, spell, lastWhole);
    List<Spell> found = new ArrayList<>();
    long before = lastWhole;
    for (long end : surges.edges.reversed()) {
      if (found.size() < most && end <= before && end > spell.began() && surges.fallsAt(end)) {
        found.add(surges.endingAt(end));
        // The other steps of the same repair are no outages of their own.
        before = found.getLast().ending(ancestry, end).value().lastWhole();
      }
    }
    return found;
  }

  /** Not if a transient takes the packets first, or a failure only spreads them otherwise. */
  private boolean fallsAt(long time) {
    return lost(time) < lost(time - 1) - NO_SHARE
        && lostAnywhere(time) < lostAnywhere(time - 1) - NO_SHARE
        && (!spell.sitesAt(time).containsAll(spell.sitesAt(time - 1))
            || !headers(time).contains(headers(time - 1))
            || Origins.of(ancestry, changesAt(time)).value().stream()
                .map(StateRecord::source)
                .anyMatch(
                    source -> source instanceof Source.Line || source instanceof Source.Deploy));
  }

  private List<StateRecord> changesAt(long time) {
    return paths
        .during(time, time)
        .filter(phase -> phase.from() == time)
        .flatMap(phase -> phase.changes().stream())
        .toList();
  }

  private Spell endingAt(long end) {
    double left = lost(end) + NO_SHARE;
    long rise =
        edges.headSet(end, false).reversed().stream()
            .takeWhile(time -> lost(time) > left)
            .reduce((_, earlier) -> earlier)
            .orElseThrow();
    List<StateRecord> endedBy = changesAt(end);
    return new Spell(
        spell.leaks().stream()
            .filter(leak -> leak.overlaps(rise, end - 1))
            .map(leak -> leak.within(rise, end - 1))
            .map(leak -> leak.isOpen() ? leak.endedAt(end, endedBy) : leak)
            .toList(),
        spell.part());
  }

  private double lost(long time) {
    return spell.failingAt(time).stream().mapToDouble(Branch::share).sum();
  }

  private double lostAnywhere(long time) {
    return paths.during(time, time).mapToDouble(phase -> phase.lostShare(_ -> true)).sum();
  }

  private HeaderSet headers(long time) {
    return Branch.sent(spell.failingAt(time));
  }
}
