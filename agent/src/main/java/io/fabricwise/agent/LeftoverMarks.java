package io.fabricwise.agent;

import static java.util.Objects.requireNonNull;

import io.fabricwise.wire.SpoolNote;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The marks that an earlier process's spool allows. That process may have been cut off, and then
 * could not learn that its machine had been suspended. So beyond what the recorders had vouched
 * for, its marks hold only if the machine's clock is still as far from cluster time as it thought.
 */
final class LeftoverMarks {
  private final List<Spool.Run> runs;
  private final ClusterClock clock;

  /** By each run's last entry. */
  private final NavigableMap<Long, Long> limits = new TreeMap<>();

  private boolean settled;

  LeftoverMarks(List<Spool.Run> runs, ClusterClock clock) {
    this.runs = runs;
    this.clock = clock;
  }

  /** Limits the marks for a batch that ends at this entry. */
  void limit(Marks marks, long lastSeq) {
    if (limits.isEmpty() || (!settled && clock.measured().isDone())) {
      settled = clock.measured().isDone();
      limits.clear();
      long most = 0;
      long[] valid = validMarks();
      for (int i = 0; i < valid.length; i++) {
        most = Math.max(most, valid[i]);
        limits.merge(runs.get(i).lastSeq(), most, Math::min);
      }
      if (settled) {
        marks.lowerTo(most);
      }
    }
    marks.sayAtMost(requireNonNull(limits.ceilingEntry(lastSeq)).getValue());
  }

  /** The mark that holds once the entries through this one are saved, or 0. Limit them first. */
  long after(long lastSeq) {
    Map.Entry<Long, Long> whole = limits.floorEntry(lastSeq);
    return whole == null ? 0 : whole.getValue();
  }

  /** What was vouched for later counts too, unless the clock had to be put right in between. */
  private long[] validMarks() {
    long[] valid = new long[runs.size()];
    SpoolNote best = null;
    for (int i = valid.length - 1; i >= 0; i--) {
      SpoolNote note = runs.get(i).note();
      valid[i] = runs.get(i).mark();
      if (note != null && !hasLostNoTimeSince(note)) {
        if (best == null
            || best.getVouchedMark() < note.getVouchedMark()
            || !ClusterClock.agree(best.getClockOffset(), note.getClockOffset())) {
          best = note;
        }
        valid[i] = Math.min(valid[i], best.getVouchedMark());
      }
    }
    return valid;
  }

  private boolean hasLostNoTimeSince(SpoolNote note) {
    return settled
        && ClusterClock.agree(note.getClockOrigin(), ClusterClock.origin())
        && clock.mayHaveOffset(note.getClockOffset());
  }
}
