package io.fabricwise.agent;

import io.fabricwise.model.StreamKind;
import org.jspecify.annotations.Nullable;

/** What gives way to an agent's changes. */
final class Throttles {
  final Throttle counts = new Throttle(SendLimits.MOST_QUEUE_OF_COUNTS);
  final Throttle packets = new Throttle(SendLimits.MOST_QUEUE_OF_PACKETS);

  /** Null for state, which gives way to nothing. */
  @Nullable Throttle of(StreamKind kind) {
    return switch (kind) {
      case STATE -> null;
      case COUNTS -> counts;
      case PACKETS -> packets;
    };
  }
}
