package io.fabricwise.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ScalingTest {
  private final Scenario tenfold = ScenarioReader.read(Path.of("../scenarios/tenfold.yaml"));

  @Test
  void twoZonesOfTenHaveAFifthOfEverything() {
    Scenario two = Scaling.toZones(tenfold, 2);

    assertThat(two.fabric().switches()).isEqualTo(12_064);
    assertThat(two.recorders().count()).isEqualTo(10);
    assertThat(two.changeRate().peakPerSecond()).isEqualTo(800_000);
    assertThat(two.traffic().packetsPerSecond()).isEqualTo(80e6);
    assertThat(two.traffic().activePairs()).isEqualTo(2_000_000);
  }

  @Test
  void loadLeavesTheNetworkAlone() {
    Scenario half = Scaling.timesLoad(tenfold, 0.5);

    assertThat(half.fabric()).isEqualTo(tenfold.fabric());
    assertThat(half.recorders()).isEqualTo(tenfold.recorders());
    assertThat(half.changeRate().peakPerSecond()).isEqualTo(2e6);
  }

  @Test
  void whatCannotBeDerivedIsRefused() {
    Scenario coreless = ScenarioReader.read(Path.of("../scenarios/small.yaml"));

    assertThatThrownBy(() -> Scaling.toZones(coreless, 2)).hasMessageContaining("cores_per_plane");
    assertThatThrownBy(() -> Scaling.toZones(tenfold, 13)).hasMessageContaining("from 1 to 12");
    assertThatThrownBy(() -> Scaling.timesLoad(tenfold, Double.NaN)).hasMessageContaining("--load");
  }
}
