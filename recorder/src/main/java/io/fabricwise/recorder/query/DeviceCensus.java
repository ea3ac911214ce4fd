package io.fabricwise.recorder.query;

import com.google.common.collect.Sets;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.wire.DeviceNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the cluster's devices. What was acknowledged is on two of a shard's nodes, so "there are no
 * others" takes two that have caught up on the shard, or else all that hold it, under one map. What
 * they hold and have not confirmed, as after a crash, is checked device by device.
 */
final class DeviceCensus {
  /** A new map reaches every node that can take it well within this time. */
  private static final Duration MAP_PATIENCE = Duration.ofSeconds(1);

  private static final Duration WAIT_FOR_DAMAGE = Duration.ofMillis(400);
  private static final Duration PAUSE = Duration.ofMillis(20);

  private record Reply(String node, @Nullable DeviceNames devices) {}

  private final Streams streams;
  private final Replicas replicas;
  private final Set<String> confirmed = new TreeSet<>();
  private final Set<String> unconfirmed = new TreeSet<>();
  private final @Nullable ObjIntConsumer<String> damage;
  private boolean mapsDiffered;

  private DeviceCensus(
      Streams streams, Replicas replicas, @Nullable ObjIntConsumer<String> damage) {
    this.damage = damage;
    this.streams = streams;
    this.replicas = replicas;
  }

  static ClusterHistory.Devices take(
      Streams streams,
      Replicas replicas,
      ClusterHistory history,
      @Nullable ObjIntConsumer<String> damage) {
    DeviceCensus census = new DeviceCensus(streams, replicas, damage);
    try {
      long deadline = System.nanoTime() + MAP_PATIENCE.toNanos();
      boolean witnessed = census.askAll();
      while (!witnessed && census.mapsDiffered && System.nanoTime() < deadline) {
        Thread.sleep(PAUSE);
        witnessed = census.askAll();
      }
      boolean decided = census.checkUnconfirmed(history);
      return new ClusterHistory.Devices(List.copyOf(census.confirmed), witnessed && decided);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the node is stopping");
    }
  }

  /** Returns once every shard has its witnesses, so that a paused node costs next to nothing. */
  private boolean askAll() throws InterruptedException {
    mapsDiffered = false;
    long deadline = System.nanoTime() + Gather.LIMIT.toNanos();
    Streams.Witness own;
    try {
      own = streams.witness().get(Gather.LIMIT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException stuck) {
      return false;
    }
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    List<String> asked = replicas.up();
    for (String node : asked) {
      var _ =
          replicas
              .get(node)
              .devices()
              .whenComplete((devices, _) -> replies.add(new Reply(node, devices)));
    }
    Map<String, Set<Integer>> caughtUp = new HashMap<>();
    boolean witnessed = false;
    for (int left = asked.size(); left > 0; left--) {
      Reply reply = replies.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (reply == null) {
        break;
      }
      DeviceNames devices = reply.devices();
      if (devices != null) {
        if (damage != null) {
          damage.accept(reply.node(), devices.getDamagedBlocks());
        }
        confirmed.addAll(devices.getNamesList());
        unconfirmed.addAll(devices.getUnconfirmedList());
        if (devices.getMapVersion() == own.placement().version()) {
          caughtUp.put(reply.node(), Set.copyOf(devices.getCaughtUpList()));
        } else {
          mapsDiffered = true;
        }
      }
      if (!witnessed && shards(own).allMatch(shard -> isWitnessed(shard, own, caughtUp))) {
        witnessed = true;
        deadline = System.nanoTime() + (damage == null ? 0 : WAIT_FOR_DAMAGE.toNanos());
      }
    }
    return witnessed;
  }

  private static IntStream shards(Streams.Witness own) {
    return IntStream.range(0, own.holders().size());
  }

  private static boolean isWitnessed(
      int shard, Streams.Witness own, Map<String, Set<Integer>> caughtUp) {
    List<String> nodes = own.placement().shards().get(shard);
    long witnesses =
        nodes.stream()
            .filter(node -> caughtUp.getOrDefault(node, Set.of()).contains(shard))
            .count();
    return witnesses >= Math.max(1, nodes.size() - 1)
        || caughtUp.keySet().containsAll(own.holders().get(shard));
  }

  /** Adds those that turn out to be confirmed, and says whether that is known of them all. */
  private boolean checkUnconfirmed(ClusterHistory history) {
    List<Read<?>> reads = new ArrayList<>();
    for (String device : Sets.difference(unconfirmed, confirmed)) {
      for (StreamKind kind : StreamKind.values()) {
        reads.add(ClusterHistory.coverageOf(device, kind));
      }
    }
    List<Result<Object>> results = history.<Object>readCertain(reads);
    Set<String> undecided = new HashSet<>();
    for (int i = 0; i < reads.size(); i++) {
      Coverage coverage = results.get(i).coverage();
      if (!coverage.lives().isEmpty()) {
        confirmed.add(reads.get(i).device());
      } else if (!coverage.reachable()) {
        undecided.add(reads.get(i).device());
      }
    }
    return confirmed.containsAll(undecided);
  }
}
