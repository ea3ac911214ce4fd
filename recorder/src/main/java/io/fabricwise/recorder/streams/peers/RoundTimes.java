package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import com.google.common.math.LongMath;
import io.fabricwise.model.Baseline;
import io.fabricwise.recorder.store.StreamStore.Lane;
import java.util.HashMap;
import java.util.Map;

/** How long rounds take here, from the sending of a proposal to its confirmation. */
public final class RoundTimes {
  /** As a coordinator: this node, where it writes only after a peer's vote, and waits for none. */
  public static final String HELD_BACK = "";

  private static final long SMOOTHING = 100 * MILLISECOND;

  private final Slowest slowest = new Slowest();

  /** For each coordinator, since some may be far away. */
  private final Map<String, Baseline> baselines = new HashMap<>();

  private final Baseline farthest = new Baseline();

  private long smoothAt = Long.MIN_VALUE;
  private long sum;
  private int rounds;
  private volatile long delay;
  private volatile long longerWay;

  private Baseline baselineOf(String coordinator) {
    return baselines.computeIfAbsent(coordinator, _ -> new Baseline());
  }

  public void onRound(String coordinator, Lane lane, long micros) {
    slowest.note(micros);
    if (lane == Lane.STATE) {
      // A pause of this node is no measure of the load after it.
      sum += Math.min(baselineOf(coordinator).onExchange(micros), SECOND);
      rounds++;
    }
  }

  /** {@code farthestPing} is the latest round trip to the most distant live peer. */
  void tick(long now, long farthestPing) {
    slowest.tick(now);
    if (now < smoothAt) {
      return;
    }
    smoothAt = now + SMOOTHING;
    baselines.values().forEach(each -> each.onEcho(farthestPing, now));
    var _ = farthest.onExchange(farthestPing);
    farthest.onEcho(farthestPing, now);
    longerWay = baselines.values().stream().mapToLong(Baseline::lengthening).max().orElse(0);
    long before = delay;
    delay = rounds == 0 ? before - Math.ceilDiv(before, 8) : (before + sum / rounds) / 2;
    sum = 0;
    rounds = 0;
  }

  /** See {@link io.fabricwise.model.Priority}. Safe on any thread. */
  public long delayMicros() {
    return delay;
  }

  /** The greatest {@link Baseline#lengthening}. Safe on any thread. */
  public long longerWayMicros() {
    return longerWay;
  }

  /**
   * No less than a trip to any peer and a sync take when nothing is overloaded. The highest long
   * before the first round.
   */
  public long longestWay() {
    return baselines.values().stream()
        .mapToLong(round -> LongMath.saturatedAdd(round.micros(), farthest.micros()))
        .max()
        .orElse(Long.MAX_VALUE);
  }

  /** A timeout that is {@code least} while rounds are quick, and grows with them. */
  public long patience(long least) {
    return slowest.patience(least);
  }
}
