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
    for (GapSummary.Event stretch : leftOut) {
      WholePast past = before(stretch, floor, lives);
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

  /** It also ends before an absent incarnation, which the export's source may have freed. */
  private static @Nullable WholePast before(
      GapSummary.Event stretch, long floor, List<Coverage.Life> lives) {
    WholePast past = null;
    for (int i = 0; i < lives.size(); i++) {
      Coverage.Life life = lives.get(i);
      if (life.incarnation() > stretch.id().incarnation()
          || (i > 0
              && life.began() > floor
              && life.incarnation() > lives.get(i - 1).incarnation() + 1)) {
        break;
      }
      long through = life.completeThrough();
      long lastSeq = life.lastSeq();
      if (life.incarnation() == stretch.id().incarnation()) {
        through = Math.min(through, stretch.from() - 1);
        lastSeq = Math.min(lastSeq, stretch.id().seq() - 1);
      }
      if (i + 1 < lives.size()) {
        through = Math.min(through, lives.get(i + 1).began() - 1);
      }
      if (through >= Math.max(life.began(), floor)) {
        past = new WholePast(floor, through, lastSeq);
      }
    }
    return past;
  }
}
