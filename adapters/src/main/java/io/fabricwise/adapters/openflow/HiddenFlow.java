package io.fabricwise.adapters.openflow;

import io.fabricwise.adapters.Caveats;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Records whether a flow that OpenFlow does not list outranks all others, as on a bridge that has
 * failed open. The daemon's trace shows it. Without one, counters do: table 0 goes on matching
 * packets, and none of its listed flows has counted any, since failing open flushes them.
 */
final class HiddenFlow {
  private static final Tuple FAILED_OPEN =
      Caveats.with(
          Caveats.unmodelled(
              "hidden flow", "a hidden flow above all others, as of a bridge that has failed open"),
          Relations.DIVERTS,
          true);

  /** The packets that table 0 has seen. */
  record Lookups(long matched, long missed) {}

  /** As of the previous reading, if no listed flow had counted a packet then. */
  private @Nullable Lookups uncounted;

  private boolean wantsCounters;
  private boolean overruled;
  private long lastLook;

  /** They cost the switch a walk of its flows, so they are read only while that is in doubt. */
  boolean wantsCounters() {
    return wantsCounters;
  }

  /**
   * @param traced whether the last trace met such a flow; empty if there was no trace
   * @param time a moment just before the news was asked for
   */
  void record(Device device, Optional<Boolean> traced, News news, long time) {
    wantsCounters |= lastLook == 0 || !news.flows.isEmpty();
    boolean now = traced.orElseGet(() -> byCounters(news));
    if (now && !overruled) {
      device.insertAt(lastLook == 0 ? time : lastLook + 1, FAILED_OPEN, null);
    } else if (overruled && !now) {
      device.deleteAt(time, FAILED_OPEN, null);
    }
    overruled = now;
    lastLook = time;
  }

  private boolean byCounters(News news) {
    Lookups now = news.lookups;
    if (now == null) {
      return overruled;
    }
    Lookups before = uncounted;
    uncounted = news.listedFlowsHaveCounted ? null : now;
    if (news.listedFlowsHaveCounted) {
      // A flush in the same round may have come after the reading.
      wantsCounters = !news.flows.isEmpty();
      return false;
    }
    return before == null
        ? overruled
        : now.missed() == before.missed() && (overruled || now.matched() > before.matched());
  }
}
