package io.fabricwise.adapters.frr;

import static java.util.Objects.requireNonNull;

import io.fabricwise.adapters.config.ConfigWatcher.Change;
import io.fabricwise.adapters.inventory.LinkMonitor;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Infers failed links, which neither feed reports. A link has failed when its subnet has left the
 * table at both ends, no line shut either end, and its session ended with it. An unnumbered one has
 * when both ends gave up the session for want of the interface. One that has neither failed nor a
 * subnet or session to show for itself is unseen.
 */
final class Links {
  private static final String RULE = "carrier";
  private static final String CUT_OFF =
      "FRR does not report carrier: the link counts as failed because both ends lost the interface of their session, which has not come back";

  /**
   * FRR ends a session at once when the carrier goes. One that has only lost its addresses lasts
   * until its hold timer, which has at least this long to run.
   */
  private static final Duration AT_ONCE = Duration.ofSeconds(2);

  private record Ends(String a, String b) {}

  private static final class Link {
    final Set<Prefix> subnets = new HashSet<>();
    boolean down;
    boolean unseen;

    /** After a line shut it or took its address, it is not up until the routers say so. */
    boolean awaited;

    /** After a line shut an unnumbered link or its session, only a new session shows it again. */
    boolean unwanted;

    /** Since when a session has been up without the link's subnet, if one has. */
    @Nullable Long outlivedSinceNanos;
  }

  private final LinkMonitor monitor;
  private final Consumer<Change> events;
  private final Map<Ends, Link> links = new HashMap<>();

  /** The ends whose file wants an unnumbered session. */
  private final Set<Ends> peering = new HashSet<>();

  private final Map<Ends, String> sessions = new HashMap<>();
  private final LongSupplier nanos;

  /** For each subnet that a line has once disabled, the record of its latest change. */
  private final Map<Spot, RecordId> switchedBy = new HashMap<>();

  /**
   * The ends that are shut while the far end has carrier, and the records of their subnets' end.
   */
  private final Map<Ends, RecordId> shut = new HashMap<>();

  Links(LinkMonitor monitor, Consumer<Change> events, LongSupplier nanos) {
    this.nanos = nanos;
    this.monitor = monitor;
    this.events = events;
  }

  /** Follows the model's view of the interfaces. */
  void changed(Tuple tuple, boolean holds, RecordId id) {
    if (tuple.relation().equals("enabled")) {
      if (holds) {
        switchedBy.replace(Spot.of(tuple), id);
      } else {
        switchedBy.put(Spot.of(tuple), id);
      }
    } else if (tuple.relation().equals("peering")) {
      set(peering, new Ends(tuple.text("router"), tuple.text("peer")), holds);
      link(tuple.text("router"), tuple.text("peer")).unwanted |= !holds;
    } else if (tuple.relation().equals("session")) {
      Ends ends = new Ends(tuple.text("router"), tuple.text("peer"));
      if (holds) {
        sessions.put(ends, tuple.text("name"));
      } else {
        sessions.remove(ends, tuple.text("name"));
      }
    } else if (tuple.relation().equals("adjacent")) {
      Link link = link(tuple.text("router"), tuple.text("peer"));
      set(link.subnets, tuple.prefix("prefix"), holds);
      link.awaited |= !holds;
    }
  }

  private static <T> void set(Set<T> set, T item, boolean present) {
    if (present) {
      set.add(item);
    } else {
      set.remove(item);
    }
  }

  private Link link(String one, String other) {
    return links.computeIfAbsent(ends(one, other), _ -> new Link());
  }

  private static Ends ends(String one, String other) {
    return one.compareTo(other) < 0 ? new Ends(one, other) : new Ends(other, one);
  }

  boolean isDown(Router one, Router other) {
    return link(one.name, other.name).down;
  }

  /** The peer's name in the router's file, if the rules expect a session between them. */
  Optional<String> sessionName(Router router, Router peer) {
    return Optional.ofNullable(sessions.get(new Ends(router.name, peer.name)));
  }

  void check(Router router) {
    router.neighbours.forEach(peer -> check(router, peer));
  }

