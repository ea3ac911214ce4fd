package io.fabricwise.recorder.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.recorder.query.ClusterHistory;
import java.util.List;
import org.junit.jupiter.api.Test;

class EveryDeviceTest {
  @Test
  void aPartialCensusIsRefusedOnlyOnceItIsNeeded() {
    List<String> devices = new EveryDevice(() -> new ClusterHistory.Devices(List.of("a"), false));

    assertThatThrownBy(() -> devices.stream().toList()).isInstanceOf(Routes.NotNowException.class);
  }
}
