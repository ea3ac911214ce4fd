package io.fabricwise.recorder.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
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

      // As far as the nodes can tell, this too may be an older request.
      cluster.record(A, lost);
      lines.time += Times.SECOND;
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

  private static void assertRefused(SupervisedCluster cluster, String progress) {
    assertThat(
            SupervisedCluster.insist(cluster.ask(A), progress.getBytes(UTF_8)).refusal().reason())
        .contains("two disks");
  }
}
