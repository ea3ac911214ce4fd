package io.fabricwise.experiments.walks;

import io.fabricwise.experiments.load.Tape;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** One walk. The proof and the round's count are confined to the asked node's thread. */
final class Walk {
  enum Way {
    /** The asked node fetches a level at a time. */
    LEVELS,
    /** The same, and each node adds the ancestors that it holds, as the recorder does. */
    LEVELS_WITH_ANCESTORS,
    /** Each node passes on the edges that it cannot follow, and reports to the asked node. */
    PUSHED
  }

  /** {@code crossings} is the longest chain of messages; a round trip is two. */
  record Done(Set<RecordId> vertices, int crossings, int messages, int recordsRead) {}

  private final Nodes nodes;
  private final String asked;
  private final Map<RecordId, StateRecord> proof = new HashMap<>();
  private final Set<RecordId> missing = new HashSet<>();
  private final Map<String, Set<RecordId>> reportedBy = new ConcurrentHashMap<>();
  private final AtomicInteger messages = new AtomicInteger();
  private final AtomicInteger recordsRead = new AtomicInteger();
  private final CompletableFuture<Done> done = new CompletableFuture<>();
  private int crossings;
  private int awaited;

  private Walk(Nodes nodes, String asked) {
    this.nodes = nodes;
    this.asked = asked;
  }

  static Done run(Nodes nodes, String asked, RecordId root, Way way) {
    var walk = new Walk(nodes, asked);
    walk.missing.add(root);
    nodes.send(
        asked,
        asked,
        switch (way) {
          case LEVELS -> () -> walk.fetchLevel(false);
          case LEVELS_WITH_ANCESTORS -> () -> walk.fetchLevel(true);
          case PUSHED -> () -> walk.push(asked, List.of(root), 0);
        });
    return walk.done.join();
  }

  private void fetchLevel(boolean ancestors) {
    Map<String, List<RecordId>> requests = nodes.route(asked, missing);
    awaited = requests.size();
    int depth = crossings;
    requests.forEach(
        (node, ids) ->
            send(
                asked,
                node,
                () -> {
                  var found = nodes.read(node, ids, ancestors, new HashSet<>());
                  reply(
                      node,
                      found,
                      depth + crossing(asked, node),
                      () -> {
                        if (--awaited == 0 && !missing.isEmpty()) {
                          fetchLevel(ancestors);
                        }
                      });
                }));
  }

  private void push(String from, Collection<RecordId> ids, int depth) {
    nodes
        .route(from, ids)
        .forEach(
            (node, its) -> send(from, node, () -> follow(node, its, depth + crossing(from, node))));
  }

  private void follow(String node, List<RecordId> ids, int depth) {
    Set<RecordId> reported = reportedBy.computeIfAbsent(node, _ -> new HashSet<>());
    var found = nodes.read(node, ids, true, reported);
    if (!found.isEmpty()) {
      reply(node, found, depth, () -> {});
      push(
          node,
          found.values().stream()
              .flatMap(record -> Tape.causes(record).stream())
              .filter(id -> !reported.contains(id))
              .distinct()
              .toList(),
          depth);
    }
  }

  /** The walk ends when the proof is closed, so a pushed one needs no count of its messages. */
  private void reply(String node, Map<RecordId, StateRecord> found, int depth, Runnable then) {
    recordsRead.addAndGet(found.size());
    send(
        node,
        asked,
        () -> {
          if (!proof.keySet().containsAll(found.keySet())) {
            crossings = Math.max(crossings, depth + crossing(node, asked));
          }
          proof.putAll(found);
          found.values().forEach(record -> missing.addAll(Tape.causes(record)));
          missing.removeIf(proof::containsKey);
          if (missing.isEmpty() && !done.isDone()) {
            done.complete(
                new Done(Set.copyOf(proof.keySet()), crossings, messages.get(), recordsRead.get()));
          }
          then.run();
        });
  }

  private void send(String from, String to, Runnable message) {
    messages.addAndGet(crossing(from, to));
    nodes.send(from, to, message);
  }

  private static int crossing(String from, String to) {
    return from.equals(to) ? 0 : 1;
  }
}
