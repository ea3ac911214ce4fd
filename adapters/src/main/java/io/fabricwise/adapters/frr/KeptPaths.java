package io.fabricwise.adapters.frr;

import io.fabricwise.adapters.config.ConfigWatcher.Change;
import io.fabricwise.adapters.fpm.FibRoute;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Next hops that a router still uses although the rules have given them up, as when a line is saved
 * and not yet deployed. Each is a base tuple with no source that blocks the next hop, so no answer
 * that needs the line undone is complete. It ends when the rules want the path again, or when the
 * path goes and nothing but the line can be the reason.
 */
final class KeptPaths {
  private static final String RELATION = "next_hop_kept";

  /** What else could end a path. */
  private record Surroundings(long edits, long peerEdits, boolean linkDown) {}

  private static final class Kept {
    final Surroundings atFirst;

    /** Whether BMP showed it before policy, which takes {@code soft-reconfiguration inbound}. */
    final boolean wasReceived;

    /** Whether it has left the table, for what may have been another reason. */
    boolean disputed;

    Kept(Surroundings atFirst, boolean wasReceived) {
      this.wasReceived = wasReceived;
      this.atFirst = atFirst;
    }
  }

  private final Device device;
  private final BgpModel model;
  private final Links links;
  private final Function<String, Router> routers;
  private final Map<Spot, SortedMap<String, Kept>> open = new HashMap<>();

  KeptPaths(Device device, BgpModel model, Links links, Function<String, Router> routers) {
    this.device = device;
    this.model = model;
    this.links = links;
    this.routers = routers;
  }

  /** Whether a kept path has just left the table here, and has yet to be judged. */
  boolean awaitsReview(Spot spot) {
    Router router = routers.apply(spot.router());
    return at(spot).entrySet().stream()
        .anyMatch(
            each -> !each.getValue().disputed && !router.forwardsTo(spot.prefix(), each.getKey()));
  }

  private SortedMap<String, Kept> at(Spot spot) {
    return open.getOrDefault(spot, Collections.emptySortedMap());
  }

  /** Ends those that the rules want again. True if there was any. */
  boolean closeWanted(Collection<Spot> spots) {
    boolean closed = false;
    for (Spot spot : spots) {
      for (String peer : List.copyOf(at(spot).keySet())) {
        Expected.Held path = model.at(spot).wayBy(peer);
        if (path != null) {
          close(spot, peer, path.id());
          closed = true;
        }
      }
    }
    return closed;
  }

  /** Compares a prefix that has settled with the rules. */
  void review(Spot spot) {
    Router router = routers.apply(spot.router());
    if (router.fib == null) {
      return;
    }
    Expected expected = model.at(spot);
    for (Router peer : router.neighbours) {
      Kept kept = at(spot).get(peer.name);
      if (router.forwardsTo(spot.prefix(), peer.name)) {
        if (kept != null) {
          kept.disputed = false;
        } else if (expected.removes(Router.member(spot.prefix(), peer.name).key())
            && expected.wayBy(peer.name) == null) {
          open.computeIfAbsent(spot, _ -> new TreeMap<>())
              .put(
                  peer.name,
                  new Kept(
                      surroundings(router, peer),
                      router.bmpShows(spot.prefix(), peer.name, false)));
          state(tuple(spot, peer.name, "the router kept it after its line changed"));
        }
      } else if (kept != null && !kept.disputed) {
        Optional<String> rival = rivalReason(router, peer, spot.prefix(), kept);
        if (rival.isEmpty()) {
          close(spot, peer.name, null);
        } else {
          kept.disputed = true;
          state(tuple(spot, peer.name, rival.get()));
          expected.dispute(peer.name, rival.get());
        }
      }
    }
  }

  private Surroundings surroundings(Router router, Router peer) {
    return new Surroundings(router.edits, peer.edits, links.isDown(router, peer));
  }

  private Optional<String> rivalReason(Router router, Router peer, Prefix prefix, Kept kept) {
    Optional<String> session = links.sessionName(router, peer).filter(_ -> router.rib != null);
    boolean refuses =
        session.filter(model.at(new Spot(router.name, prefix)).refusedFrom::contains).isPresent();
    boolean received = router.bmpShows(prefix, peer.name, false);
    boolean peerShouldHave = model.at(new Spot(peer.name, prefix)).selected != null;
    FibRoute upstream = peer.route(prefix);
    if (session.isPresent() && !router.hasSessionWith(peer.name)) {
      return Optional.of("its session with " + peer.name + " is down, which no line explains");
    } else if (upstream != null && upstream.protocol().equals("bgp") && !peerShouldHave) {
      return Optional.of(peer.name + " still has the route, so the saved line is not in effect");
    } else if (session.isPresent()
        && !refuses
        && received
        && !router.bmpShows(prefix, peer.name, true)) {
      return Optional.of(peer.name + " still announces the route, and no line refuses it");
    } else if (refuses && peerShouldHave && kept.wasReceived && !received) {
      return Optional.of(peer.name + " withdrew the route, which an inbound filter cannot cause");
    } else if (!surroundings(router, peer).equals(kept.atFirst)) {
      return Optional.of("it outlived its line, and went after another change");
    }
    return Optional.empty();
  }

  private void state(Tuple tuple) {
    model.apply(BgpModel.DEVICE, new Change(tuple, device.insert(tuple, null), false));
  }

  /** What comes back cites the path that is wanted again, and so the change behind that. */
  private void close(Spot spot, String peer, @Nullable RecordId wanted) {
    Tuple tuple = tuple(spot, peer, "");
    RecordId id = device.delete(tuple, null);
    model.apply(BgpModel.DEVICE, new Change(tuple, wanted == null ? id : wanted, true));
    at(spot).remove(peer);
    open.remove(spot, Map.of());
  }

  private static Tuple tuple(Spot spot, String peer, String seen) {
    return Tuple.of(
        RELATION,
        Map.of("router", spot.router(), "prefix", spot.prefix(), "peer", peer),
        Map.of("seen", seen));
  }
}
