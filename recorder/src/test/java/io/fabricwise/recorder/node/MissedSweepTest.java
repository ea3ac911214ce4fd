package io.fabricwise.recorder.node;

import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** K4. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class MissedSweepTest {
  private static final String A = "recorder-0";
  private static final String C = "recorder-2";
  private static final RecordId FIRST = new RecordId("app", 1, 1);
  private static final Lookup<StateRecord> EXPIRED = new Lookup.Missing<>(Reason.EXPIRED);

  @Test
  void aNodeThatWasDownShowsNoExpiredCauseOnceItKnowsTheTime(@TempDir Path directory)
      throws Exception {
    try (var cluster =
        new SupervisedCluster(
            directory, "min_stay = 0s\npackets.age = 1s\ncounts.age = 1s\nchanges.age = 2s")) {
      Lines lines = new Lines(Times.of(Instant.now()) - Times.DAY);
      cluster.record(A, version(lines, 1));
      eventually().until(() -> first(cluster, C) instanceof Lookup.Found);
      cluster.stop(C);
      for (int n = 2; n < 6; n++) {
        cluster.record(A, version(lines, n));
      }
      eventually().until(() -> first(cluster, A).equals(EXPIRED));

      cluster.start(C);

      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .ignoreExceptions()
          .until(() -> cluster.streams(C).now() != 0);
      assertThat(first(cluster, C)).isInstanceOf(Lookup.Missing.class);
      eventually().until(() -> first(cluster, C).equals(EXPIRED));
      eventually().until(() -> lookUp(cluster, C, FIRST.withSeq(5)) instanceof Lookup.Found);
    }
  }

  private static String version(Lines lines, int number) {
    lines.time += Times.HOUR;
    lines.add("app", Op.INSERT, Tuple.of("policy", Map.of(), Map.of("version", number)), null);
    return lines.take();
  }

  private static Lookup<StateRecord> first(SupervisedCluster cluster, String node) {
    return lookUp(cluster, node, FIRST);
  }

  private static Lookup<StateRecord> lookUp(SupervisedCluster cluster, String node, RecordId id) {
    return cluster.store(node).history(() -> 0).records(List.of(id)).get(id);
  }
}
