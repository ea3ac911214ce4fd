package io.fabricwise.recorder.store;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.PacketBlock;
import io.fabricwise.model.codec.PacketBlockWriter;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrafficHistoryTest {
  private static final StreamId COUNTS = new StreamId("tor-1", 1, StreamKind.COUNTS);
  private static final StreamId PACKETS = new StreamId("tor-1", 1, StreamKind.PACKETS);

  private final Random random = new Random(7);
  private final MemoryHistory reference = new MemoryHistory();
  private final List<ByteString> countsBlocks = new ArrayList<>();
  private final List<ByteString> packetBlocks = new ArrayList<>();
  private StoreRig rig;

  @BeforeEach
  void open(@TempDir Path directory) throws IOException {
    rig = new StoreRig(directory);
    rig.store.create(COUNTS, SECOND);
    rig.store.create(PACKETS, SECOND);
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void answersLikeMemoryAcrossSealsAndCrashes() throws IOException {
    for (int second = 10; second < 900; second++) {
      // Now and then a block is late.
      long time = (second - (random.nextInt(30) == 0 ? random.nextInt(8) : 0)) * SECOND;
      addCounts(time, second > 300 && second < 400 ? 0 : 6);
      addPackets(time);
      if (second % 170 == 0) {
        rig.store.flush();
      } else if (second % 250 == 0) {
        rig.sync();
        rig.cutPowerAndRestart();
      }
      confirm(second * SECOND);
      long since = random.nextLong(second * SECOND);
      long until = since + random.nextLong(random.nextBoolean() ? 3 * SECOND : 90 * SECOND);
      compare(new Read.Traffic("tor-1", pair(), since, until));
      compare(new Read.Traffic("tor-1", pair(), time - 5 * SECOND, time));
      compare(new Read.Transit("tor-1", random.nextInt(4), since, until));
      compare(new Read.Packets("tor-1", pair(), since, until, random.nextInt(40)));
      PacketId id = new PacketId("tor-1", 1, random.nextInt(second), random.nextInt(30));
      assertThat(rig.history().packet(id)).isEqualTo(reference.packet(id));
    }
    rig.restart();
    assertThat(StoreRig.readAll(rig.log(COUNTS))).isEqualTo(countsBlocks);
    assertThat(StoreRig.readAll(rig.log(PACKETS))).isEqualTo(packetBlocks);
  }

  @Test
  void theOldestPacketsGoAtTheBudgetAndSaySo() throws IOException {
    rig.options = rig.options.withPacketBudget(200_000);
    rig.restart();
    for (int second = 1; second <= 3000; second++) {
      addPackets(second * SECOND);
      confirm(second * SECOND);
      if (second % 100 == 0) {
        rig.sync();
      }
    }
    rig.restart();

    assertThat(rig.store.usage().packets()).isBetween(100_000L, 300_000L);
    Coverage coverage = rig.history().coverage("tor-1", StreamKind.PACKETS);
    assertThat(coverage.unknownDuring(SECOND, 2 * SECOND)).contains(Reason.EXPIRED);
    assertThat(rig.history().packet(new PacketId("tor-1", 1, 1, 0)))
        .isEqualTo(new Lookup.Missing<>(Reason.EXPIRED));
    long floor = coverage.holes().getFirst().to();
    Read.Packets kept = new Read.Packets("tor-1", pair(), floor, 3001 * SECOND, 1_000_000);
    assertThat(rig.history().read(kept).items())
        .isNotEmpty()
        .isEqualTo(reference.read(kept).items());

    StreamLog.Suffix suffix = rig.log(PACKETS).read(1, 3000, Integer.MAX_VALUE);
    assertThat(suffix.entries()).isEqualTo(packetBlocks.subList((int) suffix.firstSeq() - 1, 3000));
    long hash = suffix.hashBefore();
    for (ByteString entry : suffix.entries()) {
      hash = StreamHash.next(hash, entry);
    }
    assertThat(hash).isEqualTo(rig.log(PACKETS).hashAt(3000));
  }

  @Test
  void theOldestCountsGoAtTheBudgetAndSaySo() throws IOException {
    overfillAndExpectOnlyTheOldestToGo();
  }

  private void overfillAndExpectOnlyTheOldestToGo() throws IOException {
    for (int second = 1; second <= 1000; second++) {
      addCounts(second * SECOND, 6);
    }
    confirm(1002 * SECOND);
    rig.store.flush();
    long total = ((StoredStream) rig.log(COUNTS)).catalog().bytes();
    rig.options = rig.options.withCountsBudget(total * 9 / 10);
    rig.restart();
    await().until(() -> rig.log(COUNTS).read(1, 1000, 1).firstSeq() > 100);
    rig.restart();

    Coverage coverage = rig.history().coverage("tor-1", StreamKind.COUNTS);
    assertThat(coverage.unknownDuring(90 * SECOND, 200 * SECOND)).contains(Reason.EXPIRED);
    long floor = coverage.holes().getFirst().to();
    assertThat(floor).isLessThan(300 * SECOND);
    compare(new Read.Traffic("tor-1", pair(), floor, 1002 * SECOND));
  }

  @Test
  void entriesThatWereSkippedCountAsExpired() throws IOException {
    addPackets(SECOND);
    confirm(2 * SECOND);
    rig.skip(rig.log(PACKETS), 50, 0);
    confirm(60 * SECOND);
    rig.sync();
    rig.cutPowerAndRestart();
    confirm(60 * SECOND);

    assertThat(rig.log(PACKETS).hashAt(50)).isEqualTo(1234);
    assertThat(
            rig.history()
                .coverage("tor-1", StreamKind.PACKETS)
                .unknownDuring(59 * SECOND, 59 * SECOND))
        .contains(Reason.EXPIRED);

    addPackets(61 * SECOND);
    confirm(70 * SECOND);
    rig.restart();

    assertThat(rig.log(PACKETS).read(2, 51, 1000))
        .isEqualTo(
            new StreamLog.Suffix(
                51,
                1234,
                2 * SECOND + 1,
                ((StoredStream) rig.log(PACKETS)).catalog().reach(),
                List.of(packetBlocks.getLast())));
    assertThat(
            rig.history()
                .coverage("tor-1", StreamKind.PACKETS)
                .unknownDuring(63 * SECOND, 70 * SECOND))
        .isEmpty();
  }

  @Test
  void aCopyOfWhatIsLeftExpiresNoMoreThanItsSource(@TempDir Path directory) throws IOException {
    addCounts(10 * SECOND, 6);
    confirm(20 * SECOND);
    rig.store.flush();
    for (int second = 100; second < 110; second++) {
      addCounts(second * SECOND, 6);
    }
    confirm(120 * SECOND);
    rig.store.expiry().expire(StreamKind.COUNTS, 50 * SECOND, 0);
    StreamLog.Suffix left = rig.log(COUNTS).read(1, 11, Integer.MAX_VALUE);

    try (StoreRig copy = new StoreRig(directory)) {
      StreamLog log = copy.store.create(COUNTS, SECOND);
      log.skipTo(left.firstSeq() - 1, left.hashBefore(), 0, left.expiredBefore());
      log.append(left.entries());
      StoreRig.markAndConfirm(log, 120 * SECOND);
      copy.sync();
      copy.cutPowerAndRestart();
      copy.restart();

      assertThat(copy.history().coverage("tor-1", StreamKind.COUNTS).expiredBefore())
          .isEqualTo(11 * SECOND);
    }
  }

  @Test
  void oneCountFromTheFarFutureDoesNotMakeTheBudgetTakeAllTheOthers() throws IOException {
    StreamLog other = rig.store.create(new StreamId("tor-2", 1, StreamKind.COUNTS), SECOND);
    long far = 1_000_000_000 * SECOND;
    Counts.PairRow mistaken = new Counts.PairRow(far, far + SECOND, pair(), null, 1, null);
    other.append(
        List.of(ByteString.copyFrom(new CountsBlock(List.of(mistaken), List.of()).encode())));
    StoreRig.markAndConfirm(other, 1002 * SECOND);

    overfillAndExpectOnlyTheOldestToGo();
  }

  private <T> void compare(Read<T> read) {
    Result<T> found = rig.history().read(read);
    Result<T> expected = reference.read(read);
    assertThat(found.items()).as("%s", read).isEqualTo(expected.items());
    assertThat(found.coverage().completeThrough()).isEqualTo(expected.coverage().completeThrough());
  }

  private void confirm(long time) {
    for (StreamId id : List.of(COUNTS, PACKETS)) {
      StoreRig.markAndConfirm(rig.log(id), time);
      reference.mark(id, SECOND, time);
    }
  }

  private RackPair pair() {
    return new RackPair(random.nextInt(4), random.nextInt(3));
  }

  private Flow flow(RackPair pair) {
    Prefix src = Prefix.v4(0x0A00_0000 | pair.src() << 8 | random.nextInt(40), 32);
    Prefix dst = Prefix.v4(0x0A00_0000 | pair.dst() << 8 | random.nextInt(40), 32);
    Hop hop = new Hop(new RecordId("tor-1", 1, random.nextInt(1, 99)), List.of(3L));
    return new Flow(
        pair,
        new Header(src, dst, 6, random.nextInt(60_000), 443),
        List.of(hop),
        Outcome.DELIVERED);
  }

  private void addCounts(long time, int pairs) {
    List<Counts.PairRow> pairRows = new ArrayList<>();
    for (int i = 0; i < pairs; i++) {
      RackPair pair = pair();
      boolean sent = random.nextBoolean();
      pairRows.add(
          new Counts.PairRow(
              time,
              time + SECOND,
              pair,
              sent ? null : Outcome.DELIVERED,
              random.nextInt(1, 999),
              sent ? null : new Counts.Witness(time + 5, flow(pair))));
    }
    List<Counts.TransitRow> transit =
        List.of(
            new Counts.TransitRow(time, time + SECOND, random.nextInt(2), 100, random.nextInt(100)),
            new Counts.TransitRow(time, time + SECOND, 2, 7, 7));
    reference.addCounts(
        "tor-1",
        pairRows.stream()
            .map(
                row ->
                    new Counts.PairRow(
                        row.from(), row.to(), row.pair(), row.outcome(), row.packets(), null))
            .toList(),
        transit);
    countsBlocks.add(ByteString.copyFrom(new CountsBlock(pairRows, transit).encode()));
    rig.log(COUNTS).append(List.of(countsBlocks.getLast()));
  }

  private void addPackets(long time) {
    PacketBlockWriter writer = new PacketBlockWriter();
    for (int flows = 0; flows < 5; flows++) {
      Train train = new Train();
      long at = time + random.nextInt(900_000);
      for (int i = random.nextInt(1, 9); i > 0; i--) {
        train.add(at += random.nextInt(20), 1500, 100 - i);
      }
      writer.add(flow(pair()), train);
    }
    byte[] block = writer.seal();
    packetBlocks.add(ByteString.copyFrom(block));
    rig.log(PACKETS).append(List.of(packetBlocks.getLast()));
    for (Packet packet : PacketBlock.read(PACKETS, rig.log(PACKETS).length(), block)) {
      reference.addPacket(packet);
    }
  }
}
