package io.fabricwise.adapters.openflow;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a switch said before a barrier's reply. */
final class News {
  record Update(Flow flow, boolean removed) {}

  final List<Update> flows = new ArrayList<>();
  final List<Port> ports = new ArrayList<>();

  /** The whole group table, if it was asked for. */
  @Nullable List<Group> groups;

  boolean groupsChanged;

  /** Whether the switch has stopped reporting changes, because they were read too slowly. */
  boolean paused;

  boolean isEmpty() {
    return flows.isEmpty() && ports.isEmpty() && groups == null && !groupsChanged;
  }
}
