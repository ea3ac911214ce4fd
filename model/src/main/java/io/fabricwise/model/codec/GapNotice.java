package io.fabricwise.model.codec;

import io.fabricwise.model.packet.Counts;
import java.util.List;

/**
 * A counts block which says that the marks after it pass a gap. The gap's record is in the state
 * stream, which a replica copies apart. The block is one microsecond in which no packet passed, so
 * a release that knows no notices takes it too.
 */
public final class GapNotice {
  private GapNotice() {}

  public static byte[] at(long time) {
    return new CountsBlock(List.of(), List.of(row(time))).encode();
  }

  /** Of a counts block at an offset in the array. A real block may look like one, harmlessly. */
  public static boolean mayBe(byte[] bytes, int offset) {
    BlockHeader.Summary block = BlockHeader.Summary.at(bytes, offset);
    return block.to() - block.from() == 1 && block.pairs() == 0;
  }

  /** Its row is left out of every read. */
  static boolean is(Counts.TransitRow row) {
    return row.to() - row.from() == 1 && row.equals(row(row.from()));
  }

  private static Counts.TransitRow row(long time) {
    return new Counts.TransitRow(time, time + 1, 0, 0, 0);
  }
}
