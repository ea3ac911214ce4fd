package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordingThreadsTest {
  @TempDir Path threads;

  @Test
  void theyGoAheadAndWhatTheyHaveStartedDoesNot() throws IOException {
    thread(1, "streams", 3);
    thread(2, "questions-1", 3);
    thread(3, "streams-read-0", -7);
    thread(4, "an (odd) name", 15);
    Files.createDirectory(threads.resolve("5"));
    thread(6, "GC Thread#12", 3);
    thread(7, "network-state-e", 3);
    thread(8, "network-reads-e", 3);
    Map<Integer, Integer> changed = new HashMap<>();

    assertThat(
            new RecordingThreads(threads, (thread, to) -> changed.put(thread, to) == null, 3, true)
                .look(false))
        .isTrue();

    assertThat(changed).isEqualTo(Map.of(1, -7, 3, 3, 6, -7, 7, -7, 8, -2));
  }

  @Test
  void onASharedMachineRecordingStaysLevelAndTheCompilerGoesBehindOnlyInABurst()
      throws IOException {
    thread(1, "C2 CompilerThre", 0);
    thread(2, "C2 CompilerThre", 10);
    thread(3, "C1 CompilerThre", 0);
    thread(4, "peer-read-3", 0);
    thread(5, "peer-bulk-read-", 0);
    thread(6, "streams", 0);
    Map<Integer, Integer> changed = new HashMap<>();
    var all =
        new RecordingThreads(threads, (thread, to) -> changed.put(thread, to) == null, 0, false);

    assertThat(all.look(true)).isTrue();
    assertThat(changed).isEqualTo(Map.of(1, 10, 4, -5));

    changed.clear();
    assertThat(all.look(false)).isTrue();
    assertThat(changed).isEqualTo(Map.of(2, 0, 4, -5));
  }

  @Test
  void aProcessThatMayNotDoThisStopsTrying() throws IOException {
    thread(1, "streams", 0);

    assertThat(new RecordingThreads(threads, (_, _) -> false, 0, true).look(false)).isFalse();
  }

  private void thread(int number, String name, int niceness) throws IOException {
    Files.writeString(
        Files.createDirectory(threads.resolve(Integer.toString(number))).resolve("stat"),
        "%d (%s) S 1 9 9 0 -1 4194368 80 0 0 0 5 2 0 0 20 %d 140 0 77"
            .formatted(number, name, niceness));
  }
}
