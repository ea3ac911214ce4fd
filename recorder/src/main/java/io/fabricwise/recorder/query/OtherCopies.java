package io.fabricwise.recorder.query;

import com.google.common.collect.Streams;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.recorder.query.Replica.Refresh;
import io.fabricwise.recorder.query.Replica.Reply;
import io.fabricwise.recorder.query.Replica.Request;
import io.fabricwise.recorder.store.Allowance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Each node lets counts and packets go by its own budget, so one replica's {@code expired} speaks
 * for that replica alone. This asks all that are up before a question is told so, unless the
 * replica has all that any node is set to keep.
 */
final class OtherCopies {
  private static final Duration CHECK_IF_UP_EVERY = Duration.ofMillis(50);

  private final Replicas replicas;

  /** No node's age for counts or packets exceeds this. 0 until it is known. */
  volatile long longestAge;

  /** One read of a batch, and a node that holds its device. */
  private record Copy(int place, String node) {}

  OtherCopies(Replicas replicas) {
    this.replicas = replicas;
  }

  /** Replaces each result that reaches into what has expired by that of the fullest copy. */
  void improve(List<? extends Read<?>> reads, Result<?>[] results, long now) {
    List<Copy> copies = new ArrayList<>();
    for (int i = 0; i < results.length; i++) {
      Read<?> read = reads.get(i);
      if (read.stream() != StreamKind.STATE
          && mayBeKeptElsewhere(read, results[i].coverage(), now)) {
        for (String node : holdersUp(read.device())) {
          copies.add(new Copy(i, node));
        }
      }
    }
    if (copies.isEmpty()) {
      return;
    }
    Map<Integer, Copy> fullest = new TreeMap<>();
    Map<Integer, Long> least = new HashMap<>();
    ask(
        copies,
        place -> ClusterHistory.coverageOf(reads.get(place).device(), reads.get(place).stream()),
        Refresh.NONE,
        (copy, probe) -> {
          Read<?> read = reads.get(copy.place());
          long lacks = expiredMicros(read, probe.coverage());
          long best =
              least.getOrDefault(
                  copy.place(), expiredMicros(read, results[copy.place()].coverage()));
          if (!probe.coverage().lives().isEmpty() && lacks < best) {
            least.put(copy.place(), lacks);
            fullest.put(copy.place(), copy);
          }
        });
    // A check is work for the threads that carry ingest, and seldom adds anything.
    for (Refresh refresh : List.of(Refresh.NONE, Refresh.PATIENT)) {
      ask(
          List.copyOf(fullest.values()),
          reads::get,
          refresh,
          (copy, other) -> {
            Coverage atHand = results[copy.place()].coverage();
            if (isBetter(reads.get(copy.place()), other, atHand)
                && (refresh != Refresh.NONE || hasNoOtherGaps(other.coverage(), atHand))) {
              results[copy.place()] = other;
              fullest.remove(copy.place());
            }
          });
    }
  }

  /**
   * Replicas apply the age in their own time, so one is nearly always a few seconds fuller. A floor
   * that is far older than the age was set by something else, as when old history is over a budget.
   */
  private boolean mayBeKeptElsewhere(Read<?> read, Coverage coverage, long now) {
    long floor = coverage.expiredBefore();
    long age = longestAge;
    boolean isByAge = now - floor >= age && (now - floor) / 2 < age;
    return expiredMicros(
            isByAge ? Math.max(floor, read.since()) : read.since(), read.until(), coverage)
        > 0;
  }

  private static boolean hasNoOtherGaps(Coverage other, Coverage atHand) {
    return other.holes().stream()
        .allMatch(hole -> hole.reason() == Reason.EXPIRED || atHand.holes().contains(hole));
  }

