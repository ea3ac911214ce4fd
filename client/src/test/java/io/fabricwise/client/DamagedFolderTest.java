package io.fabricwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.access.KnownRevocations;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** C1256. */
class DamagedFolderTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"cluster.json", "map.json"})
  void aFlippedBitIsNamedOrChangesNothingAndAFileWithoutAChecksumOpens(String name)
      throws IOException {
    ClusterFolder founded = LocalCluster.create(folder, 3);
    ClusterFolder sound = founded.remember(founded.map().numbered(2));
    Path file = folder.resolve(name);
    String text = Files.readString(file);
    byte[] bytes = Files.readAllBytes(file);
    for (int i = 0; i < Math.min(bytes.length, 500); i++) {
      byte[] flipped = bytes.clone();
      flipped[i] ^= 1;
      Files.write(file, flipped);
      try {
        assertThat(ClusterFolder.read(folder)).isEqualTo(sound);
      } catch (BadInputException refused) {
        assertThat(refused).hasMessageContaining(file.toString());
      }
    }

    Files.writeString(file, text.strip());
    assertThat(ClusterFolder.read(folder)).isEqualTo(sound);
  }

  @Test
  void aChangedSerialIsNotBelieved(@TempDir Path copy) throws IOException {
    KnownRevocations.in(folder).add(List.of("abc"));
    String saved = Files.readString(folder.resolve("revoked.json"));

    Files.writeString(copy.resolve("revoked.json"), saved.replace("abc", "abb"));

    assertThat(KnownRevocations.in(copy).serials()).isEmpty();
  }
}
