package io.fabricwise.recorder.follow;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Waits for the frames that were written before some time, and are still on their way. A home's
 * frames are at least a tick apart, so mostly there is none. Safe for many threads.
 */
final class FrameWait {
  private final Set<FrameReader> homes = new HashSet<>();

  synchronized void onTaken(FrameReader home) {
    homes.add(home);
    homes.removeIf(other -> home.heardAt() - other.heardAt() > FeedLimits.GIVEN_UP_AFTER);
    notifyAll();
  }

  /** A home that stays silent is given up: it is probably silent to the other nodes too. */
  synchronized void await(Predicate<FrameReader> among, long writtenBefore, long now) {
    long began = System.nanoTime();
    List<FrameReader> all = new ArrayList<>(homes);
    try {
      for (FrameReader home : all) {
        while (among.test(home) && home.heardAt() < writtenBefore - FeedLimits.TICK) {
          long patience = home.heardAt() + FeedLimits.FRAME_AWAITED_FOR - now;
          long left = TimeUnit.MICROSECONDS.toNanos(patience) - (System.nanoTime() - began);
          if (left <= 0) {
            break;
          }
          TimeUnit.NANOSECONDS.timedWait(this, left);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the node is stopping");
    }
  }
}
