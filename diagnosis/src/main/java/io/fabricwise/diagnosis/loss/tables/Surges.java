package io.fabricwise.diagnosis.loss.tables;

import static io.fabricwise.diagnosis.loss.tables.PathHistory.Phase.NO_SHARE;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.StateRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The outages inside a spell that are over: the times in which it lost more than it did just
 * afterwards. Each holds all that was lost in it.
 */
public final class Surges {
  private final Spell spell;
  private final List<Spell> transients;
  private final PairPaths paths;
  private final NavigableSet<Long> edges;

  private Surges(Spell spell, List<Leak> transients, long lastWhole) {
    this.transients = Spell.of(transients);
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
  public static List<Spell> of(
      Ancestry ancestry, Spell spell, List<Leak> transients, long lastWhole, int most) {
    Surges surges = new Surges(spell, transients, lastWhole);
    List<Spell> found = new ArrayList<>();
    long before = lastWhole;
    for (long end : surges.edges.reversed()) {
      OptionalLong lessened =
          found.size() < most && end <= before && end > spell.began() && surges.changesTheLoss(end)
              ? surges.lessened(end)
              : OptionalLong.empty();
      if (lessened.isPresent()) {
        found.add(surges.endingAt(end, lessened.getAsLong()));
        // The other steps of the same repair are no outages of their own.
        before = found.getLast().ending(ancestry, end).value().lastWhole();
      }
    }
    return found;
  }

  /**
   * When the spell is seen to lose less than just before a moment at which its share fell. A
   * transient that takes its packets first shows nothing until it is over.
   */
  private OptionalLong lessened(long time) {
    LongStream afterTransient =
        transientAt(time).stream()
            .mapToLong(Surges::tracedEnd)
            .filter(end -> end != Leak.OPEN && (end <= edges.last() || spell.isOpen()))
            .filter(end -> lost(time) <= lost(end) + NO_SHARE);
    return LongStream.concat(afterTransient, LongStream.of(time))
        .filter(
            then ->
                Math.max(lost(time), lost(then)) < lost(time - 1) - NO_SHARE
                    && lostAnywhere(then) < lostAnywhere(time - 1) - NO_SHARE)
        .findFirst();
  }

  private boolean changesTheLoss(long time) {
    return paths.paths().stream()
        .anyMatch(
            path ->
                path.flow().to() == time
                    || !(spell.losesTheSame(path.at(time - 1), path.at(time))
                        || spell.isOnlyRefiltered(path, time)));
  }

  private Optional<Spell> transientAt(long time) {
    return transients.stream()
        .filter(passing -> passing.began() <= time && time < passing.ended())
        .findFirst();
  }

  /** A transient is traced whole, also beyond the window. */
  private static long tracedEnd(Spell passing) {
    Leak last = passing.last();
    return last.path().leaks().stream()
        .filter(whole -> whole.site().equals(last.site()) && whole.covers(last.from()))
        .mapToLong(Leak::to)
        .findFirst()
        .orElse(last.to());
  }

  private List<StateRecord> changesAt(long time) {
    return paths
        .during(time, time)
        .filter(phase -> phase.from() == time)
        .flatMap(phase -> phase.changes().stream())
        .toList();
  }

  private Spell endingAt(long end, long lessened) {
    double left = Math.max(lost(end), lost(lessened)) + NO_SHARE;
    long rise =
        edges.headSet(end, false).reversed().stream()
            .takeWhile(time -> lost(time) > left || transientAt(time).isPresent())
            .filter(time -> lost(time) > left)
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
}
