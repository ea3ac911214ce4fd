package io.fabricwise.recorder.store;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.recorder.store.StreamLog.Suffix;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Block n lies in second 10 n, and is followed by a mark 5 s later. */
class HolesTest {
  private static final RackPair PAIR = new RackPair(17, 903);

  private StoreRig rig;
  private StreamId id;

  @BeforeEach
  void open(@TempDir Path directory) throws IOException {
    rig = new StoreRig(directory);
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"COUNTS", "PACKETS"})
  void onlyTheHoleHasExpiredThroughCrashesAndCheckpoints(StreamKind kind) throws IOException {
    writeAroundAHole(kind);

    assertOnlyTheHoleIsMissing(rig);
    rig.sync();
    rig.cutPowerAndRestart();
    StoreRig.markAndConfirm(rig.log(id), 95 * SECOND);
    assertOnlyTheHoleIsMissing(rig);
    rig.restart();
    assertOnlyTheHoleIsMissing(rig);
    assertThat(rig.store.scrub().check("tor-1", _ -> {})).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"COUNTS", "PACKETS"})
  void aCopyHasTheSameHole(StreamKind kind, @TempDir Path directory) throws IOException {
    writeAroundAHole(kind);
    rig.store.flush();

    try (StoreRig copy = new StoreRig(directory)) {
      StreamLog log = copy.store.create(id, SECOND);
      while (log.length() < 9) {
        Suffix next = rig.log(id).read(log.length() + 1, 9, Integer.MAX_VALUE);
        while (next.firstSeq() > log.length() + 1
            && !log.skipTo(
                next.firstSeq() - 1, next.hashBefore(), next.expiredFrom(), next.expiredBefore())) {
          copy.store.expiry().sealTail(id);
        }
        log.append(next.entries());
        log.confirm(new StreamLog.Confirmed(log.length(), Mark.NONE));
      }
      StoreRig.markAndConfirm(log, 95 * SECOND);

      assertOnlyTheHoleIsMissing(copy);
      assertThat(log.hashAt(9)).isEqualTo(rig.log(id).hashAt(9));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"COUNTS", "PACKETS"})
  void itJoinsTheFloorOnceWhatCameBeforeHasExpired(StreamKind kind) throws IOException {
    writeAroundAHole(kind);
    rig.store.flush();

    rig.store.expiry().expire(kind, 40 * SECOND, 0);
    rig.restart();

    assertThat(coverage(rig).holes())
        .containsExactly(new Coverage.Hole(0, 65 * SECOND, Reason.EXPIRED));
    assertThat(held(rig)).isEqualTo(blocks(7, 8, 9));
    assertThat(rig.store.scrub().check("tor-1", _ -> {})).isEmpty();
  }

  @Test
  void twoReadsTogetherKeepTheHoleOfEither() throws IOException {
    writeAroundAHole(StreamKind.PACKETS);
    Coverage whole = new Coverage(coverage(rig).lives(), List.of(), true);

    assertThat(whole.lesser(coverage(rig)).holes()).isEqualTo(coverage(rig).holes());
    assertThat(coverage(rig).expiredBefore()).isZero();
  }

  @Test
  void aDamagedBlockThatNoPeerHasCostsOnlyItself() throws IOException {
    id = rig.store.create(new StreamId("tor-1", 1, StreamKind.PACKETS), SECOND).id();
    write(1, 2, 3);
    rig.store.flush();
    Scrub.Damage damage = new Scrub.Damage(id, 2, 2);

    rig.store.scrub().giveUp(damage);
    rig.restart();

    assertThat(rig.store.scrub().matters(damage)).isFalse();
    assertThat(held(rig)).isEqualTo(blocks(1, 3));
    assertThat(secondsRead(rig)).containsExactly(10L, 30L);
    assertThat(coverage(rig).unknownDuring(20 * SECOND, 20 * SECOND)).contains(Reason.EXPIRED);
    assertThat(rig.history().packet(new PacketId("tor-1", 1, 2, 0)))
        .isEqualTo(new Lookup.Missing<>(Reason.EXPIRED));
  }

  @Test
  void beyondTheLimitTheOldestGoesWithWhatCameBeforeIt() throws IOException {
    id = rig.store.create(new StreamId("tor-1", 1, StreamKind.COUNTS), SECOND).id();
    for (long seq = 1; seq <= 2 * Holes.LIMIT + 1; seq += 2) {
      write(seq);
      rig.store.expiry().sealTail(id);
      assertThat(rig.log(id).skipTo(seq + 1, seq, 0, (10 * seq + 15) * SECOND)).isTrue();
    }

    assertThat(coverage(rig).expiredBefore()).isEqualTo(25 * SECOND);
    assertThat(held(rig)).hasSize(Holes.LIMIT).startsWith(block(3));
  }

  private void writeAroundAHole(StreamKind kind) {
    id = rig.store.create(new StreamId("tor-1", 1, kind), SECOND).id();
    write(1, 2, 3);
    rig.skip(rig.log(id), 6, 65 * SECOND);
    write(7, 8, 9);
  }

  private void assertOnlyTheHoleIsMissing(StoreRig on) {
    assertThat(held(on)).isEqualTo(blocks(1, 2, 3, 7, 8, 9));
    assertThat(secondsRead(on)).containsExactly(10L, 20L, 30L, 70L, 80L, 90L);
    assertThat(coverage(on).unknownDuring(SECOND, 34 * SECOND)).isEmpty();
    assertThat(coverage(on).unknownDuring(35 * SECOND + 1, 36 * SECOND)).contains(Reason.EXPIRED);
    assertThat(coverage(on).unknownDuring(64 * SECOND, 64 * SECOND)).contains(Reason.EXPIRED);
    assertThat(coverage(on).unknownDuring(65 * SECOND, 95 * SECOND)).isEmpty();
  }

  private Coverage coverage(StoreRig on) {
    return on.history().coverage("tor-1", id.kind());
  }

  private List<Long> secondsRead(StoreRig on) {
    LongStream times =
        id.kind() == StreamKind.COUNTS
            ? on.history().read(new Read.Traffic("tor-1", PAIR, 0, 99 * SECOND)).items().stream()
                .mapToLong(Counts.PairRow::from)
            : on
                .history()
                .read(new Read.Packets("tor-1", PAIR, 0, 99 * SECOND, 99))
                .items()
                .stream()
                .mapToLong(packet -> packet.time());
    return times.mapToObj(time -> time / SECOND).toList();
  }

  private List<ByteString> held(StoreRig on) {
    StreamLog log = on.log(id);
    List<ByteString> entries = new ArrayList<>();
    for (long seq = 1; seq <= log.length(); ) {
      Suffix next = log.read(seq, log.length(), Integer.MAX_VALUE);
      entries.addAll(next.entries());
      seq = next.firstSeq() + next.entries().size();
    }
    return entries;
  }

  private void write(long... seqs) {
    for (long seq : seqs) {
      rig.log(id).append(List.of(block(seq)));
      StoreRig.markAndConfirm(rig.log(id), (10 * seq + 5) * SECOND);
    }
  }

  private List<ByteString> blocks(long... seqs) {
    return LongStream.of(seqs).mapToObj(this::block).toList();
  }

  private ByteString block(long seq) {
    long time = 10 * seq * SECOND;
    Counts.PairRow row = new Counts.PairRow(time, time + SECOND, PAIR, null, 1, null);
    return id.kind() == StreamKind.PACKETS
        ? Batches.packetBlock(time, 1)
        : ByteString.copyFrom(new CountsBlock(List.of(row), List.of()).encode());
  }
}
