package io.fabricwise.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BlockCodecTest {
  private static final StreamId STREAM = new StreamId("tor-9", 3, StreamKind.PACKETS);
  private static final long START = Times.parse("2027-01-04T10:00:00Z");
  private static final String[] NAMES = {
    "tor-0",
    "tor-17",
    "agg-18-3",
    "agg-4094-32766",
    "agg-4095-3",
    "tor-32767",
    "spine-007",
    "a-1-2-3",
    "7",
    "0-0",
    "ядро",
    "x12345678901234",
    "b-"
  };

  @Test
  void aBlockThatTheFirstReleaseWroteWithAChoiceOfZeroIsStillRead() {
    byte[] block =
        Base64.getDecoder()
            .decode(
                "AQI9c1jgCvQDAwMHBBgQIBAAIBBgAX0AAMDAAQR0b3ItgQIBDDCAQIABAQAAFQAACgAAqAAAUACBAAIBBAIIBAAAAAAGBBAIIBBAIAAAYMHdg5CgKLUv/SABCQAAQAIBZAA=");

    assertThat(PacketBlock.read(STREAM, 1, block))
        .map(packet -> packet.flow().path().get(0).choices())
        .containsExactly(List.of(0L));
  }

  @Property(tries = 300)
  void packetsComeBackAsTheyWentIn(@ForAll long seed) {
    Random random = new Random(seed);
    PacketBlockWriter writer = new PacketBlockWriter();
    for (int seq = 1; seq <= 3; seq++) {
      List<Packet> packets = fill(writer, seq, random);
      byte[] block = writer.seal();

      assertThat(PacketBlock.read(STREAM, seq, block)).isEqualTo(packets);
      RackPair pair = packets.get(0).flow().pair();
      assertThat(PacketBlock.read(STREAM, seq, block, pair))
          .isEqualTo(packets.stream().filter(p -> p.flow().pair().equals(pair)).toList());
      BlockHeader header = BlockHeader.read(block);
      assertThat(BlockHeader.Summary.at(Arrays.copyOf(block, BlockHeader.Summary.BYTES), 0))
          .isEqualTo(
              new BlockHeader.Summary(
                  header.from(), header.to(), header.count(), header.pairs().length));
      assertThat(header.count()).isEqualTo(packets.size());
      assertThat(packets).allMatch(p -> p.time() >= header.from() && p.time() < header.to());
      assertThat(Arrays.stream(header.pairs()).mapToObj(BlockHeader::pairOf))
          .hasSameElementsAs(packets.stream().map(p -> p.flow().pair()).distinct().toList());
    }
  }

  /** Odd lengths become the writers' usual ones, which the replayed trains were not coded for. */
  @Property(tries = 100)
  void aReplayedTrainGivesTheSameBytesAsItsPackets(@ForAll long seed, @ForAll boolean oddLengths) {
    Random random = new Random(seed);
    List<Train> trains = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      Train train = new Train();
      long time = random.nextInt(1000);
      for (int left = 1 + random.nextInt(1 << random.nextInt(10)); left > 0; left--) {
        int length = random.nextBoolean() ? (oddLengths ? 900 : 1500) : random.nextInt(9000);
        train.add(time, length, random.nextInt(4) == 0 ? random.nextInt(65_536) : 1000 - left);
        time += random.nextInt(1 << random.nextInt(20));
      }
      trains.add(train);
    }
    CodedTrains.Replay replay = new CodedTrains(trains).new Replay();
    Flow flow = fill(new PacketBlockWriter(), 1, random).get(0).flow();
    PacketBlockWriter replayed = new PacketBlockWriter();
    PacketBlockWriter plain = new PacketBlockWriter();

    for (int block = 0; block < 3; block++) {
      for (int i = 0; i < 40; i++) {
        int place = random.nextInt(trains.size());
        Train original = trains.get(place);
        Train later = new Train();
        for (int packet = 0; packet < original.size(); packet++) {
          later.add(START + original.time(packet), original.length(packet), original.ipId(packet));
        }
        plain.add(flow, later);
        replayed.add(flow, i % 5 == 0 ? later : replay.of(place, START));
      }
      assertThat(replayed.seal()).isEqualTo(plain.seal());
    }
  }

  @Property(tries = 300)
  void countsComeBackAsTheyWentIn(@ForAll long seed) {
    CountsBlock counts = counts(new Random(seed));
    byte[] block = counts.encode();

    assertThat(CountsBlock.decode(block).pairs())
        .containsExactlyInAnyOrderElementsOf(counts.pairs());
    assertThat(CountsBlock.decode(block).transit()).isEqualTo(counts.transit());
    RackPair pair = counts.pairs().get(0).pair();
    assertThat(CountsBlock.barePairRows(block, pair))
        .allMatch(row -> row.witness() == null)
        .usingRecursiveComparison()
        .ignoringFields("witness")
        .isEqualTo(counts.pairs().stream().filter(row -> row.pair().equals(pair)).toList());
    assertThat(CountsBlock.transitRows(block, 5))
        .isEqualTo(counts.transit().stream().filter(row -> row.bucket() == 5).toList());
  }

  @Test
  void moreRowsThanOneBlockHoldsAreSplit() {
    List<Counts.PairRow> rows =
        IntStream.range(0, 2 * CountsBlock.MAX_ROWS)
            .mapToObj(i -> new Counts.PairRow(START, START + 1, new RackPair(1, i), null, i, null))
            .toList();

    List<byte[]> blocks = new CountsBlock(rows, List.of()).encodeAll();

    assertThat(blocks.stream().flatMap(b -> CountsBlock.decode(b).pairs().stream()).toList())
        .isEqualTo(rows);
  }

  @Test
  void theWriterLearnsWhichLengthsAreUsual() {
    PacketBlockWriter writer = new PacketBlockWriter();
    Flow flow = flow(new Random(1));
    int[] sizes = new int[3];
    for (int block = 0; block < sizes.length; block++) {
      for (int i = 0; i < 1000; i++) {
        writer.add(flow, new Train().add(START, i % 2 == 0 ? 9000 : 86, 0));
      }
      sizes[block] = writer.seal().length;
    }

    assertThat(sizes[2]).isLessThan(sizes[0] - 1500);
  }

  @Property(tries = 300)
  void damageFailsTheChecksum(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] block = counts(random).encode();
    byte[] cut = Arrays.copyOf(block, random.nextInt(block.length));
    block[random.nextInt(block.length)] ^= (byte) (1 << random.nextInt(8));

    assertThatThrownBy(() -> BlockHeader.read(block)).isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> BlockHeader.read(cut)).isInstanceOf(BadInputException.class);
  }

  @Test
  void nonsenseUnderAGoodChecksumIsReadOrRefusedButNeverCrashes() {
    Random random = new Random(7);
    int refused = 0;
    for (int i = 0; i < 4000; i++) {
      PacketBlockWriter writer = new PacketBlockWriter();
      // Some have more packets than a check sums at once.
      for (int fills = i % 10 == 0 ? 8 : 1; fills > 0; fills--) {
        fill(writer, 1, random);
      }
      byte[] block = i % 2 == 0 ? writer.seal() : counts(random).encode();
      Bits.Out damaged = new Bits.Out(0);
      int at = 6 + random.nextInt(i % 3 == 0 ? Math.min(40, block.length - 6) : block.length - 6);
      for (int j = 0; j < block.length; j++) {
        damaged.put(j == at ? random.nextInt(256) : block[j] & 0xFF, 8);
      }
      byte[] nonsense = BlockHeader.seal(damaged);
      boolean unreadable;
      if (i % 2 == 0) {
        unreadable = isRefused(() -> PacketBlock.read(STREAM, 1, nonsense));
        assertThat(isRefused(() -> PacketBlock.check(nonsense))).isEqualTo(unreadable);
      } else {
        unreadable = isRefused(() -> CountsBlock.decode(nonsense));
        assertThat(isRefused(() -> CountsBlock.check(nonsense))).isEqualTo(unreadable);
      }
      refused += unreadable ? 1 : 0;
    }

    assertThat(refused).isPositive();
  }

  private static boolean isRefused(Runnable decoding) {
    try {
      decoding.run();
      return false;
    } catch (BadInputException e) {
      return true;
    }
  }

  private static List<Packet> fill(PacketBlockWriter writer, long seq, Random random) {
    List<Packet> packets = new ArrayList<>();
    for (int trains = 1 + random.nextInt(60); trains > 0; trains--) {
      Flow flow = flow(random);
      Train train = new Train();
      long time = START + random.nextInt(1_000_000);
      int ipId = random.nextInt(1 << 16);
      int step = random.nextInt(2);
      for (int size = 1 + random.nextInt(20); size > 0; size--) {
        int length = random.nextBoolean() ? 1500 : (int) number(random, 17);
        train.add(time, length, ipId);
        packets.add(
            new Packet(new PacketId("tor-9", 3, seq, packets.size()), time, length, ipId, flow));
        time += number(random, 31);
        ipId = (ipId + (random.nextInt(8) == 0 ? random.nextInt() : step)) & 0xFFFF;
      }
      writer.add(flow, train);
    }
    return packets;
  }

  private static CountsBlock counts(Random random) {
    List<Counts.PairRow> pairs = new ArrayList<>();
    for (int rows = 1 + random.nextInt(80); rows > 0; rows--) {
      Flow flow = flow(random);
      long from = START + number(random, 40);
      boolean sent = random.nextBoolean();
      pairs.add(
          new Counts.PairRow(
              from,
              from + 1 + number(random, 32),
              flow.pair(),
              sent ? null : flow.outcome(),
              number(random, 24),
              sent || random.nextBoolean() ? null : new Counts.Witness(from, flow)));
    }
    List<Counts.TransitRow> transit = new ArrayList<>();
    for (int rows = random.nextInt(40); rows > 0; rows--) {
      transit.add(
          new Counts.TransitRow(
              START,
              START + Times.SECOND,
              random.nextInt(32),
              number(random, 63),
              number(random, 9)));
    }
    return new CountsBlock(pairs, transit);
  }

  private static Flow flow(Random random) {
    List<Hop> path = new ArrayList<>();
    for (int hops = random.nextInt(20) == 0 ? 64 : random.nextInt(7); hops > 0; hops--) {
      String device = NAMES[random.nextInt(NAMES.length)];
      path.add(
          new Hop(
              new RecordId(device, 1 + number(random, 2), 1 + number(random, 62)),
              Stream.generate(() -> 1 + number(random, 27)).limit(random.nextInt(4)).toList()));
    }
    return new Flow(
        new RackPair((int) number(random, 27), (int) number(random, 6)),
        new Header(
            address(random),
            address(random),
            random.nextInt(256),
            random.nextInt(1 << 16),
            (int) number(random, 16)),
        path,
        Outcome.values()[random.nextInt(Outcome.values().length)]);
  }

  private static Prefix address(Random random) {
    return random.nextBoolean()
        ? Prefix.v4((int) number(random, 32), 32)
        : new Prefix(true, random.nextLong(), random.nextLong(), 128);
  }

  /** As likely to be of any width, up to this one. */
  private static long number(Random random, int bits) {
    return random.nextLong() & ((1L << random.nextInt(bits + 1)) - 1);
  }
}
