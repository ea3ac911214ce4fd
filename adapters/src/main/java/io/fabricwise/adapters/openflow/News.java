package io.fabricwise.adapters.openflow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a switch said before a barrier's reply. */
final class News {
  static final int ALL_GROUPS = -4;

  /**
   * @param expired whether the switch removed it by itself, for its age or to make room
   */
  record Update(Flow flow, boolean removed, boolean expired) {}

  final List<Update> flows = new ArrayList<>();
  final List<Port> ports = new ArrayList<>();

  /** The whole group table, if it was asked for. */
  @Nullable List<Group> groups;

  /** Whether a group or a meter was written. They are listed together. */
  boolean groupsChanged;

  /** With {@link #groups}: each meter's checksum, by its id. */
  final Map<String, String> meters = new TreeMap<>();

  /** With {@link #groups}: the fields that a group hashes whole, if it names any. */
  Map<String, Set<Integer>> hashFields = Map.of();

  final List<Integer> metersWritten = new ArrayList<>();

  /** The id of the group of each write that the switch forwarded. */
  final List<Integer> groupsWritten = new ArrayList<>();

  /** Whether the switch is set to drop every fragment of an IP packet. */
  boolean dropsFragments;

  /** Null unless table 0's counters were asked for. */
  HiddenFlow.@Nullable Lookups lookups;

  /** With {@link #lookups}: whether any flow of table 0 has counted a packet. */
  boolean listedFlowsHaveCounted;

  /** Null unless they are new. */
  OldSettings.@Nullable Values oldSettings;

  /** Tables that have evicted a flow. The monitor does not report the flow that took its place. */
  final SortedSet<Integer> evicting = new TreeSet<>();

  /** Whether the switch has stopped reporting changes, because they were read too slowly. */
  boolean paused;

  boolean isEmpty() {
    return flows.isEmpty()
        && ports.isEmpty()
        && groups == null
        && !groupsChanged
        && oldSettings == null;
  }

  /**
   * The ports' states, without those in which one was only not live on its way down or up.
   *
   * @param before finds a port by its number, as it was before this news
   */
  List<Port> settledPorts(Function<String, Optional<Port>> before) {
    Map<String, Port> next = new HashMap<>();
    List<Port> settled = new ArrayList<>();
    for (Port port : ports.reversed()) {
      Port after = next.put(port.number(), port);
      boolean wasSending = before.apply(port.number()).filter(Port::sends).isPresent();
      if (!port.suspected() || after == null || (wasSending && after.sends())) {
        settled.add(port);
      }
    }
    return settled.reversed();
  }

  /**
   * Whether an entry or a port came into a state and left it again, so that nothing says how long
   * it lasted. The functions give them as they were before this news.
   */
  boolean hidesAState(
      Function<Flow.Key, Optional<Flow>> flowBefore, Function<String, Optional<Port>> portBefore) {
    return changesTwice(
            flows,
            update -> update.flow().key(),
            update -> update.removed() ? Optional.empty() : Optional.of(update.flow()),
            flowBefore)
        || changesTwice(
            settledPorts(portBefore),
            Port::number,
            Port::passage,
            number -> portBefore.apply(number).map(Port::passage).orElse(Port.Passage.NONE))
        || Set.copyOf(groupsWritten).size() < groupsWritten.size()
        || Set.copyOf(metersWritten).size() < metersWritten.size()
        || (groupsWritten.size() > 1 && groupsWritten.contains(ALL_GROUPS));
  }

  private static <U, K, S> boolean changesTwice(
      List<U> updates, Function<U, K> keyOf, Function<U, S> stateOf, Function<K, S> before) {
    Map<K, S> changed = new HashMap<>();
    for (U update : updates) {
      K key = keyOf.apply(update);
      S state = stateOf.apply(update);
      S first = changed.get(key);
      if (first != null && !first.equals(state)) {
        return true;
      } else if (!state.equals(before.apply(key))) {
        changed.put(key, state);
      }
    }
    return false;
  }
}
