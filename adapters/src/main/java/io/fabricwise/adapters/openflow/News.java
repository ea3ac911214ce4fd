package io.fabricwise.adapters.openflow;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a switch said before a barrier's reply. */
final class News {
  /**
   * @param expired whether the switch removed it by itself, for its age or to make room
   */
  record Update(Flow flow, boolean removed, boolean expired) {}

  final List<Update> flows = new ArrayList<>();
  final List<Port> ports = new ArrayList<>();

  /** The whole group table, if it was asked for. */
  @Nullable List<Group> groups;

  boolean groupsChanged;

  /** Whether the switch is set to drop every fragment of an IP packet. */
  boolean dropsFragments;

  /** Tables that have evicted a flow. The monitor does not report the flow that took its place. */
  final SortedSet<Integer> evicting = new TreeSet<>();

  /** Whether the switch has stopped reporting changes, because they were read too slowly. */
  boolean paused;

  boolean isEmpty() {
    return flows.isEmpty() && ports.isEmpty() && groups == null && !groupsChanged;
  }
}
