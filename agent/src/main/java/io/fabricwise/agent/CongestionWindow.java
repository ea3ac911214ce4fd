package io.fabricwise.agent;

import static io.fabricwise.agent.SendLimits.LEAST_WINDOW_OF_CHANGES;
import static io.fabricwise.agent.SendLimits.MOST_QUEUE_OF_CHANGES;
import static io.fabricwise.agent.SendLimits.MOST_WINDOW_BYTES;

import io.fabricwise.model.Times;
import io.fabricwise.wire.FrameReply;

/**
 * How many bytes of changes one link may have unanswered, so that a backlog waits in the agent.
 * There it costs nothing, and makes the batches larger. In the recorders it outlasts their time
 * limits: replicas are left out and must copy, and what was saved too late is sent again.
 *
 * <p>It begins small, since a thousand agents may all have a backlog. While it is in use it doubles
 * with each prompt round trip. A slow one cuts it in proportion, and a refused frame halves it. See
 * journal/decisions/a-backlog-waits-in-the-agent.md. Confined to its lane.
 */
final class CongestionWindow {
  private static final int CAUTIOUS_GROWTH = 8;

  /** Or a refusal, which comes at once, would have the whole backlog tried at the line's rate. */
  private static final long REST_AFTER_A_REFUSAL = 100 * Times.MILLISECOND;

  private long bytes = SendLimits.LEAST_WINDOW_BYTES;
  private long leastBytes;
  private long cutAt = Long.MIN_VALUE;
  private long restsUntil = Long.MIN_VALUE;

  /** Of all replies, those to empty frames too. */
  private long quickestMicros = Long.MAX_VALUE;

  /** What rounds have taken however little was sent, as with slow disks. It falls at once. */
  private long unavoidableMicros;

  long bytes() {
    return bytes;
  }

  /** Little more is sent behind a frame that has already been awaited for too long. */
  int usableBytes(long awaitedMicros, long ticks) {
    if (ticks < restsUntil) {
      return 0;
    }
    return (int) (awaitedMicros - wayMicros() > MOST_QUEUE_OF_CHANGES ? leastBytes : bytes);
  }

  /** What a reply takes with no queue. */
  private long wayMicros() {
    return Math.max(quickestMicros, unavoidableMicros);
  }

  /** {@code streams} is the link's share of the lane's, each of which may always send a little. */
  void onAnswered(Link.Flight flight, FrameReply reply, int streams, long ticks) {
    long forEach = (long) streams * SendLimits.LEAST_WINDOW_OF_A_STREAM;
    leastBytes = Math.min(SendLimits.FRAME_BYTES, Math.max(LEAST_WINDOW_OF_CHANGES, forEach));
    bytes = Math.max(bytes, leastBytes);
    long took = ticks - flight.sentAt;
    quickestMicros = Math.min(quickestMicros, took);
    if (flight.batches.isEmpty()) {
      return;
    }
    boolean inUse = 2 * flight.unansweredWithIt >= bytes;
    if (2 * reply.getRefusalsCount() > flight.batches.size()) {
      if (inUse && flight.bytes > SendLimits.PROBE_BYTES) {
        restsUntil = ticks + REST_AFTER_A_REFUSAL;
      }
      // It would take seconds to grow again from a cut for each refusal of one spell.
      if (inUse && ticks - MOST_QUEUE_OF_CHANGES >= cutAt) {
        cutTo(Math.min(bytes / 2, fitting(took)), ticks);
      }
      return;
    }
    unavoidableMicros = Math.min(unavoidableMicros, took);
    long queued = took - wayMicros();
    if (queued <= MOST_QUEUE_OF_CHANGES && inUse) {
      long step = flight.bytes / (2 * queued < MOST_QUEUE_OF_CHANGES ? 1 : CAUTIOUS_GROWTH);
      bytes = Math.min(MOST_WINDOW_BYTES, bytes + step);
    } else if (queued > MOST_QUEUE_OF_CHANGES && flight.sentAt >= cutAt) {
      if (bytes == leastBytes) {
        unavoidableMicros = Math.min(took, SendLimits.LONGEST_WAY);
      }
      cutTo(Math.min(bytes, fitting(took)), ticks);
    }
  }

  /** The window with which a reply that took this long would have met half the longest queue. */
  private long fitting(long took) {
    return bytes * (wayMicros() + MOST_QUEUE_OF_CHANGES / 2) / Math.max(1, took);
  }

  private void cutTo(long fewer, long ticks) {
    bytes = Math.max(leastBytes, Math.max(bytes / 4, fewer));
    cutAt = ticks;
  }
}
