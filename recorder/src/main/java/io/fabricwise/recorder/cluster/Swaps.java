package io.fabricwise.recorder.cluster;

import io.fabricwise.model.ClusterMap.Shard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Evens out what the nodes are sent, by trading a busy shard of the busiest for a quiet one of
 * another. Trading keeps their numbers of shards even, so nothing moves back when the load ends.
 */
final class Swaps {
  /** A node is left alone until it has this many times the mean. */
  private static final double TOO_BUSY = 1.15;

  /** A trade must lower the busier node by this share of the mean. */
  private static final double LEAST_GAIN = 0.02;

  /** Bytes a second. Below this mean, no node is busy whatever its share. */
  private static final long IDLE_LOAD = 1 << 20;

  /**
   * Shard {@code heavy} goes from {@code busy} to {@code quiet}, and {@code light} the other way.
   */
  record Swap(String busy, int heavy, String quiet, int light) {}

  private final List<Shard> shards;
  private final Zones zones;
  private final long[] weights;
  private final Map<String, Long> loads = new TreeMap<>();

  private Swaps(
      List<Shard> shards, Zones zones, List<String> serving, Function<String, Report> reports) {
    this.shards = shards;
    this.zones = zones;
    weights = new long[shards.size()];
    serving.forEach(node -> loads.put(node, 0L));
    for (int number = 0; number < shards.size(); number++) {
      int shard = number;
      // The median, since a node that has just copied the shard has written all its history.
      long[] said =
          shards.get(shard).nodes().stream()
              .mapToLong(node -> reports.apply(node).loads().getOrDefault(shard, -1L))
              .sorted()
              .toArray();
      weights[shard] = said[said.length / 2];
      shards.get(shard).nodes().forEach(node -> loads.merge(node, weights[shard], Long::sum));
    }
  }

  /**
   * Trades between different nodes and of different shards. None unless every shard is measured.
   */
  static List<Swap> find(
      List<Shard> shards, Zones zones, List<String> serving, Function<String, Report> reports) {
    return new Swaps(shards, zones, serving, reports).find();
  }

  private List<Swap> find() {
    double mean = loads.values().stream().mapToLong(Long::longValue).average().orElse(0);
    if (mean < IDLE_LOAD || Arrays.stream(weights).anyMatch(weight -> weight < 0)) {
      return List.of();
    }
    List<String> free = new ArrayList<>(loads.keySet());
    free.sort(Comparator.comparingLong(this::load));
    Set<Integer> taken = new HashSet<>();
    List<Swap> swaps = new ArrayList<>();
    while (!free.isEmpty() && load(free.getLast()) > TOO_BUSY * mean) {
      String busy = free.removeLast();
      free.stream()
          .flatMap(quiet -> best(busy, quiet, taken).stream())
          .filter(swap -> gain(swap) >= LEAST_GAIN * mean)
          .findFirst()
          .ifPresent(
              swap -> {
                swaps.add(swap);
                free.remove(swap.quiet());
                taken.addAll(List.of(swap.heavy(), swap.light()));
              });
    }
    return swaps;
  }

  private Optional<Swap> best(String busy, String quiet, Set<Integer> taken) {
    List<Integer> back = movable(quiet, busy, taken);
    return movable(busy, quiet, taken).stream()
        .flatMap(heavy -> back.stream().map(light -> new Swap(busy, heavy, quiet, light)))
        .max(Comparator.comparingLong(this::gain));
  }

  private List<Integer> movable(String from, String to, Set<Integer> taken) {
    return IntStream.range(0, shards.size())
        .filter(number -> !taken.contains(number))
        .filter(
            number -> {
              Shard shard = shards.get(number);
              return shard.involves(from)
                  && !shard.involves(to)
                  && zones.gain(shard, from, to) >= 0;
            })
        .boxed()
        .toList();
  }

  /** How much the greater of the two nodes' loads falls. */
  private long gain(Swap swap) {
    long moved = weights[swap.heavy()] - weights[swap.light()];
    return Math.min(moved, load(swap.busy()) - load(swap.quiet()) - moved);
  }

  private long load(String node) {
    return loads.getOrDefault(node, 0L);
  }
}
