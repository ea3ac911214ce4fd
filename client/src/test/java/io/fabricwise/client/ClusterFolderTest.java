package io.fabricwise.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.ClusterMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFolderTest {
  @TempDir Path directory;
  private ClusterFolder folder;

  @BeforeEach
  void create() throws IOException {
    folder = LocalCluster.create(directory, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.256", "fw_d", "a..b", "-a", "1:2:3", "10.0.0"})
  void anUnusableAddressIsRefusedAndOneThatWasStoredIsOnlyDown(String host) {
    ClusterMap.Member typo = new ClusterMap.Member("d", host, 7170);
    assertThatThrownBy(typo::checked).hasMessageContaining("is not an IP address");

    ClusterFolder stored = folder.with(with(typo));
    assertThat(stored.node("d").url().getHost()).isNotNull();
    Channels.open(stored, "d").shutdownNow();
  }

  @Test
  void anIpv6AddressIsListedInBrackets() {
    assertThat(ClusterFolder.Node.address("::1", 7400)).isEqualTo("[::1]:7400");
    assertThat(ClusterFolder.Node.address("rec-1", 7400)).isEqualTo("rec-1:7400");
  }

  @Test
  void namesAndBothKindsOfAddressAreUsable() {
    assertThat(List.of("10.0.0.4", "::1", "rec-1.example", "rec-1.example.", "7a"))
        .allMatch(host -> new ClusterMap.Member("d", host, 7170).hasUsableAddress());
  }

  @Test
  void theLeadersMapReplacesAHigherOne() {
    ClusterMap agreed = with(LocalCluster.another("d", folder.map().members()));

    folder.remember(folder.map().numbered(40)).adopt(agreed);

    assertThat(ClusterFolder.read(directory).map()).isEqualTo(agreed);
  }

  @Test
  void everyHostFolderHasTheNewestMap() throws IOException {
    Path founder = folder.writeHostFolder("recorder-0");
    assertThat(founder.resolve("map.json")).as("to replace an older cluster's").exists();

    ClusterMap.Member added = LocalCluster.another("d", folder.map().members());
    ClusterFolder grown = folder.adopt(with(added));
    grown.issueTo(added);
    grown.writeHostFolder("d");

    assertThat(ClusterFolder.read(founder).names()).contains("d");
  }

  private ClusterMap with(ClusterMap.Member added) {
    ClusterMap map = folder.map();
    return map.next(Stream.concat(map.members().stream(), Stream.of(added)).toList(), map.shards());
  }
}
