package io.fabricwise.adapters.fpm;

import io.fabricwise.adapters.fpm.FibRoute.Kind;
import io.fabricwise.model.Prefix;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The numbered next hops and groups, as the kernel holds them.
 *
 * <p>When a link goes down the kernel deletes its next hops, and takes them out of every group.
 * Afterwards FRR 8 sends such a next hop again, but not its groups, which it takes to be whole. So
 * a next hop that comes twice is in no group that came in between.
 */
final class NextHops {
  /** Zebra gives an IPv6 next hop of an IPv4 route that one address, where the kernel needs it. */
  private static final List<Prefix> LINK_LOCAL =
      List.of(Prefix.parse("fe80::/10"), Prefix.parse("169.254.0.1"));

  sealed interface Hop {}

  /** The port is null where it does not matter. */
  record Direct(Kind kind, @Nullable Prefix gateway, @Nullable Port port) implements Hop {
    static Direct of(Kind kind) {
      return new Direct(kind, null, null);
    }

    boolean isUnnumbered() {
      return gateway != null && LINK_LOCAL.stream().anyMatch(range -> range.contains(gateway));
    }
  }

  /** Next hops that other messages define. They are uneven if their weights differ. */
  record Ids(List<Integer> ids, boolean uneven) implements Hop {}

  /** An interface, in one address family. */
  record Port(int index, int family) {}

  private final Map<Integer, Hop> sent = new HashMap<>();

  /** What is left of the groups that are not whole. Nothing, if that is not known. */
  private final Map<Integer, Ids> remains = new HashMap<>();

  /** The groups of the first table in which a missing member would not have shown. */
  private final Set<Integer> unchecked = new HashSet<>();

  private boolean following;

  int size() {
    return sent.size();
  }

  void remove(int id) {
    sent.remove(id);
    remains.remove(id);
    unchecked.remove(id);
  }

  /** Returns the ids that stood for something else until now. */
  Set<Integer> define(int id, Hop hop) {
    Hop before = sent.put(id, hop);
    boolean wasUnchecked = unchecked.remove(id);
    boolean mended = remains.remove(id) != null || wasUnchecked;
    if (before == null) {
      return Set.of();
    } else if (hop instanceof Ids) {
      return mended || !hop.equals(before) ? Set.of(id) : Set.of();
    }
    Set<Integer> changed = new HashSet<>(Set.of(id));
    for (int group : sent.keySet()) {
      if (held(group) instanceof Ids(List<Integer> members, boolean uneven)
          && members.contains(id)) {
        changed.add(group);
        // While the first table is being sent, a next hop that is new may come twice as well.
        if (following && hop.equals(before)) {
          remains.put(group, new Ids(members.stream().filter(each -> each != id).toList(), uneven));
        }
      }
    }
    return changed;
  }

  /**
   * Ends the first table, which shows every group as whole. A group is doubted if it is older than
   * the subnet of one of its links, or was not whole on the connection before. An unnumbered link
   * has no subnet, so its groups are unchecked.
   *
   * @return the groups that are doubted
   */
  Set<Integer> follow(NextHops earlier) {
    following = true;
    // Zebra numbers next hops as it makes them, and makes one for a subnet when its link comes up.
    Map<Port, Integer> cameUp = new HashMap<>();
    sent.forEach(
        (id, hop) -> {
          if (hop instanceof Direct(Kind kind, _, Port port) && kind == Kind.CONNECTED) {
            cameUp.merge(port, id, Math::min);
          }
        });
    sent.forEach(
        (id, hop) -> {
          if (hop instanceof Ids group
              && (flatten(List.of(group)).stream()
                      .anyMatch(member -> cameUp.getOrDefault(member.port(), id) > id)
                  || (earlier.remains.containsKey(id) && group.equals(earlier.sent.get(id))))) {
            remains.put(id, new Ids(List.of(), false));
          } else if (hop instanceof Ids group
              && group.ids().size() > 1
              && flatten(List.of(group)).stream().anyMatch(Direct::isUnnumbered)) {
            unchecked.add(id);
          }
        });
    return Set.copyOf(remains.keySet());
  }

  private @Nullable Hop held(int id) {
    Ids rest = remains.get(id);
    return rest == null ? sent.get(id) : rest;
  }

  boolean isUneven(Hop hop) {
    return hop instanceof Ids named
        && named.ids().stream().anyMatch(id -> held(id) instanceof Ids group && group.uneven());
  }

  boolean isUnsent(Hop hop) {
    return hop instanceof Ids named && !sent.keySet().containsAll(named.ids());
  }

  boolean isUnchecked(Hop hop) {
    return hop instanceof Ids named && named.ids().stream().anyMatch(unchecked::contains);
  }

  Set<Direct> flatten(List<Hop> hops) {
    Set<Direct> flat = new LinkedHashSet<>();
    hops.forEach(hop -> flatten(hop, 2, flat));
    return flat;
  }

  /** A route may name a group, but a group may not hold another. */
  private void flatten(@Nullable Hop hop, int levels, Set<Direct> flat) {
    if (hop instanceof Ids(List<Integer> ids, _) && levels > 0) {
      ids.forEach(id -> flatten(held(id), levels - 1, flat));
    } else {
      flat.add(hop instanceof Direct direct ? direct : Direct.of(Kind.UNKNOWN));
    }
  }
}
