package io.fabricwise.diagnosis.trace;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.trace.Trace.Arrival;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Location;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stops that one tracer has made. Each arrival has one: its own, or that of a row of its {@link
 * EcmpGroup}.
 *
 * <p>Invariant: a switch that has been met by name is in no row. That is how one leaves its row
 * when it changes, dies, is cited, is refused further on, or is reached another way. The row is
 * then broken, and the tracer must search again before it walks.
 */
final class StopGraph {
  /** Each new group is compared with all the others, so later ones are not split into rows. */
  private static final int MAX_GROUPS_WITH_ROWS = 64;

  private final Precedents precedents;
  private final Map<String, TracedSwitch> switches = HashMap.newHashMap(32);
  private final Map<Members, EcmpGroup> groups = new HashMap<>();

  /** The first of those, which may have rows. */
  private final List<EcmpGroup> firstGroups = new ArrayList<>();

  /** Whether a switch has been taken out of a row since the groups were last gone through. */
  private boolean hasBrokenRow;

  private record Members(List<String> names, HeaderSpace headers) {}

  private int search;
  private int stops;

  StopGraph(Precedents precedents) {
    this.precedents = precedents;
  }

  /** How many stops it has numbered. */
  int size() {
    return stops;
  }

  /** The number of the last search. */
  int search() {
    return search;
  }

  void beginSearch() {
    search++;
    hasBrokenRow = false;
  }

  /**
   * Whether this search has yet to go through a group. An arrival has one stop, whichever group
   * sends it. So groups that are reached together give up their common switches, but one that only
   * replaces another, as when a link flaps, keeps its rows.
   */
  boolean reach(EcmpGroup group) {
    if (group.search == search) {
      return false;
    }
    for (EcmpGroup other : List.copyOf(group.overlapping)) {
      if (other.search == search) {
        Sets.intersection(group.names, other.names).forEach(this::switchOf);
        group.overlapping.remove(other);
        other.overlapping.remove(group);
      }
    }
    group.search = search;
    return true;
  }

  boolean hasBrokenRow() {
    return hasBrokenRow;
  }

  /** Whether a group of the last search has to be split again, with tables of this number. */
  boolean hasOutdatedRows(int source) {
    return Iterables.any(firstGroups, it -> it.search == search && it.isOutOfDate(source));
  }

  /** Takes out of its row each switch whose packets a dead switch or a port further on refuses. */
  void setRefusedApart() {
    for (EcmpGroup group : firstGroups) {
      if (group.hasRows() && group.search == search && !hasBrokenRow) {
        group.forEachRefused(this::switchOf);
      }
    }
  }

  /** Returns whether there were any. */
  boolean giveUpRows() {
    for (EcmpGroup group : firstGroups) {
      group.mayHaveRows = false;
      breakRows(group);
    }
    return hasBrokenRow;
  }

  private void breakRows(EcmpGroup group) {
    group.source = -1;
    hasBrokenRow |= group.hasRows() && group.search == search;
  }

  /** Gives each of a group's next hops its stop. */
  void split(EcmpGroup group, TableSource tables, int source) {
    List<String> names = group.names.asList();
    SwitchClass alike =
        group.mayHaveRows && group.hasPlainModel()
            ? tables.classOf(names, requireNonNull(group.model.looks))
            : null;
    Stop[] all = new Stop[names.size()];
    group.rowsOf = null;
    List<Decision> ofTheModel = null;
    for (int from = 0, to = 0; from < all.length; from = to) {
      while (alike != null && to < all.length && alike.has(to) && !hasMet(names.get(to))) {
        to++;
      }
      if (alike == null || to == from) {
        all[to++] = stopAt(Location.of(names.get(from)), group.headers());
      } else {
        ofTheModel = requireNonNull(group.model.decided);
        Arrays.fill(all, from, to, stopOf(new EcmpGroup.Row(group, alike, ofTheModel, from, to)));
      }
    }
    group.stops = all;
    group.rowsOf = ofTheModel;
    group.source = source;
  }

  private Stop stopOf(EcmpGroup.Row row) {
    String first = row.names().getFirst();
    Stop stop =
        new Stop(new Arrival(first, row.group().headers()), new TracedSwitch(first), stops++);
    stop.row = row;
    stop.decided = row.decisionsOf(0);
    return stop;
  }

  boolean hasMet(String device) {
    return switches.containsKey(device);
  }

  /** From now on it is decided alone. */
  TracedSwitch switchOf(String device) {
    TracedSwitch known = switches.get(device);
    if (known == null) {
      known = new TracedSwitch(device);
      switches.put(device, known);
      for (EcmpGroup group : firstGroups) {
        if (group.hasRows() && group.names.contains(device)) {
          breakRows(group);
        }
      }
    }
    return known;
  }

  /** Null if some ways go to the same switch. */
  @Nullable EcmpGroup groupOf(List<Decision> ways) {
    List<String> names = new ArrayList<>(ways.size());
    ways.forEach(way -> names.add(requireNonNull(way.next())));
    Members members = new Members(names, ways.getFirst().leaving());
    EcmpGroup known = groups.get(members);
    if (known != null) {
      return known;
    }
    ImmutableSet<String> distinct = ImmutableSet.copyOf(names);
    if (distinct.size() < names.size()) {
      return null;
    }
    Stop model = stopAt(Location.of(names.getFirst()), members.headers());
    EcmpGroup group = new EcmpGroup(distinct, model, groups.size() < MAX_GROUPS_WITH_ROWS);
    groups.put(members, group);
    if (group.mayHaveRows) {
      for (EcmpGroup other : firstGroups) {
        if (other.headers().equals(group.headers())
            && !Collections.disjoint(distinct, other.names)) {
          other.overlapping.add(group);
          group.overlapping.add(other);
        }
      }
      firstGroups.add(group);
      model.isModel = true;
    }
    return group;
  }

  @SuppressWarnings("ReferenceEquality") // The precedents keep one object for equal headers.
  Stop stopAt(Location at, HeaderSpace arriving) {
    HeaderSpace own = precedents.of(arriving).headers;
    TracedSwitch on = switchOf(at.device());
    for (int i = 0; i < on.stops.size(); i++) {
      if (on.stops.get(i).arrival.headers() == own) {
        return on.stops.get(i);
      }
    }
    on.stops.add(new Stop(new Arrival(at, own), on, stops++));
    return on.stops.getLast();
  }
}
