package io.fabricwise.recorder.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes lose a record of a JSON writer that the third never had. */
class LostDisksTest {
  private static final String A = "recorder-0";
  private static final Tuple POLICY = Tuple.of("policy", Map.of(), Map.of());

  @Test
  void aProgressLineDoesNotVouchForIt(@TempDir Path directory) throws Exception {
    Lines lines = new Lines(Times.of(Instant.now()) - Times.HOUR);
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "")) {
      cluster.stop("recorder-2");
      lines.derive("app", POLICY);
      String lost = lines.take();
      cluster.record(A, lost);
      cluster.stopAll();
      for (String name : List.of(A, "recorder-1")) {
        cluster.wipe(name);
      }
      cluster.startAll();

      assertRefused(cluster, lines.take());

      SupervisedCluster.eventually()
          .untilAsserted(
              () -> {
                lines.time = Times.of(Instant.now());
                cluster.record(A, lost + lines.take());
                lines.time++;
                cluster.record(A, lines.take());
              });
    }
  }

  @Test
  void afterABootWithoutOneNodeAJsonWriterWaitsForIt(@TempDir Path directory) throws Exception {
    Lines lines = new Lines(Times.of(Instant.now()) - Times.HOUR);
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "")) {
      lines.derive("app", POLICY);
      String first = lines.take();
      cluster.record(A, first);
      SupervisedCluster.eventually()
          .until(
              () ->
                  cluster.folder.names().stream()
                      .allMatch(name -> Files.exists(anchorOf(cluster, name))));
      cluster.stop("recorder-2");
      cluster.stop(A);
      Files.writeString(anchorOf(cluster, A), "1 another boot");
      cluster.start(A);

      lines.derive("app", POLICY);
      String next = first + lines.take();

      SupervisedCluster.eventually()
          .untilAsserted(
              () ->
                  assertThat(cluster.ask(A).record(next.getBytes(UTF_8)).join().refusal().reason())
                      .contains("a node that is away"));
      cluster.startAll();
      assertThat(SupervisedCluster.insist(cluster.ask(A), next.getBytes(UTF_8)).refusal()).isNull();
    }
  }

  @Test
  void theAnchorOutlivesTheWholeClusterFolder(@TempDir Path directory) throws Exception {
    ClusterFolder folder = LocalCluster.create(directory, 3);
    try (AnchorFile anchor = new AnchorFile(folder, A)) {
      assertThat(anchor.hasBeenSet()).isFalse();
      anchor.set(7);
    }
    MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);

    try (AnchorFile anchor = new AnchorFile(folder, A)) {
      assertThat(anchor.hasBeenSet()).isTrue();
      assertThat(anchor.generation()).isEqualTo(7);
    }
  }

  private static Path anchorOf(SupervisedCluster cluster, String name) {
    return MachineFolder.of(cluster.folder, name).orElseThrow().resolve("anchor");
  }

  private static void assertRefused(SupervisedCluster cluster, String progress) {
    assertThat(
            SupervisedCluster.insist(cluster.ask(A), progress.getBytes(UTF_8)).refusal().reason())
        .contains("a hole");
  }
}
