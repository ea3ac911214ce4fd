package io.fabricwise.diagnosis.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Collectors divide a heap differently, so each gets a process of its own. */
class JvmHeapTest {
  private static final int CHUNK_BYTES = 1 << 12;

  @ParameterizedTest
  @Timeout(120)
  @ValueSource(strings = {"-XX:+UseSerialGC", "-XX:+UseG1GC"})
  void aQuestionGetsMostOfTheHeapAndIsStoppedBeforeItsEnd(String collector) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms64m",
                "-Xmx64m",
                collector,
                "-cp",
                System.getProperty("java.class.path"),
                Greedy.class.getName())
            .start();

    String percent = new String(process.getInputStream().readAllBytes(), UTF_8).strip();

    assertThat(process.waitFor()).isZero();
    assertThat(Integer.parseInt(percent)).isGreaterThan(68);
  }

  /** Prints how much of the heap a question that keeps growing came to hold. */
  static final class Greedy {
    static volatile byte[] garbage = {};

    static void main() {
      List<byte[]> held = new ArrayList<>();
      try {
        var _ = WorkingMemory.OF_THIS_PROCESS.answer(() -> false, () -> grow(held));
      } catch (WorkingMemory.Exhausted _) {
        System.out.println(100L * held.size() * CHUNK_BYTES / Runtime.getRuntime().maxMemory());
      }
    }

    private static boolean grow(List<byte[]> held) {
      held.clear();
      while (held.add(new byte[CHUNK_BYTES])) {
        garbage = new byte[16 * CHUNK_BYTES];
        WorkingMemory.check();
      }
      return true;
    }
  }
}
