package io.fabricwise.recorder.follow;

import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.List;

/** The bytes of a coverage between nodes, without what it has forgotten. */
public final class CoverageCodec {
  private static final Reason[] REASONS = Reason.values();

  private CoverageCodec() {}

  public static void write(Wire.Out out, Coverage coverage) {
    out.unsigned(coverage.lives().size());
    for (Coverage.Life life : coverage.lives()) {
      out.unsigned(life.incarnation());
      out.signed(life.began());
      out.signed(life.completeThrough());
      out.unsigned(life.lastSeq());
    }
    out.unsigned(coverage.holes().size());
    for (Coverage.Hole hole : coverage.holes()) {
      out.signed(hole.from());
      out.signed(hole.to());
      out.unsigned(hole.reason().ordinal());
    }
    out.unsigned(coverage.reachable() ? 1 : 0);
  }

  public static Coverage read(Wire.In in) {
    List<Coverage.Life> lives = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      lives.add(new Coverage.Life(in.unsigned(), in.signed(), in.signed(), in.unsigned()));
    }
    List<Coverage.Hole> holes = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      holes.add(new Coverage.Hole(in.signed(), in.signed(), in.oneOf(REASONS)));
    }
    return new Coverage(lives, holes, in.unsigned() != 0);
  }
}
