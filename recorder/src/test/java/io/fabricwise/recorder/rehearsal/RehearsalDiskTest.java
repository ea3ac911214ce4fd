package io.fabricwise.recorder.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.fabricwise.client.local.RehearsedFault;
import io.fabricwise.client.local.RehearsedFault.Kind;
import io.fabricwise.recorder.store.journal.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fault that only pretends would make every scenario hold. */
class RehearsalDiskTest {
  @TempDir Path data;
  private List<RehearsedFault> faults = List.of();
  private final Disk disk = new RehearsalDisk(Disk.LOCAL, "a", () -> faults);

  @Test
  void aPowerCutTakesUnsyncedBytesAndUnsyncedNames() throws IOException {
    try (Disk.WritableFile file = disk.open(data.resolve("log"))) {
      file.writeFully(bytes("safe"), 0);
      file.sync();
      disk.syncDirectory(data);
      file.writeFully(bytes(" lost"), 4);
    }
    try (Disk.WritableFile file = disk.open(data.resolve("unlisted"))) {
      file.writeFully(bytes("too"), 0);
      file.sync();
    }
    // A restart without a sync makes nothing safer.
    disk.open(data.resolve("log")).close();

    assertThat(RehearsalDisk.dropUnsynced(data)).isEqualTo(8);

    assertThat(data.toFile().list()).containsExactly("log");
    assertThat(data.resolve("log")).hasContent("safe");
  }

  @Test
  void aFullDiskFailsWritesAndASlowOneDelaysThem() throws IOException {
    try (Disk.WritableFile file = disk.open(data.resolve("log"))) {
      faults = List.of(new RehearsedFault(1, "a", Kind.FULL_DISK, 0, false));
      assertThatIOException().isThrownBy(() -> file.writeFully(bytes("x"), 0));
      assertThat(disk.freeBytes(data)).isZero();

      faults =
          List.of(
              new RehearsedFault(1, "another", Kind.FULL_DISK, 0, false),
              new RehearsedFault(2, "a", Kind.SLOW_DISK, 1, false));
      long began = System.nanoTime();
      file.writeFully(ByteBuffer.allocate(1 << 17), 0);
      assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofMillis(120));
      assertThat(data.resolve("log")).hasSize(1 << 17);
    }
  }

  private static ByteBuffer bytes(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8));
  }
}
