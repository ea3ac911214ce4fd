package io.fabricwise.recorder.api;

import io.fabricwise.recorder.streams.Streams;
import java.util.List;

/** A node that does not hear most of its cluster may be behind without knowing it. */
public final class Majority {
  private Majority() {}

  public static boolean isHeardBy(Streams node) {
    List<Streams.NodeStatus> nodes = node.nodes();
    return 2 * nodes.stream().filter(Streams.NodeStatus::up).count() > nodes.size();
  }
}
