package io.fabricwise.recorder.cluster;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.ClusterMap.Member;
import io.fabricwise.model.ClusterMap.Shard;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a move does to the number of failure zones that a shard's copies lie in. */
final class Zones {
  private final Map<String, String> zoneOf;

  Zones(ClusterMap map) {
    zoneOf = map.members().stream().collect(Collectors.toMap(Member::name, Member::failsWith));
  }

  boolean crowds(Shard shard) {
    return count(shard.nodes().stream()) < shard.nodes().size();
  }

  /** 1, 0 or -1. */
  int gain(Shard shard, String from, String to) {
    return count(shard.nodes().stream().map(node -> node.equals(from) ? to : node))
        - count(shard.nodes().stream());
  }

  private int count(Stream<String> nodes) {
    return (int) nodes.map(zoneOf::get).distinct().count();
  }
}
