package io.fabricwise.recorder.query;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.GapNotice;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.Streams;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node that has just come back holds some streams of a device, and is behind on others. */
class ReturningReplicaTest {
  private static final String TOR = "tor-17";
  private static final RackPair PAIR = new RackPair(17, 903);
  private static final long NOW = 100 * SECOND;
  private static final Read.Traffic EARLIER = new Read.Traffic(TOR, PAIR, 20 * SECOND, 30 * SECOND);

  private Store returned;
  private Store peer;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    returned = Store.open(folder.resolve("returned"), StoreOptions.DEFAULTS, _ -> {});
    peer = Store.open(folder.resolve("peer"), StoreOptions.DEFAULTS, _ -> {});
  }

  @AfterEach
  void close() throws IOException {
    returned.close();
    peer.close();
  }

  @Test
  void countsAreNotKnownWhereTheRecordOfTheirGapIsStillToBeCopied() {
    Tuple lost = Gaps.gap(StreamKind.COUNTS, 20 * SECOND, 40 * SECOND, "overload");
    StateRecord gap =
        new StateRecord(new RecordId(TOR, 1, 1), 41 * SECOND, Op.GAP, lost, "", List.of(), null);
    write(peer, 1, StreamKind.STATE, SECOND, NOW, RecordCodec.encode(gap));
    write(peer, 1, StreamKind.COUNTS, SECOND, NOW);
    write(returned, 1, StreamKind.STATE, SECOND, 35 * SECOND);
    write(returned, 1, StreamKind.COUNTS, SECOND, NOW);

    assertThat(unknown(asked(true).read(EARLIER))).contains(Reason.GAP);
    assertThat(unknown(asked(false).read(EARLIER))).isPresent();
  }

  @Test
  void norWhereOnlyTheLatestBatchOfStateWasMissed() {
    Tuple lost = Gaps.gap(StreamKind.COUNTS, 29 * SECOND, 30 * SECOND, "overload");
    long recorded = 30 * SECOND + SECOND / 2;
    StateRecord gap =
        new StateRecord(new RecordId(TOR, 1, 1), recorded, Op.GAP, lost, "", List.of(), null);
    write(peer, 1, StreamKind.STATE, SECOND, 31 * SECOND, RecordCodec.encode(gap));
    write(returned, 1, StreamKind.STATE, SECOND, recorded - 1);
    for (Store store : List.of(peer, returned)) {
      write(store, 1, StreamKind.COUNTS, SECOND, 31 * SECOND, GapNotice.at(31 * SECOND));
      store.streamsOf(TOR).forEach(StreamLog::trustGapNotices);
    }

    assertThat(unknown(asked(false).read(EARLIER))).isPresent();
    assertThat(unknown(asked(true).read(EARLIER))).contains(Reason.GAP);
    assertThat(peer.history(() -> NOW).beforeUnseenGaps(TOR, StreamKind.COUNTS))
        .as("one check with the peers is enough")
        .isEqualTo(Long.MAX_VALUE);
    assertThat(asked(true).read(new Read.Transit(TOR, 0, SECOND, 32 * SECOND)).items()).isEmpty();
  }

  /** Packets have no notices, and nor have the counts of an agent of release 0.1.0. */
  @ParameterizedTest
  @EnumSource(names = {"COUNTS", "PACKETS"})
  void norWhereNothingAnnouncesTheGap(StreamKind kind) {
    Read<?> read =
        kind == StreamKind.COUNTS
            ? EARLIER
            : new Read.Packets(TOR, PAIR, EARLIER.since(), EARLIER.until(), 1);
    Tuple lost = Gaps.gap(kind, 29 * SECOND, 30 * SECOND, "overload");
    long recorded = 30 * SECOND + SECOND / 2;
    StateRecord gap =
        new StateRecord(new RecordId(TOR, 1, 1), recorded, Op.GAP, lost, "", List.of(), null);
    write(peer, 1, StreamKind.STATE, SECOND, 31 * SECOND, RecordCodec.encode(gap));
    write(returned, 1, StreamKind.STATE, SECOND, recorded - 1);
    List.of(peer, returned).forEach(store -> write(store, 1, kind, SECOND, 31 * SECOND));

    assertThat(unknown(asked(false).read(read))).isPresent();
    assertThat(unknown(asked(true).read(read))).contains(Reason.GAP);
  }

  @Test
  void aStreamThatAnnouncesItsGapsNeedsNoCheckWhileItHasNone() {
    write(returned, 1, StreamKind.STATE, SECOND, 31 * SECOND);
    write(returned, 1, StreamKind.COUNTS, SECOND, 31 * SECOND);
    returned.streamsOf(TOR).forEach(StreamLog::trustGapNotices);

    assertThat(unknown(asked(false).read(EARLIER))).isEmpty();
  }

  @Test
  void anIncarnationThatIsStillToBeCopiedIsNotATimeWithoutTraffic() {
    Counts.PairRow sent = new Counts.PairRow(25 * SECOND, 26 * SECOND, PAIR, null, 25_347, null);
    write(peer, 1, StreamKind.STATE, SECOND, 50 * SECOND);
    write(
        peer,
        1,
        StreamKind.COUNTS,
        SECOND,
        50 * SECOND,
        new CountsBlock(List.of(sent), List.of()).encode());
    for (Store store : List.of(peer, returned)) {
      write(store, 2, StreamKind.STATE, 60 * SECOND, NOW);
      write(store, 2, StreamKind.COUNTS, 60 * SECOND, NOW);
    }

    assertThat(asked(true).read(EARLIER).items()).containsExactly(sent);
    assertThat(unknown(asked(false).read(EARLIER))).contains(Reason.UNREACHABLE);
  }

  @Test
  void thatADeviceHasNoCountsIsKnownWhileItsStateWaitsForSlowDisks() {
    write(peer, 1, StreamKind.STATE, SECOND, 50 * SECOND);
    Streams slow = new FakeStreams(List.of("peer"), () -> NOW, Set.of(StreamKind.COUNTS));
    Replica replica = new LocalReplica(peer.history(() -> NOW), slow, Runnable::run);

    assertThat(unknown(new ClusterHistory(slow, _ -> replica).read(EARLIER)))
        .contains(Reason.UNRECORDED);
  }

  private static Optional<Reason> unknown(Result<?> result) {
    return result.coverage().unknownDuring(EARLIER.since(), EARLIER.until());
  }

  /** The returned node's history. It cannot yet bring itself up to date. */
  private ClusterHistory asked(boolean peerAnswers) {
    Streams streams = new FakeStreams(List.of("returned", "peer"), () -> NOW, Set.of());
    Replica own = new LocalReplica(returned.history(() -> NOW), streams, Runnable::run);
    Replica other =
        peerAnswers
            ? new LocalReplica(
                peer.history(() -> NOW),
                new FakeStreams(List.of("peer"), () -> NOW, EnumSet.allOf(StreamKind.class)),
                Runnable::run)
            : Replica.GONE;
    return new ClusterHistory(streams, name -> name.equals("returned") ? own : other);
  }

  private static void write(
      Store store, long incarnation, StreamKind kind, long began, long through, byte[]... entries) {
    StreamLog log = store.create(new StreamId(TOR, incarnation, kind), began);
    for (byte[] entry : entries) {
      log.append(List.of(ByteString.copyFrom(entry)));
    }
    log.mark(new Mark(log.length(), through));
    log.confirm(new StreamLog.Confirmed(log.length(), log.mark()));
  }
}
