package io.fabricwise.simulator.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.simulator.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LayoutTest {
  private final Fabric fabric =
      Fabric.of(ScenarioReader.read(Path.of("../scenarios/oncall.yaml")).fabric());

  LayoutTest() throws IOException {}

  @Test
  void fewHostsEachHaveEveryTier() {
    Layout layout = Layout.ofHosts(fabric, 4);

    for (int host = 0; host < 4; host++) {
      assertThat(Arrays.stream(layout.switchesOf(host)).mapToObj(fabric::role).distinct())
          .containsExactly(Role.TOR, Role.AGG, Role.SPINE);
    }
  }

  @Test
  void ofAThousandHostsAllHaveEqualPartsAndMostHaveFewPeers() {
    Layout layout = Layout.ofHosts(fabric, 1000);

    assertThat(IntStream.range(0, 1000)).allMatch(host -> layout.switchesOf(host).length == 6);
    assertThat(IntStream.range(0, 1000).filter(host -> peers(layout, host) <= 2).count())
        .isGreaterThan(890);
  }

  private long peers(Layout layout, int host) {
    return Arrays.stream(layout.switchesOf(host))
        .mapToObj(fabric::neighbours)
        .flatMap(neighbours -> neighbours.stream().map(layout::shareOf))
        .filter(other -> other != host)
        .distinct()
        .count();
  }
}
