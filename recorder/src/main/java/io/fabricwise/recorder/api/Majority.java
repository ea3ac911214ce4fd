package io.fabricwise.recorder.api;

import io.fabricwise.recorder.streams.Streams;
import java.util.List;

/** A node that does not hear most of its cluster may be behind without knowing it. */
public final class Majority {
  private Majority() {}

  public static boolean isHeardBy(Streams node) {
    List<String> up =
        node.nodes().stream().filter(Streams.NodeStatus::up).map(Streams.NodeStatus::name).toList();
    return up.size() == node.nodes().size() || node.placement().isQuorum(up::contains);
  }
}
