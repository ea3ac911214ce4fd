package io.fabricwise.recorder.cluster;

import static io.fabricwise.model.Times.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.ClusterMap.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  private static final Set<Integer> EVERY_SHARD =
      IntStream.range(0, 256).boxed().collect(Collectors.toSet());

  private final Set<String> dead = new HashSet<>();
  private final Map<Integer, Long> loads = new HashMap<>();
  private ClusterMap map;

  @ParameterizedTest
  @CsvSource({"3, 4", "5, 6", "5, 10", "20, 40"})
  void growingMovesOnlyWhatTheNewNodesGet(int before, int after) {
    found(before);
    IntStream.range(before, after).forEach(i -> map = Membership.add(map, member(i)));

    int moved = settle();

    assertThat(moved).isEqualTo(IntStream.range(before, after).map(i -> held("n" + i)).sum());
    assertThat(map.names()).allMatch(name -> Math.abs(held(name) - 768.0 / after) < 1);
  }

  @Test
  void aDeadNodesShardsAreSpreadOverTheOthersAndComeBackWithIt() {
    found(5);
    int its = held("n2");
    dead.add("n2");

    assertThat(settle()).isEqualTo(its);
    assertThat(map.names()).map(this::held).containsExactly(192, 192, 0, 192, 192);

    dead.clear();
    assertThat(settle()).isEqualTo(held("n2")).isBetween(153, 154);
  }

  @Test
  void aNewClusterIsLeftAlone() {
    for (int nodes = 3; nodes <= 5; nodes++) {
      found(nodes);
      assertThat(settle()).isZero();
    }
  }

  @Test
  void aLeaderThatHearsAMinorityChangesNothing() {
    found(7);
    dead.addAll(List.of("n3", "n4", "n5", "n6"));
    assertThat(Planner.next(map, reports())).isSameAs(map);
  }

  @Test
  void threeCopiesNeedThreeNodes() {
    found(3);
    assertThatThrownBy(() -> Membership.drain(map, "n0")).hasMessageContaining("add a node first");
    assertThatThrownBy(() -> Membership.remove(map, "n0")).hasMessageContaining("not drained");
  }

  @ParameterizedTest
  @CsvSource({"aabbcc, 3", "aaaabbbbcc, 3", "aaabb, 2", "aaaaabbbbbcccccddddd, 3"})
  void copiesLieInAsManyZonesAsThereAre(String zones, int spread) {
    map =
        ClusterMap.first(
            IntStream.range(0, zones.length())
                .mapToObj(i -> member(i).inZone(zones.substring(i, i + 1)))
                .toList(),
            60);
    settle();

    assertThat(map.shards()).allMatch(shard -> zonesOf(shard) == spread);
    for (Member one : map.members()) {
      assertThat(map.members())
          .filteredOn(other -> other.zone().equals(one.zone()))
          .allMatch(other -> Math.abs(held(other.name()) - held(one.name())) <= 1);
    }
  }

  @Test
  void zonesThatAreToldLaterAreUsedAndOutliveANode() {
    found(9);
    IntStream.range(0, 9).forEach(i -> map = Membership.add(map, member(i).inZone("z" + i / 3)));
    settle();
    dead.add("n4");
    settle();

    assertThat(held("n4")).isZero();
    assertThat(map.shards()).allMatch(shard -> zonesOf(shard) == 3);
  }

  @Test
  void busyShardsAreTradedUntilNoNodeHasMuchMoreThanTheMean() {
    found(40);
    settle();
    IntStream.range(0, 256).forEach(shard -> loads.put(shard, 10_000_000L));
    IntStream.range(0, 256)
        .filter(shard -> map.shards().get(shard).involves("n7"))
        .limit(8)
        .forEach(shard -> loads.put(shard, 25_000_000L));
    double mean = 3.0 * loads.values().stream().mapToLong(Long::longValue).sum() / 40;
    assertThat((double) sent("n7")).isGreaterThan(1.4 * mean);

    assertThat(settle()).isBetween(2, 40);

    assertThat(map.names())
        .allMatch(name -> sent(name) <= 1.15 * mean && Math.abs(held(name) - 19.2) < 1);
    loads.clear();
    assertThat(settle()).isZero();
  }

  @Test
  void unevenLoadsMoveNothingInAQuietCluster() {
    found(8);
    IntStream.range(0, 256).forEach(shard -> loads.put(shard, shard < 2 ? 100_000L : 10));

    assertThat(settle()).isZero();
  }

  private long zonesOf(ClusterMap.Shard shard) {
    return shard.nodes().stream()
        .map(node -> map.member(node).orElseThrow().zone())
        .distinct()
        .count();
  }

  private long sent(String name) {
    return IntStream.range(0, 256)
        .filter(shard -> map.shards().get(shard).involves(name))
        .mapToLong(shard -> loads.getOrDefault(shard, 0L))
        .sum();
  }

  private void found(int nodes) {
    map = ClusterMap.first(IntStream.range(0, nodes).mapToObj(PlannerTest::member).toList(), 60);
  }

  private static Member member(int number) {
    return new Member("n" + number, "host", 1 + number);
  }

  /** Every copy arrives at once. Returns how many were moved. */
  private int settle() {
    int moved = 0;
    for (ClusterMap next = Planner.next(map, reports());
        !next.equals(map);
        next = Planner.next(map, reports())) {
      map = next;
      long version = next.version();
      assertThat(version).isLessThan(200);
      assertThat(next.shards()).allMatch(shard -> Set.copyOf(shard.nodes()).size() == 3);
      moved += (int) next.shards().stream().filter(shard -> shard.epoch() == version).count();
    }
    return moved;
  }

  private Map<String, Report> reports() {
    Map<String, Report> reports = new HashMap<>();
    for (String name : map.names()) {
      boolean up = !dead.contains(name);
      reports.put(
          name,
          new Report(
              up,
              up ? 0 : MINUTE,
              false,
              false,
              false,
              false,
              map.version(),
              1,
              EVERY_SHARD,
              Report.Keeper.NONE,
              loads));
    }
    return reports;
  }

  private int held(String name) {
    return (int) map.shards().stream().filter(shard -> shard.involves(name)).count();
  }
}
