package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.streams.Streams.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Whether a neighbour will soon copy the packets that are being written. Those then go through the
 * page cache. Otherwise each peer would read all that it wrote meanwhile back from its disk, block
 * by block. See journal/decisions/recording-by-cause.md. Confined to the loop.
 */
public final class Absences {
  /** Caching costs CPU, which is scarcest in the first seconds of a fault. */
  static final long CACHED_FROM = 6 * SECOND;

  /** A restart or an upgrade is over by then, and memory would not hold much more. */
  static final long CACHED_UNTIL = 2 * MINUTE;

  private static final class Absence {
    final long since;
    boolean lasted;

    Absence(long since) {
      this.since = since;
    }
  }

  /** Of the nodes that have been down, until they have caught up. */
  private final Map<String, Absence> absences = new HashMap<>();

  public boolean awaitsACopy(List<NodeStatus> nodes, Set<String> neighbours, long now) {
    absences.keySet().retainAll(neighbours);
    boolean awaits = false;
    for (NodeStatus node : nodes) {
      Absence absence = absences.get(node.name());
      if (absence == null) {
        if (!node.up() && neighbours.contains(node.name())) {
          absences.put(node.name(), new Absence(now));
        }
      } else if (node.up() && (node.hasItsOwn() || !absence.lasted)) {
        absences.remove(node.name());
      } else {
        absence.lasted = now - absence.since >= CACHED_FROM;
        awaits |= absence.lasted && now - absence.since < CACHED_UNTIL;
      }
    }
    return awaits;
  }
}
