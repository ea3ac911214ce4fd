package io.fabricwise.agent;

import io.fabricwise.model.Priority;
import io.fabricwise.model.Times;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes counts or packets give way to changes. The longer changes are delayed, the less of them may
 * be in flight, and the rest wait in the agent. Only when that has lasted, and the backlog has
 * grown, are new blocks shed. Each then lies in a gap.
 */
final class Throttle {
  /** The delay swings about the point at which the lane gives way, so a lull ends no spell. */
  private static final long LULL = Times.SECOND;

  private final Priority priority;
  private final Delay delay;
  private final AtomicLong backlog = new AtomicLong();
  private final AtomicInteger shed = new AtomicInteger();

  // Confined to the lane.
  private long beganAt;
  private long heldBackAt;
  private long backlogAtFirst;

  private volatile boolean holding;
  private volatile boolean shedding;

  Throttle(Priority priority, Delay delay) {
    this.priority = priority;
    this.delay = delay;
  }

  int windowBytes() {
    return priority.allowance(
        SendLimits.LEAST_WINDOW_BYTES, SendLimits.MOST_WINDOW_BYTES, delay.micros());
  }

  /** After each of the lane's polls. {@code anyLeft}: some stream did not fit the window. */
  void onPolled(boolean anyLeft, long ticks) {
    if (anyLeft && priority.givesWayAt(delay.micros())) {
      if (!holding) {
        beganAt = ticks;
        backlogAtFirst = backlog.get();
      }
      heldBackAt = ticks;
      holding = true;
    } else if (holding && ticks - heldBackAt >= LULL) {
      holding = false;
    }
    // What an outage has left may take long to send, and is no reason to shed while it shrinks.
    shedding =
        holding && ticks - beganAt >= SendLimits.SHED_AFTER && backlog.get() > backlogAtFirst;
  }

  void onAppended() {
    backlog.incrementAndGet();
  }

  void onAcknowledged(long blocks) {
    backlog.addAndGet(-blocks);
  }

  boolean isHolding() {
    return holding;
  }

  /** Whether a stream whose oldest block has waited this long must leave out its next. */
  boolean sheds(long waitedMicros) {
    return shedding && waitedMicros >= SendLimits.SHED_AFTER;
  }

  void onShed() {
    shed.incrementAndGet();
  }

  /** The blocks that have been left out since the last call. */
  int takeShed() {
    return shed.getAndSet(0);
  }
}
