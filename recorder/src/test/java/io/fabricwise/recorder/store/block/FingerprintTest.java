package io.fabricwise.recorder.store.block;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FingerprintTest {
  /** Stored hashes were made with Guava's, and nodes of earlier releases still use that. */
  @Test
  void itIsGuavasAtEveryLengthAndPlace() {
    byte[] bytes = new byte[1200];
    new Random(1).nextBytes(bytes);
    for (int from = 0; from < 9; from++) {
      for (int to = from; to <= bytes.length; to++) {
        assertThat(Fingerprint.of(bytes, from, to))
            .as("from %d to %d", from, to)
            .isEqualTo(Hashing.farmHashFingerprint64().hashBytes(bytes, from, to - from).asLong());
      }
    }
  }
}
