package io.fabricwise.recorder.streams;

import io.fabricwise.model.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;

/** A machine's two clocks, in microseconds. */
public interface Clocks {
  Clocks SYSTEM =
      new Clocks() {
        private final long machine = bootId();

        @Override
        public long monotonic() {
          return System.nanoTime() / 1_000;
        }

        @Override
        public long wall() {
          return Times.of(Instant.now());
        }

        @Override
        public long machine() {
          return machine;
        }
      };

  /** Never steps. Every timeout is measured on it. */
  long monotonic();

  /** May be wrong, and may step. */
  long wall();

  /** The same for all nodes that share these clocks. 0 if unknown. */
  default long machine() {
    return 0;
  }

  private static long bootId() {
    try {
      String id = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
      return UUID.fromString(id.strip()).getLeastSignificantBits();
    } catch (IOException | IllegalArgumentException notLinux) {
      return 0;
    }
  }
}
