package io.fabricwise.recorder.keepers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ratis syncs the files of its log, and a power cut could still take their names. */
class FolderSyncTest {
  private static final String ID = "recorder-0";

  @TempDir Path directory;

  @Test
  void everyFolderDownToTheLogIsSyncedBeforeAMapIsAgreed() throws Exception {
    Path data = Files.createDirectory(directory.resolve("data"));
    Path own = data.resolve("keeper").resolve(ID);
    try (Recording start = syncs();
        Group group = new Group(ID, List.of(ID), own, (_, _, _) -> new byte[0], _ -> {})) {
      await().atMost(Duration.ofSeconds(90)).until(group::leads);
      Path log = logFolderIn(own);
      assertThat(synced(start)).contains(log.getParent(), own, own.getParent(), data);

      try (Recording change = syncs()) {
        group.propose(ClusterMap.first(LocalCluster.members(3), 120).numbered(2));

        assertThat(synced(change)).contains(log);
      }
    }
  }

  private static Recording syncs() {
    Recording recording = new Recording();
    recording.enable("jdk.FileForce").withoutThreshold();
    recording.start();
    return recording;
  }

  private List<Path> synced(Recording recording) throws IOException {
    Path events = Files.createTempFile(directory, "syncs", ".jfr");
    recording.stop();
    recording.dump(events);
    return RecordingFile.readAllEvents(events).stream()
        .map(event -> Path.of(event.getString("path")).normalize())
        .toList();
  }

  private static Path logFolderIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(path -> path.endsWith("current")).findAny().orElseThrow();
    }
  }
}
