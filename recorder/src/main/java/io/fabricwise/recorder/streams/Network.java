package io.fabricwise.recorder.streams;

import io.fabricwise.wire.peer.PeerMessage;

/** One-way links to the other nodes. A link keeps its order, and may lose messages. */
public interface Network {
  /** Bulk never queues in front of an acknowledgement, and nothing in front of a ping. */
  enum Link {
    STATE,
    PACKETS,
    REPAIR,
    PINGS
  }

  /** Never blocks. Returns false, and drops the message, if the link's queue is full. */
  boolean send(String peer, Link link, PeerMessage message);

  /**
   * Whether the peer has closed the link of pings, and has since neither refused a connection nor
   * answered a ping. It is then running, and has given this node up for dead.
   */
  default boolean hasHungUp(String peer) {
    return false;
  }

  /** The peer has answered the ping that bore this time. */
  default void answered(String peer, long pingSentAt) {}
}
