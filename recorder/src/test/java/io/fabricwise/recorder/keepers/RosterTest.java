package io.fabricwise.recorder.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.recorder.cluster.Membership;
import io.fabricwise.recorder.cluster.Report;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class RosterTest {
  private static final List<String> NODES = List.of("a", "b", "c", "d", "e", "f");

  @Test
  void anyKeepersBecomeTheRightOnesByStepsThatRatisTakes() {
    for (int count = 4; count <= NODES.size(); count++) {
      List<String> names = NODES.subList(0, count);
      Map<String, Report> reports = Maps.toMap(names, name -> report(name, true));
      List<ClusterMap.Member> members =
          names.stream().map(name -> new ClusterMap.Member(name, name, 7170)).toList();
      for (String drained : names) {
        ClusterMap map = Membership.drain(ClusterMap.first(members, 120), drained);
        for (Set<String> first : Sets.powerSet(new TreeSet<>(names))) {
          if (!first.isEmpty()) {
            assertThat(settle(List.copyOf(first), map, reports))
                .doesNotContain(drained)
                .hasSize(count > 5 ? 5 : 3);
          }
        }
      }
    }
  }

  @Test
  void noStepLeavesMostOfTheKeepersDown() {
    List<String> names = NODES.subList(0, 5);
    ClusterMap first =
        ClusterMap.first(
            names.stream().map(name -> new ClusterMap.Member(name, name, 7170)).toList(), 120);
    for (Set<String> down : Sets.combinations(Set.copyOf(names), 2)) {
      for (String drained : names) {
        Map<String, Report> reports = Maps.toMap(names, name -> report(name, !down.contains(name)));
        settle(names, Membership.drain(first, drained), reports);
      }
    }
  }

  private static Report report(String name, boolean up) {
    Report.Keeper keeper = new Report.Keeper(name, false, true, false);
    return new Report(up, 0, false, false, false, false, 1, 1, Set.of(), keeper, Map.of());
  }

  private static List<String> settle(
      List<String> keepers, ClusterMap map, Map<String, Report> reports) {
    List<String> next = Roster.next(keepers, map, reports);
    assertThat(2 * next.stream().filter(id -> reports.get(id).up()).count())
        .as("twice those of %s that are up", next)
        .isGreaterThan(next.size());
    long staying = next.stream().filter(keepers::contains).count();
    // The rule of Ratis's RaftConfigurationImpl.changeMajority.
    assertThat(
            next.size() - staying < staying
                || (keepers.size() == 1 && next.size() == 2 && staying == 1))
        .as("%s to %s", keepers, next)
        .isTrue();
    return next.equals(keepers) ? next : settle(next, map, reports);
  }
}
