package io.fabricwise.agent;

import io.fabricwise.model.Times;
import java.util.HashMap;
import java.util.Map;

/**
 * How much longer than at their quickest the recorders take over changes. It is the median of the
 * nodes, since one slow node is no overload. Only replies count, so neither is an outage. Written
 * by the state lane, and read by all.
 */
final class Delay {
  /** Beyond this, all that can give way has, and the estimate would only be slower to fall. */
  private static final long MOST = Times.SECOND;

  private record Estimate(long micros, long heardAt) {}

  private final Map<String, Estimate> ofNode = new HashMap<>();
  private long quickest = Long.MAX_VALUE;
  private volatile long median;

  /** A refusal may come at once, however slow the rounds are, so it only raises the estimate. */
  void onAnswered(String node, long took, boolean refused, long ticks) {
    quickest = refused ? quickest : Math.min(quickest, took);
    Estimate known = ofNode.get(node);
    long before = known == null ? 0 : known.micros();
    long sample = Math.max(0, Math.min(took - quickest, MOST));
    if (!refused || sample > before) {
      ofNode.put(node, new Estimate(before + (sample - before) / 4, ticks));
    }
  }

  void tend(long ticks) {
    ofNode.values().removeIf(each -> ticks - each.heardAt() >= SendLimits.DELAY_STALE_AFTER);
    long[] sorted = ofNode.values().stream().mapToLong(Estimate::micros).sorted().toArray();
    median = sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  long micros() {
    return median;
  }
}
