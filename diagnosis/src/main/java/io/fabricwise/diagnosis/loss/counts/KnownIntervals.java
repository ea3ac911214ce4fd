package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Counts;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts a counts stream's coverage in terms of its intervals. A mark comes some time after the
 * intervals that it covers, whereas a recorded gap names the intervals themselves.
 */
final class KnownIntervals {
  private KnownIntervals() {}

  /** A moment is known in the result if the whole interval that holds it was written. */
  static Coverage of(Coverage stream) {
    List<Coverage.Hole> holes = new ArrayList<>();
    for (Coverage.Hole hole : stream.holes()) {
      holes.add(hole.isFloor() ? hole : whole(hole.from(), hole.to(), hole.reason()));
    }
    List<Coverage.Life> lives = new ArrayList<>();
    long closed = 0;
    for (Coverage.Life life : stream.lives()) {
      if (!lives.isEmpty() && closed < life.began()) {
        // The incarnation before took its open intervals with it.
        holes.add(whole(Math.max(closed, lives.getLast().began()), life.began(), Reason.GAP));
      }
      closed = PairCounts.closedBy(life.completeThrough());
      lives.add(
          new Coverage.Life(
              life.incarnation(), life.began(), Math.max(0, closed - 1), life.lastSeq()));
    }
    return new Coverage(lives, holes, stream.reachable(), stream.forgotten());
  }

  private static Coverage.Hole whole(long from, long to, Reason reason) {
    long end = to == Long.MAX_VALUE ? to : to + Math.floorMod(-to, Counts.INTERVAL_MICROS);
    return new Coverage.Hole(from - Math.floorMod(from, Counts.INTERVAL_MICROS), end, reason);
  }
}
