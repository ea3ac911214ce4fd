package io.fabricwise.agent;

import io.fabricwise.model.Priority;
import io.fabricwise.model.StreamKind;
import org.jspecify.annotations.Nullable;

/** The delay of an agent's changes, and what gives way to them. */
final class Throttles {
  final Delay delay = new Delay();
  final Throttle counts = new Throttle(Priority.COUNTS, delay);
  final Throttle packets = new Throttle(Priority.PACKETS, delay);

  /** Null for state, which gives way to nothing. */
  @Nullable Throttle of(StreamKind kind) {
    return switch (kind) {
      case STATE -> null;
      case COUNTS -> counts;
      case PACKETS -> packets;
    };
  }
}
