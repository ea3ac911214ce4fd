package io.fabricwise.recorder.node;

import static io.fabricwise.model.StreamKind.COUNTS;
import static io.fabricwise.model.StreamKind.PACKETS;
import static io.fabricwise.model.StreamKind.STATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Config;
import io.fabricwise.client.Retention;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
  @TempDir Path folder;

  @Test
  void theDefaultsCannotFillADiskOrDropWhatHasJustArrived() throws IOException {
    Retention retention = Config.read(folder).retention();

    assertThat(
            Stream.of(PACKETS, COUNTS, STATE)
                .mapToLong(kind -> retention.budgetBytes(kind, 1000))
                .sum())
        .isLessThan(1000);
    assertThat(retention.stayMicros(PACKETS)).isEqualTo(6 * Times.HOUR);
    assertThat(retention.stayMicros(STATE)).isEqualTo(30 * Times.DAY);
  }

  @Test
  void anEditedFileSetsOnlyWhatItNames() throws IOException {
    Files.writeString(
        folder.resolve(Config.FILE),
        "\uFEFF# ours\r\n\r\npackets.budget=1.5 GiB # für jetzt\r\nmin_stay = 0s\r\n");

    Config.read(folder).write(folder);
    Retention retention = Config.read(folder).retention();

    assertThat(retention.budgetBytes(PACKETS, 0)).isEqualTo(3L << 29);
    assertThat(retention.stayMicros(STATE)).isZero();
    assertThat(retention.ageMicros(COUNTS)).isEqualTo(30 * Times.DAY);
  }

  @Test
  void aNoBreakSpaceIsNoPartOfAPath() {
    assertThat(Config.DEFAULTS.overlaid("data_dir =\u00A0/data\u00A0").dataDir())
        .isEqualTo(Path.of("/data"));
  }

  @Test
  void aHostsFolderTakesTheSettingsAlong() throws IOException {
    ClusterFolder cluster = LocalCluster.create(folder, 1);
    Files.writeString(folder.resolve(Config.FILE), "listen = ::\ndata_dir = /disk#2 # the big one");

    ClusterFolder host = ClusterFolder.read(cluster.writeHostFolder("recorder-0"));

    assertThat(host.config().listen()).contains("::");
    assertThat(host.dataDir("recorder-0")).isEqualTo(Path.of("/disk#2/recorder-0/data"));
  }

  @ParameterizedTest
  @CsvSource({
    "packet.age = 1h, line 2: there is no setting 'packet.age'",
    "packets.age 1h, line 2: expected NAME = VALUE",
    "listen = 0.0.0.0:7170, line 2: '0.0.0.0:7170' is not an address without a port",
    "data_dir = ~/data, line 2: '~/data' is not a plain path",
    "changes.age = 30, line 2: '30' is not an age",
    "changes.age = 0d, line 2: '0d' is not an age",
    "counts.budget = 120%, line 2: '120%' is not a budget",
    "counts.budget = 0GiB, line 2: '0GiB' is not a budget",
    "changes.age = 7d, counts.age is more than changes.age"
  })
  void aMistakeIsNamed(String line, String message) throws IOException {
    Files.writeString(folder.resolve(Config.FILE), "\n" + line);

    assertThatThrownBy(() -> Config.read(folder))
        .hasMessageContaining("fabricwise.conf")
        .hasMessageContaining(message);
  }

  @Test
  void aDataFolderOnAnotherDiskIsPrivateToo() throws Exception {
    ClusterFolder cluster = LocalCluster.create(folder.resolve("cluster"), 1);
    Config.DEFAULTS.overlaid("data_dir = " + folder.resolve("disk")).write(cluster.path());

    new SupervisedCluster(cluster).close();

    assertThat(Files.getPosixFilePermissions(cluster.dataDir("recorder-0")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }
}
