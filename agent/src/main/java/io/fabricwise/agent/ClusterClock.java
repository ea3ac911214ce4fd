package io.fabricwise.agent;

import static io.fabricwise.model.Checks.check;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Times;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * Cluster time: a monotonic clock plus an offset measured from replies, or a time that the caller
 * sets. All of an agent's devices share it, and it never goes back, so within a process no effect
 * is stamped before its cause.
 */
final class ClusterClock {
  private static final long MOST_AHEAD = Times.SECOND;
  private static final long MOST_CALLERS_LEAD = Times.MINUTE;
  private static final long WINDOW = Times.SECOND;

  /** More than the recorders slew in a window. */
  private static final long LEAST_JUMP = 100 * Times.MILLISECOND;

  private final LongSupplier ticker;
  private final int nodes;
  private final AtomicLong latest = new AtomicLong();
  private final Map<String, Readings> readings = new TreeMap<>();
  private final CompletableFuture<Void> measured = new CompletableFuture<>();
  private volatile long offset;

  /** What the offset would be if the whole of each round trip had been spent on the way back. */
  private long mostOffset;

  /** The caller's time, or 0 when live. */
  private volatile long setTime;

  private long firstReadingAt;

  /** The last jump forwards, as when all the recorders' clocks were stepped. */
  private volatile Jump jump = new Jump(0, Long.MIN_VALUE);

  private record Jump(long offsetBefore, long settlesAt) {}

  /** One node's best readings in this window and the last. */
  private static final class Readings {
    long windowStart;
    long best;
    long bestBefore;

    /** An upper bound on the offset, from this window. */
    long most;
  }

  ClusterClock(LongSupplier ticker, int nodes, long startAt) {
    this.ticker = ticker;
    this.nodes = nodes;
    this.setTime = startAt;
  }

  long ticks() {
    return ticker.getAsLong();
  }

  boolean isLive() {
    return setTime == 0;
  }

  boolean isKnown() {
    return !isLive() || measured.isDone();
  }

  CompletableFuture<Void> measured() {
    return measured;
  }

  long now() {
    return now(ticks());
  }

  /** Only once the time {@link #isKnown is known}. */
  long now(long ticks) {
    return raiseTo(physical(ticks));
  }

  /**
   * The time by which counts and packets close. It takes a jump a little later than {@link #now}
   * does, so that what was stamped just before one is not late when it is reported.
   */
  long settled() {
    long ticks = ticks();
    long now = now(ticks);
    Jump last = jump;
    return isLive() && ticks < last.settlesAt() ? Math.min(now, ticks + last.offsetBefore()) : now;
  }

  private long physical(long ticks) {
    long set = setTime;
    return set != 0 ? set : ticks + offset;
  }

  long raiseTo(long time) {
    long seen = latest.get();
    while (time > seen && !latest.compareAndSet(seen, time)) {
      seen = latest.get();
    }
    return Math.max(time, seen);
  }

  /** Whether a node's time, from a reply that arrived at {@code ticks}, is well ahead of this. */
  boolean isBehind(long clusterTime, long ticks) {
    return isLive() && measured.isDone() && clusterTime - ticks - offset > LEAST_JUMP;
  }

  /**
   * A node whose time is past this, as a frame sent now reaches it, would show this to be behind.
   */
  long lateAfter(long ticks) {
    return ticks + offset + LEAST_JUMP;
  }

  /** Cluster time, less the ticks. */
  long offset() {
    return offset;
  }

  /**
   * The wall clock's time when the monotonic one was 0. A restored container has one of its own.
   */
  static long origin() {
    // The thread may stand still between the two readings.
    return LongStream.generate(() -> Times.of(Instant.now()) - System.nanoTime() / 1000)
        .limit(3)
        .max()
        .orElseThrow();
  }

  /** Whether stamps by these two offsets are as good as the same. */
  static boolean agree(long one, long other) {
    return Math.abs(one - other) <= LEAST_JUMP;
  }

  /** Whether this {@link #agree agrees} with some offset that the replies' round trips allow. */
  synchronized boolean mayHaveOffset(long other) {
    return agree(other, Math.max(offset, Math.min(other, mostOffset)));
  }

  long latest() {
    return latest.get();
  }

  /**
   * Refuses a caller's time that the recorders would put off for long, with all that follows it. A
   * clock that is set may be behind the times of its history, but the present is not.
   */
  void checkPlausible(long time) {
    if (time <= 0) {
      throw new BadInputException("a time must be after 1970");
    } else if (time - MOST_CALLERS_LEAD > latest.get() && measured.isDone()) {
      long present = Math.max(now(), ticks() + offset);
      if (time - MOST_CALLERS_LEAD > present) {
        throw new BadInputException(
            "%s is over a minute ahead of the cluster's time, %s. Times are in microseconds"
                .formatted(Times.format(time), Times.format(present)));
      }
    }
  }

  boolean observe(long time) {
    if (time <= latest.get()) {
      return true;
    }
    boolean plausible = isKnown() && time <= physical(ticks()) + MOST_AHEAD;
    if (plausible) {
      raiseTo(time);
    }
    return plausible;
  }

  synchronized void advanceTo(long time) {
    check(!isLive(), "this agent follows cluster time, so its clock cannot be set");
    setTime = Math.max(setTime, time);
  }

  synchronized void goLive() {
    check(measured.isDone(), "cluster time has not been measured");
    setTime = 0;
  }

  /** Takes a node's time from a reply that arrived at {@code ticks}. */
  void onReading(String node, long clusterTime, long askedAt, long ticks) {
    if (update(node, clusterTime - ticks, clusterTime - askedAt, ticks)) {
      measured.complete(null);
    }
  }

  // A reply is always late, never early. So the largest recent reading is the best, and it cannot
  // put this clock ahead of the node's. The lower median then outvotes one wrong node.
  private synchronized boolean update(String node, long reading, long most, long ticks) {
    if (readings.isEmpty()) {
      firstReadingAt = ticks;
    }
    Readings known = readings.get(node);
    if (known == null || ticks - known.windowStart >= WINDOW) {
      Readings fresh = new Readings();
      fresh.windowStart = ticks;
      fresh.best = reading;
      fresh.bestBefore = known == null ? reading : known.best;
      fresh.most = most;
      readings.put(node, fresh);
    } else if (reading > known.best) {
      known.best = reading;
      known.most = Math.min(known.most, most);
    } else if (measured.isDone()) {
      return false;
    }
    List<Readings> recent =
        readings.values().stream().filter(each -> ticks - each.windowStart < 5 * WINDOW).toList();
    long median = lowerMedian(recent, each -> Math.max(each.best, each.bestBefore));
    if (measured.isDone() && median - offset > LEAST_JUMP) {
      long before = ticks < jump.settlesAt() ? jump.offsetBefore() : offset;
      jump = new Jump(before, ticks + PacketWriter.LATENESS_MICROS);
    }
    offset = median;
    mostOffset = Math.max(median, lowerMedian(recent, each -> each.most));
    return recent.size() > nodes / 2 || ticks - firstReadingAt >= WINDOW;
  }

  private static long lowerMedian(List<Readings> all, ToLongFunction<Readings> value) {
    return all.stream().mapToLong(value).sorted().toArray()[(all.size() - 1) / 2];
  }
}
