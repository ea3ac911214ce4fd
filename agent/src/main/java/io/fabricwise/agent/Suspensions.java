package io.fabricwise.agent;

import io.fabricwise.model.Times;
import io.fabricwise.wire.FrameReply;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out afterwards that the agent's machine stood still, so that its stamps have been too
 * early. No clock of the machine need show that. It shows in two exchanges with one recorder: more
 * of its uptime lies between them than passed here from the first frame to the second reply. Slow
 * replies, a stepped clock and a restarted recorder cannot have that effect.
 *
 * <p>Recorders that stood still too cannot show it. Then the machine's {@link SleepMeter} can, or a
 * leap of most recorders' wall clocks, which nothing tells from a pause of them all. The stamps are
 * early until the recorders have made up for it.
 *
 * <p>Until replies have <em>vouched</em> for a stamp, a mark passes it only under a {@link
 * io.fabricwise.wire.Proviso}. So no question sees a misdated change as complete before its gap.
 *
 * <p>Confined to the state lane, except for {@link #misdatedSince} and {@link #vouchedThrough}.
 */
final class Suspensions {
  static final String REASON = "the agent's machine was suspended";

  /** Two monotonic clocks drift apart by less than one part in this many. */
  private static final int DRIFT_DIVISOR = 1000;

  /** After this the recorders have all had their say, so the one that was ahead is outvoted. */
  private static final long PATIENCE = 5 * Times.SECOND;

  /** The longest that recorders take to reach their wall clocks, which is by slewing. */
  private static final long PATIENCE_AFTER_SLEEP = 30 * Times.SECOND;

  /** The clock is right again at {@code dueOffset}. */
  private record Sleep(long dueOffset, OptionalLong firstReplyAt) {}

  private record Exchange(long sentAt, long stampAtSending, long uptime, int wallLeaps) {}

  private record Witness(long vouched, long heardAt) {}

  private final ClusterClock clock;
  private final LongSupplier sleepMeter;
  private final Runnable onChange;
  private final Consumer<Span> onEnd;
  private final Map<String, Exchange> latest = new HashMap<>();
  private final Map<String, Witness> witnesses = new HashMap<>();
  private volatile OptionalLong misdatedSince = OptionalLong.empty();
  private volatile long vouchedThrough;

  // The last reply that showed a suspension.
  private long clusterTime;
  private long receivedAt;

  // At the last look at the meter.
  private long slept;
  private long stampWhileAwake;

  private @Nullable Sleep sleep;

  /**
   * @param onChange is run whenever {@link #misdatedSince} has changed
   * @param onEnd hears, just before that is cleared, the span from then to the corrected present
   */
  Suspensions(
      ClusterClock clock, LongSupplier sleepMeter, Runnable onChange, Consumer<Span> onEnd) {
    this.sleepMeter = sleepMeter;
    slept = sleepMeter.getAsLong();
    this.onEnd = onEnd;
    this.clock = clock;
    this.onChange = onChange;
  }

  /** While the clock is known to be behind: the first stamp that may be too early. */
  OptionalLong misdatedSince() {
    return misdatedSince;
  }

  /** Each change up to this stamp is dated rightly, or its stream has the record of its gap. */
  long vouchedThrough() {
    return clock.isLive() ? vouchedThrough : Long.MAX_VALUE;
  }

  /** Whether the machine has slept since the last look. If so, the gaps for that are now open. */
  boolean lookForSleep() {
    long since = stampWhileAwake;
    stampWhileAwake = clock.latest();
    long before = slept;
    slept = sleepMeter.getAsLong();
    if (slept == before || !clock.isLive() || !clock.isKnown()) {
      return false;
    }
    long offset = sleep == null ? clock.offset() : Math.max(clock.offset(), sleep.dueOffset());
    sleep = new Sleep(offset + slept - before, OptionalLong.empty());
    doubtFrom(since);
    return true;
  }

  /** Before the clock takes the reply's time, since marks could then pass what was misdated. */
  void onExchange(String node, Link.Flight flight, Link.Reply reply) {
    FrameReply message = reply.message();
    boolean behind = clock.isBehind(message.getClusterTime(), reply.ticks());
    Exchange before =
        message.getUptime() == 0
            ? null
            : latest.put(
                node,
                new Exchange(
                    flight.sentAt,
                    flight.stampAtSending,
                    message.getUptime(),
                    message.getWallLeaps()));
    long here = before == null ? 0 : reply.ticks() - before.sentAt();
    boolean stoodStill =
        before != null && message.getUptime() - before.uptime() > here + here / DRIFT_DIVISOR;
    long wallTime = message.getClusterTime() + message.getWallLead();
    if ((message.getWallLead() > 0
            || (before != null && message.getWallLeaps() > before.wallLeaps()))
        && clock.isBehind(wallTime, reply.ticks())) {
      long due =
          Math.max(wallTime - reply.ticks(), sleep == null ? Long.MIN_VALUE : sleep.dueOffset());
      sleep = new Sleep(due, OptionalLong.empty());
      doubtFrom(vouchedThrough + 1);
    }
    boolean vouches =
        !message.getTimeInDoubt()
            && (!behind || (before != null && !stoodStill && misdatedSince.isEmpty()));
    heard(node, vouches ? flight.stampAtSending - 1 : 0, reply.ticks());
    if (before != null && stoodStill && behind) {
      clusterTime = message.getClusterTime();
      receivedAt = reply.ticks();
      if (sleep != null && clusterTime - receivedAt < sleep.dueOffset()) {
        // This one was awake, and knows the length better than a sleeping machine's clock.
        sleep = new Sleep(clusterTime - receivedAt, sleep.firstReplyAt());
      }
      doubtFrom(before.stampAtSending());
    }
  }

  private void doubtFrom(long stamp) {
    if (stamp < misdatedSince.orElse(Long.MAX_VALUE)) {
      misdatedSince = OptionalLong.of(stamp);
      onChange.run();
    }
  }

  /** One recorder may share the machine, and its old time. So it takes two, if two answer. */
  private void heard(String node, long vouched, long ticks) {
    witnesses.merge(
        node,
        new Witness(vouched, ticks),
        (old, fresh) -> new Witness(Math.max(old.vouched(), vouched), ticks));
    witnesses.values().removeIf(each -> ticks - each.heardAt() > PATIENCE);
    long[] stamps = witnesses.values().stream().mapToLong(Witness::vouched).sorted().toArray();
    vouchedThrough = Math.max(vouchedThrough, stamps[Math.max(0, stamps.length - 2)]);
  }

  /** Ends a suspension's aftermath, if the clock has been put right. */
  void tend(long ticks) {
    if (sleep != null) {
      long due = sleep.dueOffset();
      long firstReplyAt = sleep.firstReplyAt().orElse(ticks);
      boolean awaited =
          clock.isBehind(ticks + due, ticks) && ticks - firstReplyAt < PATIENCE_AFTER_SLEEP;
      sleep = awaited ? new Sleep(due, OptionalLong.of(firstReplyAt)) : null;
    }
    if (misdatedSince.isPresent()
        && sleep == null
        && (!clock.isBehind(clusterTime, receivedAt) || ticks - receivedAt >= PATIENCE)) {
      onEnd.accept(new Span(misdatedSince.getAsLong(), clock.now() + 1));
      misdatedSince = OptionalLong.empty();
      onChange.run();
    }
  }
}
