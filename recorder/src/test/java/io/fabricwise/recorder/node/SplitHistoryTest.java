package io.fabricwise.recorder.node;

import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.recorder.store.Expiry;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.streams.Streams;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** One node returns with another content for an id than its peers have confirmed. */
class SplitHistoryTest {
  private static final String A = "recorder-0";
  private static final String ODD = "recorder-2";
  private static final String ID = "config/1/1";

  private final Instant time = Instant.now().minusSeconds(3600);

  @Test
  void noNodeShowsEitherUntilOneVersionIsChosen(@TempDir Path directory) throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory.resolve("cluster"), "")) {
      cluster.record(A, deny("first-version"));
      eventually().until(() -> explained(cluster, ODD).contains("first-version"));
      cluster.stopAll();
      Path data = cluster.folder.dataDir(ODD);
      Path aside = Files.move(data, directory.resolve("aside"));
      cluster.wipe(A);
      cluster.wipe("recorder-1");
      cluster.startAll();
      cluster.record(A, deny("second-version"));
      assertThat(explained(cluster, A)).contains("second-version");
      cluster.stop(ODD);
      Files.move(data, directory.resolve("unused"));
      Files.move(aside, data);

      cluster.start(ODD);

      for (String node : cluster.folder.names()) {
        eventually()
            .untilAsserted(
                () ->
                    assertThat(explained(cluster, node))
                        .contains("\"complete\":false", "\"device\":\"config\"", "unreachable")
                        .doesNotContain("-version"));
      }
      eventually()
          .untilAsserted(
              () ->
                  assertThat(Json.write(cluster.ask(A).status().join()))
                      .contains("For config it has other acknowledged changes"));

      cluster.stop(ODD);
      cluster.wipe(ODD);
      cluster.start(ODD);

      for (String node : cluster.folder.names()) {
        eventually().until(() -> explained(cluster, node).contains("second-version"));
      }
    }
  }

  /** The peers' second and third changes are stubs, so with two the node ends inside their run. */
  @ParameterizedTest
  @CsvSource({"1, first-version", "2, first-version", "2, second-version"})
  void aSweepOfWhatANodeLacksNeitherHidesASplitNorInventsOne(
      int length, String version, @TempDir Path directory) throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory.resolve("cluster"), "")) {
      cluster.record(A, deny(version) + (length > 1 ? deny("old", 2) : ""));
      eventually().until(() -> confirmed(cluster, ODD) == length);
      cluster.stopAll();
      Path data = cluster.folder.dataDir(ODD);
      Path aside = Files.move(data, directory.resolve("aside"));
      List<String> peers = List.of(A, "recorder-1");
      for (String node : peers) {
        cluster.wipe(node);
      }
      cluster.startAll();
      cluster.record(A, deny("second-version") + deny("old", 2) + deny("old", 3) + deny("old", 4));
      cluster.stop(ODD);
      for (String node : peers) {
        eventually().until(() -> confirmed(cluster, node) == 4);
        cluster.store(node).flush();
        StreamId id = new StreamId("config", 1, StreamKind.STATE);
        long floor = Times.of(time.plusSeconds(10));
        Expiry expiry = cluster.store(node).expiry();
        assertThat(expiry.sweep(id, Roaring64NavigableMap.bitmapOf(2, 3), floor, Forgotten.NOTHING))
            .isEqualTo(2);
      }
      Files.move(data, directory.resolve("unused"));
      Files.move(aside, data);

      cluster.start(ODD);

      boolean differs = version.equals("first-version");
      Streams odd = cluster.streams(ODD);
      eventually().until(() -> confirmed(cluster, ODD) == 4 || !odd.splitDevices().isEmpty());
      assertThat(odd.splitDevices()).isEqualTo(differs ? Set.of("config") : Set.of());
      assertThat(confirmed(cluster, ODD)).isEqualTo(differs ? length : 4);
    }
  }

  @Test
  void aVersionThatIsGivenUpCanBeRecordedElsewhere(@TempDir Path directory) throws Exception {
    String kept;
    try (SupervisedCluster cluster = new SupervisedCluster(directory.resolve("cluster"), "")) {
      cluster.record(A, deny("common"));
      eventually().until(() -> confirmed(cluster, ODD) == 1);
      cluster.stop(ODD);
      Path data = cluster.folder.dataDir(ODD);
      // As if it had voted, and died before it saved the confirmation.
      try (Store store = Store.open(data, cluster.options, cluster.failures::add)) {
        byte[] entry = RecordCodec.encode(RecordJson.record(Json.parse(deny("first-version", 2))));
        store.streamsOf("config").getFirst().append(List.of(ByteString.copyFrom(entry)));
      }
      cluster.record(A, deny("second-version", 2));

      cluster.start(ODD);

      eventually().until(() -> confirmed(cluster, ODD) == 2);
      cluster.stop(ODD);
      kept = Files.readString(data.resolve("given-up.jsonl"));
    }
    assertThat(kept).hasLineCount(1);
    try (SupervisedCluster other = new SupervisedCluster(directory.resolve("other"), "")) {
      other.record(A, deny("common") + kept);
      assertThat(Json.write(other.ask(A).explain("config/1/2").join())).contains("first-version");
    }
  }

  private static long confirmed(SupervisedCluster cluster, String node) {
    return cluster.store(node).streamsOf("config").getFirst().confirmed().length();
  }

  private String deny(String name) {
    return deny(name, 1);
  }

  private String deny(String name, int seq) {
    return """
    {"device":"config","incarnation":1,"seq":%d,"time":"%s","op":"insert","relation":"deny","key":{"name":"%s"},"value":{}}
    """
        .formatted(seq, Instant.ofEpochSecond(time.getEpochSecond() + seq), name);
  }

  private static String explained(SupervisedCluster cluster, String node) {
    return Json.write(cluster.ask(node).explain(ID).join());
  }
}
