package io.fabricwise.adapters.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Masking more in one place can hide what marks a secret in another. */
class StaysMaskedTest {
  private static final List<Masking> MODES =
      List.of(Masking.DEFAULT, Masking.DEFAULT.exceptIn(List.of("*")));

  /**
   * The resource has a byte for each file and mode: {@link RandomSettings#masked}, as run on the
   * jars of that commit. Other files need a new one.
   */
  @Test
  void noWordThatAnEarlierVersionMaskedIsStored() throws IOException {
    byte[] encoded =
        Resources.toByteArray(Resources.getResource(getClass(), "masked-by-8d13d32.txt"));
    ByteBuffer earlier = ByteBuffer.wrap(Base64.getMimeDecoder().decode(encoded));
    Random random = new Random(1);
    while (earlier.hasRemaining()) {
      RandomSettings file = RandomSettings.next(random);
      for (Masking mode : MODES) {
        BitSet leaked = BitSet.valueOf(new byte[] {earlier.get()});
        leaked.andNot(file.masked(mode));

        assertThat(leaked.stream()).as("in mode %s of\n%s", MODES.indexOf(mode), file).isEmpty();
      }
    }
  }
}