  /** For a packet that one replica has called expired. */
  Lookup<Packet> find(PacketId id) {
    Request request = new Request(List.of(), List.of(), List.of(id), Refresh.NONE);
    for (String node : holdersUp(id.device())) {
      Optional<Lookup<Packet>> found =
          await(node, replicas.get(node).fetch(request))
              .map(reply -> reply.packets().getFirst())
              .filter(Lookup.Found.class::isInstance);
      if (found.isPresent()) {
        return found.get();
      }
    }
    return new Lookup.Missing<>(Reason.EXPIRED);
  }

  private List<String> holdersUp(String device) {
    return replicas.ranking().apply(device).stream().filter(replicas.up()::contains).toList();
  }

  private static boolean isBetter(Read<?> read, Result<?> other, Coverage atHand) {
    Coverage coverage = other.coverage();
    return other.hasOverflowed()
        || (coverage.began() <= atHand.began()
            && coverage.completeThrough() >= Math.min(read.until(), atHand.completeThrough())
            && expiredMicros(read, coverage) < expiredMicros(read, atHand));
  }

  private static long expiredMicros(Read<?> read, Coverage coverage) {
    return expiredMicros(read.since(), read.until(), coverage);
  }

  private static long expiredMicros(long from, long until, Coverage coverage) {
    long since = Math.max(from, coverage.began());
    long total = 0;
    for (Coverage.Hole hole : coverage.holes()) {
      if (hole.reason() == Reason.EXPIRED && hole.from() <= until && since < hole.to()) {
        total += Math.max(0, Math.min(hole.to() - 1, until) + 1 - Math.max(hole.from(), since));
      }
    }
    return total;
  }

  /** Makes one request of each node, all at once, and passes on the results that come. */
  private void ask(
      List<Copy> copies,
      IntFunction<Read<?>> readAt,
      Refresh refresh,
      BiConsumer<Copy, Result<?>> take) {
    if (copies.isEmpty()) {
      return;
    }
    RoundEvent event = new RoundEvent();
    event.begin();
    event.checked = refresh != Refresh.NONE;
    event.reads = copies.size();
    event.first = "other copies";
    Map<String, List<Copy>> byNode = new TreeMap<>();
    copies.forEach(copy -> byNode.computeIfAbsent(copy.node(), _ -> new ArrayList<>()).add(copy));
    Function<List<Copy>, Request> request =
        some ->
            new Request(
                some.stream().<Read<?>>map(copy -> readAt.apply(copy.place())).toList(),
                List.of(),
                List.of(),
                refresh);
    try (Allowance part = Allowance.current().part()) {
      Map<String, Future<Reply>> replies = new TreeMap<>();
      byNode.forEach(
          (node, some) ->
              replies.put(
                  node, part.whileCurrent(() -> replicas.get(node).fetch(request.apply(some)))));
      replies.forEach(
          (node, reply) ->
              await(node, reply)
                  .ifPresent(
                      results ->
                          Streams.forEachPair(
                              byNode.getOrDefault(node, List.of()).stream(),
                              results.results().stream(),
                              take)));
    }
    event.peersAsked = byNode.size() - (byNode.containsKey(replicas.self()) ? 1 : 0);
    event.commit();
  }

  /** Waits only while the node is up, since there is a result already. */
  private Optional<Reply> await(String node, Future<Reply> reply) {
    if (!reply.isDone()) {
      long sinceNanos = System.nanoTime();
      PeerWaits.during(() -> awaitWhileUp(node, reply));
      if (!reply.isDone()) {
        PeerWaits.onWaitedInVain(sinceNanos);
      }
    }
    return reply.state() == Future.State.SUCCESS
        ? Optional.of(reply.resultNow())
        : Optional.empty();
  }

  private void awaitWhileUp(String node, Future<Reply> reply) {
    long deadline = System.nanoTime() + PeerWaits.patience().toNanos();
    do {
      try {
        var _ = reply.get(CHECK_IF_UP_EVERY.toNanos(), TimeUnit.NANOSECONDS);
        return;
      } catch (TimeoutException _) {
        // It may be slow, or paused.
      } catch (ExecutionException _) {
        return;
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the node is stopping");
      }
    } while (replicas.up().contains(node) && System.nanoTime() - deadline < 0);
  }
}
