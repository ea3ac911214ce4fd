package io.fabricwise.adapters.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.model.Relations;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoutedPortsTest {
  private static final Inventory INVENTORY =
      Inventory.parse(
          "fabric.txt",
          "rack 1 10.1.1.0/24 leaf\nprobe 1 10.1.1.20 10.1.1.70 hash=ports".getBytes(UTF_8));

  @ParameterizedTest
  @CsvSource({
    "10.1.1.0/25 dev a;10.1.1.128/25 dev b, 10.1.1.128/25",
    "10.1.1.0/25 dev a;10.1.1.0/24 dev b, 10.1.1.0/24",
    "10.1.1.0/25 dev a;10.1.0.0/16 dev b, 10.1.1.0/24",
    "10.1.1.0/25 dev a;10.1.1.128/25 dev a, 10.1.1.128/25",
    "10.1.1.0/24 dev a;10.1.1.20 dev a;10.1.1.70 dev a;10.1.1.99 dev a, ''",
    "10.1.1.0/26 dev a;10.1.1.64/26 dev b;10.1.1.128/25 dev b, 10.1.1.128/25",
    "10.1.1.0/24 dev a;10.1.1.0/24 dev backup metric 10;10.0.0.0/8 dev mgmt, ''",
    "10.1.1.0/24 dev a;10.1.1.128/25 via 10.255.0.0 dev up, ''"
  })
  void aRouteThatNoProbeTakesIsSelectiveWhateverTheRecordedTableSays(String routes, String hosts) {
    KernelListing listing = new KernelListing("== ROUTE\n" + routes.replace(';', '\n'));

    assertThat(
            listing.selective("leaf", INVENTORY, new FormerPorts(), new FormerGateways()).stream()
                .filter(entry -> entry.find(Relations.ROUTE) == null)
                .map(entry -> entry.prefix("prefix").toString())
                .collect(joining(" ")))
        .isEqualTo(hosts);
  }
}
