package io.fabricwise.recorder.follow;

import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.recorder.store.LocalHistory;
import java.util.function.Predicate;

/**
 * A holder's second word on the devices whose marks are old, which goes with its frames.
 *
 * <p>An old mark from a home may mean that the device is late, or that the home is. Whatever was
 * acknowledged is on two of three holders, so if a second holder knows no more, the device is
 * merely late, and the home's word stands however old the mark. Questions then stay on the index,
 * and none has to ask the replicas. While marks are recent there is nothing to say. For the feed's
 * thread.
 */
final class Witness {
  private final LocalHistory store;
  private final Predicate<String> holds;
  private final Copies copies;
  private long spokeAt;

  Witness(LocalHistory store, Predicate<String> holds, Copies copies) {
    this.store = store;
    this.holds = holds;
    this.copies = copies;
  }

  /** Each such device's name and coverage. Empty if it is too soon to say them again. */
  byte[] next(long now) {
    if (now - spokeAt < FeedLimits.WITNESSED_EVERY || copies.isSmallFabric()) {
      return new byte[0];
    }
    spokeAt = now;
    Wire.Out out = new Wire.Out();
    for (String device : copies.liveDevicesBefore(now - FeedLimits.WITNESSED_FROM)) {
      if (holds.test(device)) {
        out.text(device);
        CoverageCodec.write(out, store.coverage(device, StreamKind.STATE));
      }
    }
    return out.toBytes();
  }

  static void take(byte[] words, FrameReader from, long writtenAt, Copies copies) {
    for (Wire.In in = new Wire.In(words); in.remaining() > 0; ) {
      copies.of(in.text()).onSecondWord(from, CoverageCodec.read(in), writtenAt);
    }
  }

  /**
   * Whether the home lacks nothing that would change an answer: no incarnation, no gap, and no mark
   * by which the device would not count as lagging.
   */
  static boolean confirms(Coverage second, Coverage home, long time) {
    long mark = second.completeThrough();
    return second.hasSameLives(home)
        && second.holes().stream().allMatch(hole -> hole.isFloor() || home.holes().contains(hole))
        && (mark < time - FeedLimits.MARK_VOUCHES_FOR
            || mark - home.completeThrough() < FeedLimits.WITNESSED_FROM);
  }
}
