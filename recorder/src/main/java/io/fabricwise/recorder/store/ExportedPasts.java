package io.fabricwise.recorder.store;

import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.WholePast;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the lines that stand for expired records say of a device, where exports were recorded. */
final class ExportedPasts {
  private ExportedPasts() {}

  static long floor(List<GapSummary.Event> leftOut) {
    return leftOut.stream().mapToLong(stretch -> stretch.to() + 1).max().orElse(0);
  }

  /**
   * Adds to what the cluster's own sweeps have taken. An export says neither which entries its
   * source had forgotten, nor what it had freed.
   */
  static Forgotten forgotten(
      List<Coverage.Life> lives, List<GapSummary.Event> leftOut, long ownFloor, Forgotten own) {
    List<WholePast> pasts = new ArrayList<>();
    long floor = ownFloor;
    int first = 0;
    for (GapSummary.Event stretch : leftOut) {
      WholePast past = null;
      // Those before the last stretch's own incarnation lie below the floor by now.
      for (int i = first;
          i < lives.size() && lives.get(i).incarnation() <= stretch.id().incarnation();
          i++) {
        long next = i + 1 < lives.size() ? lives.get(i + 1).began() : Long.MAX_VALUE;
        WholePast here = before(stretch, floor, lives.get(i), next);
        past = here == null ? past : here;
        first = i;
      }
      if (past != null) {
        pasts.add(past);
      }
      floor = Math.max(floor, stretch.to() + 1);
    }
    long exportFloor = floor(leftOut);
    long lastBegun =
        lives.stream()
            .filter(life -> life.began() <= exportFloor)
            .mapToLong(Coverage.Life::incarnation)
            .max()
            .orElse(0);
    return own.plus(Forgotten.UNLISTED)
        .plus(Forgotten.spentBelow(lastBegun))
        .sparing(pasts.subList(Math.max(0, pasts.size() - WholePast.MOST), pasts.size()));
  }

  /** The past that ends in this incarnation, or null if none of it lies above the floor. */
  private static @Nullable WholePast before(
      GapSummary.Event stretch, long floor, Coverage.Life life, long nextBegan) {
    long through = Math.min(life.completeThrough(), nextBegan - 1);
    long lastSeq = life.lastSeq();
    if (life.incarnation() == stretch.id().incarnation()) {
      through = Math.min(through, stretch.from() - 1);
      lastSeq = Math.min(lastSeq, stretch.id().seq() - 1);
    }
    return through >= Math.max(life.began(), floor) ? new WholePast(floor, through, lastSeq) : null;
  }
}
