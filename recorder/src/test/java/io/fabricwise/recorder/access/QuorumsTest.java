package io.fabricwise.recorder.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.fabricwise.model.Placement;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node a, in a cluster whose zones are a, b, and x with y and z. */
class QuorumsTest {
  private static final Placement ZONES =
      new Placement(
          2, List.of(List.of("a", "b", "x"), List.of("a", "b", "y"), List.of("a", "b", "z")));
  private static final List<String> PEERS = List.of("b", "x", "y", "z");

  @TempDir Path data;

  @Test
  void whileOneNodeMayCountNodesWhateverIsEnoughMeetsEveryMajority() {
    Quorums quorums = start();
    PEERS.subList(0, 3).forEach(peer -> quorums.see(peer, PEERS));
    Set<Set<String>> all = Sets.powerSet(ZONES.holders());

    for (Set<String> most : Sets.filter(all, nodes -> nodes.size() >= 3)) {
      assertThat(all)
          .filteredOn(nodes -> quorums.isQuorum(ZONES, nodes) || quorums.knowAll(ZONES, nodes))
          .isNotEmpty()
          .noneMatch(nodes -> Collections.disjoint(nodes, most));
    }
  }

  @Test
  void onceNoneDoesTheSmallZonesAreEnoughEvenAfterARestart() {
    Quorums quorums = start();
    PEERS.forEach(peer -> quorums.see(peer, PEERS));

    assertThat(start().isQuorum(ZONES, Set.of("a", "b"))).isTrue();
    assertThat(start().knowAll(ZONES, Set.of("a", "b"))).isTrue();
  }

  private Quorums start() {
    return new Quorums(data.resolve("BY_SHARDS"));
  }
}
