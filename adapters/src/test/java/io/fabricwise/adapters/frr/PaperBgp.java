package io.fabricwise.adapters.frr;

import io.fabricwise.adapters.bmp.BmpMessage;
import io.fabricwise.model.Prefix;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * BGP over a paper fabric's links, with BMP. Sessions, updates and each router's two feeds all take
 * a random time, as on a busy machine.
 */
final class PaperBgp {
  private record Path(String router, String peer, String origin) {}

  private final PaperFabric fabric;
  private final Random random;
  private final int longestStep;
  private final Set<List<String>> sessions = new HashSet<>();
  private final Set<Path> paths = new HashSet<>();
  private final TreeMap<Integer, List<Runnable>> due = new TreeMap<>();
  private final TreeMap<String, Integer> lastInQueue = new TreeMap<>();
  private int tick;

  /** Starts the fabric. A step takes up to that many ticks of 10 ms. */
  PaperBgp(PaperFabric fabric, Random random, int longestStep) throws IOException {
    this.fabric = fabric;
    this.random = random;
    this.longestStep = longestStep;
    fabric.connectAll();
    for (String leaf : fabric.leaves) {
      for (String spine : fabric.spines) {
        sessions.add(List.of(leaf, spine));
        hear(spine, leaf, leaf);
        fabric.leaves.stream()
            .filter(origin -> !origin.equals(leaf))
            .forEach(origin -> hear(leaf, spine, origin));
      }
    }
    fabric.pass(Duration.ofSeconds(10));
  }

  private void hear(String router, String peer, String origin) {
    paths.add(new Path(router, peer, origin));
    fabric.bmp(router, update(new Path(router, peer, origin), true));
  }

  void cut(String leaf, String spine) {
    Prefix subnet = fabric.address(leaf, spine).withLength(31);
    sessions.remove(List.of(leaf, spine));
    for (List<String> ends : List.of(List.of(leaf, spine), List.of(spine, leaf))) {
      String router = ends.getFirst();
      String peer = ends.getLast();
      soon(router + " routes", () -> fabric.drop(router, subnet));
      soon(
          router + " bmp",
          () -> fabric.bmp(router, new BmpMessage.PeerDown(fabric.address(peer, router), 0)));
      fabric.leaves.forEach(origin -> soon(router, () -> review(new Path(router, peer, origin))));
    }
  }

  /** The session follows the carrier after that many ticks. */
  void mend(String leaf, String spine, int handshake) {
    Prefix subnet = fabric.address(leaf, spine).withLength(31);
    for (List<String> ends : List.of(List.of(leaf, spine), List.of(spine, leaf))) {
      String router = ends.getFirst();
      String peer = ends.getLast();
      soon(
          router + " routes",
          () -> fabric.set(router, subnet, Frames.route(subnet, Frames.KERNEL, List.of())));
      at(
          tick + 1 + handshake,
          () -> {
            sessions.add(List.of(leaf, spine));
            BmpMessage up =
                new BmpMessage.PeerUp(
                    fabric.address(peer, router), fabric.address(router, peer), 0);
            soon(router + " bmp", () -> fabric.bmp(router, up));
            fabric.leaves.forEach(
                origin -> soon(router, () -> review(new Path(router, peer, origin))));
          });
    }
  }

  /** Holds a router up for that many ticks, or its feed, as in "spine-1 routes". */
  void stall(String queue, int ticks) {
    lastInQueue.merge(queue, tick + ticks, Math::max);
  }

  private void review(Path path) {
    String router = path.router();
    boolean atSpine = fabric.spines.contains(router);
    boolean offered =
        atSpine
            ? sessions.contains(List.of(path.peer(), router)) && path.origin().equals(path.peer())
            : sessions.contains(List.of(router, path.peer()))
                && !path.origin().equals(router)
                && paths.contains(new Path(path.peer(), path.origin(), path.origin()));
    if (!(offered ? paths.add(path) : paths.remove(path))) {
      return;
    }
    Prefix rack = fabric.rack(path.origin());
    List<String> peers =
        (atSpine ? fabric.leaves : fabric.spines)
            .stream()
                .filter(peer -> paths.contains(new Path(router, peer, path.origin())))
                .toList();
    if (offered
        || sessions.contains(
            atSpine ? List.of(path.peer(), router) : List.of(router, path.peer()))) {
      soon(router + " bmp", () -> fabric.bmp(router, update(path, offered)));
    }
    soon(
        router + " routes",
        peers.isEmpty()
            ? () -> fabric.drop(router, rack)
            : () -> fabric.learn(router, rack, peers));
    if (atSpine) {
      fabric.leaves.forEach(
          leaf -> soon(leaf, () -> review(new Path(leaf, router, path.origin()))));
    }
  }

  private BmpMessage update(Path path, boolean offered) {
    List<Prefix> rack = List.of(fabric.rack(path.origin()));
    return new BmpMessage.Update(
        fabric.address(path.peer(), path.router()),
        true,
        offered ? List.of() : rack,
        offered ? rack : List.of(),
        List.of());
  }

  private void soon(String queue, Runnable step) {
    at(lastInQueue.merge(queue, tick + 1 + random.nextInt(longestStep), Math::max), step);
  }

  private void at(int when, Runnable step) {
    due.computeIfAbsent(when, _ -> new ArrayList<>()).add(step);
  }

  void run(int ticks) throws IOException {
    for (int i = 0; i < ticks; i++) {
      due.getOrDefault(++tick, List.of()).forEach(Runnable::run);
      fabric.readEdits().tick();
    }
  }
}
