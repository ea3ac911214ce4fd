package io.fabricwise.recorder.upkeep;

import io.fabricwise.recorder.streams.Streams;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Since when each node has been away. One that is cut off hears of no sweep, and shows records
 * until its lease is over, so no sweep begins without it before that. Safe for many threads.
 */
final class Absences {
  private final Streams streams;
  private final Map<String, Long> awaySince = new HashMap<>();

  Absences(Streams streams) {
    this.streams = streams;
  }

  /** To be called every second. */
  synchronized void note() {
    for (Streams.NodeStatus node : streams.nodes()) {
      if (node.up()) {
        awaySince.remove(node.name());
      } else {
        awaySince.putIfAbsent(node.name(), streams.now());
      }
    }
  }

  /** Fails unless every node but these has been away for so long. */
  synchronized void requireOthersAway(Set<String> present, long micros) throws IOException {
    note();
    for (Streams.NodeStatus node : streams.nodes()) {
      long now = streams.now();
      if (!present.contains(node.name())
          && Math.max(0, now - awaySince.getOrDefault(node.name(), now)) < micros) {
        throw new IOException(node.name() + " has only just gone, and may still show records");
      }
    }
  }
}
