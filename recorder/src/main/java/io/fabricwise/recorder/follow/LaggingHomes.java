package io.fabricwise.recorder.follow;

import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.LocalHistory;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The devices of which this node tells beside their home, because that has fallen behind on them.
 *
 * <p>A record is acknowledged by two of three holders, so a home can lack some devices' latest
 * seconds and still be the home. Its word then runs out, and every question would read those
 * devices from the store. So a holder that is well ahead tells of them too, until it hears another
 * that is as far. Followers take whichever is further. For the feed's thread.
 */
final class LaggingHomes {
  private record Told(Predicate<String> homes, Set<String> others) implements Predicate<String> {
    @Override
    public boolean test(String device) {
      return others.contains(device) || homes.test(device);
    }
  }

  private final LocalHistory store;
  private final Predicate<String> holds;
  private final Copies copies;
  private final FrameReader own;
  private Set<String> devices = Set.of();
  private long lookedAt;

  LaggingHomes(LocalHistory store, Predicate<String> holds, Copies copies, FrameReader own) {
    this.store = store;
    this.holds = holds;
    this.copies = copies;
    this.own = own;
  }

  /** Results are equal while nothing changes. */
  Predicate<String> besides(Predicate<String> homes, long now) {
    if (now - lookedAt >= FeedLimits.WITNESSED_EVERY && !copies.isSmallFabric()) {
      lookedAt = now;
      Set<String> next = new HashSet<>(devices);
      next.removeIf(device -> !holds.test(device) || !copies.of(device).isLastToldBy(own));
      for (String device : copies.liveDevicesBefore(now - FeedLimits.TOLD_BESIDE_FROM)) {
        if (holds.test(device) && !homes.test(device) && isFurtherHere(device, now)) {
          next.add(device);
        }
      }
      devices = next;
    }
    return new Told(homes, devices);
  }

  /** One that lags here too is merely late, and a {@link Witness} says so for far less. */
  private boolean isFurtherHere(String device, long now) {
    long here = store.coverage(device, StreamKind.STATE).completeThrough();
    DeviceSummary told = copies.lastTold(device);
    return told != null
        && here >= now - FeedLimits.MARK_VOUCHES_FOR
        && here - told.coverage().completeThrough() >= FeedLimits.WITNESSED_FROM;
  }
}
