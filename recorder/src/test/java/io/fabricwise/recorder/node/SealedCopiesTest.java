package io.fabricwise.recorder.node;

import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealedCopiesTest {
  private static final String A = "recorder-0";
  private static final String B = "recorder-1";
  private static final String C = "recorder-2";
  private static final int RECORDS = 20_000;

  @TempDir Path directory;

  @Test
  void anEmptyNodeGetsEveryRecordInAFractionOfTheirBytes() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "")) {
      Lines lines = new Lines(Times.of(Instant.now()) - Times.DAY);
      for (int i = 0; i < RECORDS; i++) {
        var _ = lines.derive("app", Tuple.of("tenant", Map.of("name", "tenant-" + i), Map.of()));
      }
      cluster.record(A, lines.take());
      for (String node : List.of(A, B)) {
        eventually().until(() -> holdsAll(cluster, node));
      }
      cluster.stop(C);
      cluster.wipe(C);
      cluster.startAll();
      eventually().until(() -> holdsAll(cluster, C));

      assertThat(entries(cluster, C)).isEqualTo(entries(cluster, A));
      long plain = entries(cluster, A).stream().mapToLong(ByteString::size).sum();
      assertThat(cluster.streams(C).gauges().copiedBytes()).isLessThan(plain / 4);
    }
  }

  private static boolean holdsAll(SupervisedCluster cluster, String node) {
    return cluster.store(node).streamsOf("app").stream()
        .anyMatch(log -> log.confirmed().length() == RECORDS);
  }

  private static List<ByteString> entries(SupervisedCluster cluster, String node) {
    return cluster.store(node).streamsOf("app").getFirst().read(1, RECORDS, 1 << 30).entries();
  }
}
