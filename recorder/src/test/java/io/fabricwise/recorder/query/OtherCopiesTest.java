package io.fabricwise.recorder.query;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.fabricwise.diagnosis.read.StableExpiry;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The replica that answers first has let its packets of seconds 10 and 20 go. */
class OtherCopiesTest {
  private static final String TOR = "tor-17";
  private static final long NOW = 100 * SECOND;
  private static final RackPair PAIR = new RackPair(17, 903);
  private static final Read.Packets OLD = new Read.Packets(TOR, PAIR, 5 * SECOND, 25 * SECOND, 99);
  private static final PacketId FIRST = new PacketId(TOR, 1, 1, 0);

  private final List<Replica.Refresh> askedOfTheOther = new ArrayList<>();
  private Store first;
  private Store other;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    first = filled(folder.resolve("first"));
    other = filled(folder.resolve("other"));
    first.expiry().expire(StreamKind.PACKETS, 25 * SECOND, 0);
  }

  @AfterEach
  void close() throws IOException {
    first.close();
    other.close();
  }

  @Test
  void packetsThatAnotherReplicaHoldsHaveNotExpired() {
    assertIsWhole(cluster(true).read(OLD));
    assertThat(cluster(true).packet(FIRST)).isInstanceOf(Lookup.Found.class);
  }

  @Test
  void norIfTheQuestionHasMetTheFirstOnesFloor() {
    assertIsWhole(
        StableExpiry.ask(
            cluster(true),
            null,
            history -> {
              history.read(new Read.Packets(TOR, PAIR, 29 * SECOND, 40 * SECOND, 99));
              return history.read(OLD);
            }));
  }

  @Test
  void theyHaveOnceNoReplicaThatAnswersHoldsThem() {
    assertHaveExpired(cluster(false));

    other.expiry().expire(StreamKind.PACKETS, 25 * SECOND, 0);

    assertHaveExpired(cluster(true));
  }

  /** C8150. */
  @Test
  void noOtherIsAskedForWhatIsPastEveryNodesAge() {
    ClusterHistory cluster = cluster(true);
    long kept = NOW - first.history(() -> NOW).read(OLD).coverage().expiredBefore();
    cluster.noteLongestAge(kept);

    assertThat(cluster.read(OLD).coverage().unknownDuring(OLD.since(), OLD.until()))
        .contains(Reason.EXPIRED);
    assertThat(askedOfTheOther).isEmpty();

    for (long age : List.of(kept + 1, kept / 2)) {
      cluster.noteLongestAge(age);
      assertIsWhole(cluster.read(OLD));
    }
  }

  /** C8150. */
  @Test
  void aFullerCopyThatVouchesForAsMuchIsReadWithoutACheck() {
    other.history(() -> NOW).beginGapCheck(TOR).run();

    assertIsWhole(cluster(true).read(OLD));

    assertThat(askedOfTheOther).containsExactly(Replica.Refresh.NONE, Replica.Refresh.NONE);
  }

  private void assertIsWhole(Result<Packet> result) {
    assertThat(result.coverage().unknownDuring(OLD.since(), OLD.until())).isEmpty();
    assertThat(result.items()).isNotEmpty().isEqualTo(other.history(() -> NOW).read(OLD).items());
  }

  private static void assertHaveExpired(ClusterHistory cluster) {
    assertThat(cluster.read(OLD).coverage().unknownDuring(OLD.since(), OLD.until()))
        .contains(Reason.EXPIRED);
    assertThat(cluster.packet(FIRST)).isEqualTo(new Lookup.Missing<>(Reason.EXPIRED));
  }

  private ClusterHistory cluster(boolean otherAnswers) {
    Streams streams =
        new FakeStreams(List.of("first", "other"), () -> NOW, EnumSet.allOf(StreamKind.class));
    Replica own = new LocalReplica(first.history(() -> NOW), streams, Runnable::run);
    Replica stored = new LocalReplica(other.history(() -> NOW), streams, Runnable::run);
    Replica peer =
        Reflection.newProxy(
            Replica.class,
            (_, method, arguments) -> {
              if (method.getName().equals("fetch")) {
                askedOfTheOther.add(((Replica.Request) arguments[0]).refresh());
              }
              return method.invoke(stored, arguments);
            });
    return new ClusterHistory(
        streams, name -> name.equals("first") ? own : otherAnswers ? peer : Replica.GONE);
  }

  private static Store filled(Path folder) throws Exception {
    Store store = Store.open(folder, StoreOptions.DEFAULTS, _ -> {});
    for (StreamKind kind : List.of(StreamKind.STATE, StreamKind.PACKETS)) {
      StreamLog log = store.create(new StreamId(TOR, 1, kind), SECOND);
      for (int second = 10; second <= 30 && kind == StreamKind.PACKETS; second += 10) {
        log.append(List.of(Batches.packetBlock(second * SECOND, 3)));
      }
      log.mark(new Mark(log.length(), NOW));
      log.confirm(new StreamLog.Confirmed(log.length(), log.mark()));
    }
    store.flush();
    return store;
  }
}
