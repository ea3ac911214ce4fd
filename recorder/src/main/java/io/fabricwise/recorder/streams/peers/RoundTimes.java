package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.store.StreamStore.Lane;
import java.util.HashMap;
import java.util.Map;

/** How long rounds take here, from the sending of a proposal to its confirmation. */
public final class RoundTimes {
  private static final long SMOOTHING = 100 * MILLISECOND;

  private final Slowest slowest = new Slowest();

  /** For each coordinator, since some may be far away. */
  private final Map<String, Long> quickest = new HashMap<>();

  private long smoothAt = Long.MIN_VALUE;
  private long sum;
  private int rounds;
  private volatile long delay;

  public void onRound(String coordinator, Lane lane, long micros) {
    slowest.note(micros);
    if (lane == Lane.STATE) {
      // A pause of this node is no measure of the load after it.
      sum += Math.min(micros - quickest.merge(coordinator, micros, Math::min), SECOND);
      rounds++;
    }
  }

  void tick(long now) {
    slowest.tick(now);
    if (now < smoothAt) {
      return;
    }
    smoothAt = now + SMOOTHING;
    long before = delay;
    delay = rounds == 0 ? before - Math.ceilDiv(before, 8) : (before + sum / rounds) / 2;
    sum = 0;
    rounds = 0;
  }

  /** See {@link io.fabricwise.model.Priority}. Safe on any thread. */
  public long delayMicros() {
    return delay;
  }

  /** A timeout that is {@code least} while rounds are quick, and grows with them. */
  public long patience(long least) {
    return slowest.patience(least);
  }
}