  private void check(Router near, Router far) {
    Link link = link(near.name, far.name);
    boolean configured =
        link.subnets.stream().anyMatch(subnet -> near.hasEnabled(subnet) && far.hasEnabled(subnet));
    boolean seen =
        link.subnets.stream()
            .anyMatch(subnet -> near.isConnectedTo(subnet) || far.isConnectedTo(subnet));
    boolean heard = near.fib != null || far.fib != null;
    link.awaited = configured ? link.awaited && !seen : link.awaited || !link.subnets.isEmpty();
    boolean inSession = near.hasSessionWith(far.name) || far.hasSessionWith(near.name);
    if (seen || !configured) {
      link.outlivedSinceNanos = null;
    } else if (heard && inSession && !link.down && link.outlivedSinceNanos == null) {
      link.outlivedSinceNanos = nanos.getAsLong();
    }
    boolean endedAtOnce =
        !inSession
            && (link.outlivedSinceNanos == null
                || nanos.getAsLong() - link.outlivedSinceNanos < AT_ONCE.toNanos());
    boolean wanted =
        peering.contains(new Ends(near.name, far.name))
            && peering.contains(new Ends(far.name, near.name));
    link.unwanted = !wanted || (link.unwanted && !inSession);
    boolean cutOff =
        !link.unwanted
            && !inSession
            && near.lostInterfaceTo(far.name)
            && far.lostInterfaceTo(near.name);
    boolean down =
        configured
            ? (heard ? !seen && !link.awaited && (link.down || endedAtOnce) : link.down)
            : cutOff;
    if (down != link.down) {
      link.down = down;
      RecordId event =
          down
              ? monitor.inferDown(near.name, far.name, configured ? evidence(link) : CUT_OFF)
              : monitor.up(near.name, far.name).orElseThrow();
      Ends ends = ends(near.name, far.name);
      Tuple failure = Tuple.of(Relations.LINK_DOWN, Map.of("a", ends.a(), "b", ends.b()), Map.of());
      events.accept(new Change(failure, event, !down));
      recordPort(near, far, down, event);
      recordPort(far, near, down, event);
    }
    boolean unseen = !down && !seen && !inSession;
    if (unseen != link.unseen) {
      link.unseen = unseen;
      recordSight(near, far, unseen);
      recordSight(far, near, unseen);
    }
  }

  /**
   * Behind a switch or a media converter, the far end of a shut interface keeps its carrier and
   * goes on sending. It takes a subnet that has settled to tell that from a far end that is heard
   * later.
   */
  void reviewShut(Spot spot, Router near) {
    RecordId line = switchedBy.get(spot);
    for (Router far : near.neighbours) {
      Set<Prefix> subnets = link(near.name, far.name).subnets;
      if (line == null
          || !subnets.contains(spot.prefix())
          || near.fib == null
          || isDown(near, far)) {
        continue;
      }
      Ends end = new Ends(near.name, far.name);
      boolean up = subnets.stream().anyMatch(near::isConnectedTo);
      if (up && shut.remove(end) != null) {
        recordPort(near, far, false, line);

      } else if (!up
          && !near.hasEnabled(spot.prefix())
          && far.isConnectedTo(spot.prefix())
          && shut.putIfAbsent(end, line) == null) {
        recordPort(near, far, true, line);
      }
    }
  }

  private static String evidence(Link link) {
    return "FRR does not report carrier: the link counts as failed because %s left the tables at both ends, with no session over it"
        .formatted(
            link.subnets.stream()
                .sorted()
                .map(Prefix::toString)
                .collect(Collectors.joining(" and ")));
  }

  /** Records the links that are down or unseen, for a router that is being restated. */
  void restate(Router router) {
    for (Router peer : router.neighbours) {
      if (link(router.name, peer.name).down) {
        recordPort(router, peer, true, monitor.down(router.name, peer.name));
      } else if (shut.containsKey(new Ends(router.name, peer.name))) {
        recordPort(router, peer, true, requireNonNull(shut.get(new Ends(router.name, peer.name))));
      } else if (link(router.name, peer.name).unseen) {
        recordSight(router, peer, true);
      }
    }
  }

  private static void recordSight(Router router, Router peer, boolean unseen) {
    if (router.recorded != null) {
      router.recorded.state(
          Tuple.of(Relations.LINK, Map.of("peer", peer.name), Map.of(Relations.UNSEEN, unseen)),
          Source.INVENTORY);
    }
  }

  private static void recordPort(Router router, Router peer, boolean down, RecordId event) {
    if (router.recorded != null) {
      Tuple port = Tuple.of(Relations.PORT_DOWN, Map.of("peer", peer.name), Map.of());
      router.recorded.derive(new Expected.Firing(port, down, RULE, List.of(event), 0));
    }
  }
}
