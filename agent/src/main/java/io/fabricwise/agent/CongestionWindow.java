package io.fabricwise.agent;

import static io.fabricwise.agent.SendLimits.LEAST_WINDOW_OF_CHANGES;
import static io.fabricwise.agent.SendLimits.MOST_QUEUE_OF_CHANGES;
import static io.fabricwise.agent.SendLimits.MOST_WINDOW_BYTES;

import io.fabricwise.wire.FrameReply;

/**
 * How many bytes of changes one link may have unanswered, so that a backlog waits in the agent.
 * There it costs nothing, and makes the batches larger. In the recorders it outlasts their time
 * limits: replicas are left out and must copy, and what was saved too late is sent again.
 *
 * <p>A window that is in use doubles with each prompt round trip. A slow one cuts it in proportion.
 * See journal/decisions/a-backlog-waits-in-the-agent.md. Confined to its lane.
 */
final class CongestionWindow {
  private static final int CAUTIOUS_GROWTH = 8;

  private long bytes = SendLimits.FRAME_BYTES;

  /** What a reply takes with no queue. It is 0 until one has come. */
  private long wayMicros;

  private long cutAt = Long.MIN_VALUE;

  /** Nothing more is sent behind a frame that has already been awaited for too long. */
  int bytes(long awaitedMicros) {
    return awaitedMicros - wayMicros > MOST_QUEUE_OF_CHANGES ? 0 : (int) bytes;
  }

  void onAnswered(Link.Flight flight, FrameReply reply, long ticks) {
    long took = ticks - flight.sentAt;
    boolean refused = reply.getRefusalsCount() > 0;
    if (!refused && (wayMicros == 0 || took < wayMicros)) {
      wayMicros = Math.max(1, took);
    }
    // A refusal comes at once, however long the queue is that caused it.
    boolean turnedAway = 2 * reply.getRefusalsCount() > flight.batches.size();
    long queued = (turnedAway ? Math.max(took, reply.getReplicaLag()) : took) - wayMicros;
    if (queued > MOST_QUEUE_OF_CHANGES) {
      onSlow(flight, wayMicros + queued, refused, ticks);
    } else if (!refused && 2 * flight.unansweredWithIt >= bytes) {
      long step = flight.bytes / (2 * queued < MOST_QUEUE_OF_CHANGES ? 1 : CAUTIOUS_GROWTH);
      bytes = Math.min(MOST_WINDOW_BYTES, bytes + step);
    }
  }

  private void onSlow(Link.Flight flight, long took, boolean refused, long ticks) {
    if (flight.sentAt < cutAt || flight.batches.isEmpty()) {
      return;
    } else if (bytes == LEAST_WINDOW_OF_CHANGES && !refused) {
      // Sending less has not helped, as with slow disks.
      wayMicros = Math.min(took, SendLimits.LONGEST_WAY);
    }
    long inProportion = bytes * (wayMicros + MOST_QUEUE_OF_CHANGES / 2) / took;
    bytes = Math.max(LEAST_WINDOW_OF_CHANGES, Math.max(bytes / 4, Math.min(bytes, inProportion)));
    cutAt = ticks;
  }
}
