package io.fabricwise.recorder.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.fabricwise.model.Placement;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Revocations in a cluster whose zones are a, b, and x with y and z. */
class UnequalZoneQuorumsTest {
  private static final Placement ZONES =
      new Placement(
          2, List.of(List.of("a", "b", "x"), List.of("a", "b", "y"), List.of("a", "b", "z")));

  private final Revocations.Cluster cluster = new Revocations.Cluster("a", ZONES, _ -> null);

  @Test
  void theSmallZonesKnowEveryRevocationAndTheLargeOneDoesNot() {
    assertThat(cluster.knowAll(Set.of("a", "b"))).isTrue();
    assertThat(cluster.knowAll(Set.of("x", "y", "z"))).isFalse();
  }

  @Test
  void everyQuorumMeetsEveryOtherAndAllThatAreSaidToKnowAll() {
    Set<Set<String>> all = Sets.powerSet(ZONES.holders());
    for (Set<String> saved : Sets.filter(all, nodes -> ZONES.isQuorum(nodes::contains))) {
      assertThat(all)
          .filteredOn(nodes -> ZONES.isQuorum(nodes::contains) || cluster.knowAll(nodes))
          .isNotEmpty()
          .noneMatch(nodes -> Collections.disjoint(nodes, saved));
    }
  }
}
