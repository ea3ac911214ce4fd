package io.fabricwise.recorder.store;

import static io.fabricwise.model.Times.SECOND;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.recorder.store.block.Compression;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import io.fabricwise.recorder.store.blockstore.Key;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Puts the input in the place of one sealed value, with a right checksum, and then starts and reads
 * as a node does. The first byte chooses the value.
 */
class BlockStoreFuzzTest extends FuzzSuite {
  private static final String DEVICE = "tor-17";
  private static final StreamId STATE = new StreamId(DEVICE, 1, StreamKind.STATE);
  private static final RackPair PAIR = new RackPair(17, 903);
  private static final int RECORDS = 8300;
  private static final long END = 9000 * SECOND;

  /** With one value of every kind, and no cache. */
  private static BlockStore blockStore;

  private record Stored(Key key, boolean compressed) {
    byte[] seed(int choice) {
      byte[] value = blockStore.get(key);
      return Bytes.concat(
          new byte[] {(byte) choice}, compressed ? Compression.expand(value) : value);
    }
  }

  @Override
  protected List<Target> targets() throws IOException {
    if (blockStore == null) {
      blockStore = fill(scratchFolder());
    }
    Key block = new Key(Key.Type.STATE_BLOCK, 1, 8193);
    Catalog counts = new Registry(blockStore).replayed(2).catalog();
    return List.of(
        target(
            "state-block",
            new Stored(block, true),
            new Stored(block, false),
            new Stored(new Key(Key.Type.SKELETON, 0, 0), false)),
        target(
            "index",
            new Stored(new Key(Key.Type.RUN, 1, 4, 0), false),
            new Stored(new Key(Key.Type.RUN, 1, 4, 1), true),
            new Stored(new Key(Key.Type.LIVE_SET, 1, 8192, 0), false),
            new Stored(new Key(Key.Type.LIVE_SET, 1, 8192, 1), true)),
        target(
            "catalog",
            new Stored(new Key(Key.Type.MANIFEST, 1, 0), false),
            new Stored(new Key(Key.Type.MANIFEST, 2, 0), false),
            new Stored(new Key(Key.Type.MANIFEST, 3, 0), false),
            new Stored(new Key(Key.Type.CATALOG_PAGE, 1, 0), false),
            new Stored(new Key(Key.Type.CATALOG_PAGE, 3, 0), false)),
        target(
            "series",
            new Stored(CountsGroup.of(2, 0).keyIn(counts), false),
            new Stored(new Key(Key.Type.COUNTS_BUNDLE, 2, counts.get(6).firstSeq()), false)));
  }

  private static Target target(String name, Stored... values) {
    return Target.of(
            name,
            input -> {
              if (input.length > 0) {
                readWith(
                    values[Byte.toUnsignedInt(input[0]) % values.length],
                    Arrays.copyOfRange(input, 1, input.length));
              }
            },
            () -> IntStream.range(0, values.length).mapToObj(i -> values[i].seed(i)).toList())
        .slow();
  }

  private static void readWith(Stored value, byte[] input) {
    byte[] sound = blockStore.get(value.key());
    blockStore.replace(value.key(), value.compressed() ? Compression.compress(input) : input);
    try {
      Registry registry = new Registry(blockStore);
      registry.resident().forEach(StoredStream::settle);
      readEverything(registry);
    } finally {
      blockStore.replace(value.key(), sound);
    }
  }

  /** Damage shows as an unreachable result, or as an unreadable value. */
  static void readEverything(Registry registry) {
    LocalHistory history = new LocalHistory(registry, () -> END, Optional::empty);
    KeyFilter near = KeyFilter.ALL.overlaps("dst", Prefix.parse("10.0.3.0/25"));
    history.read(
        List.of(
            new Read.Select(DEVICE, "route", near, 0, 100 * SECOND),
            new Read.Select(DEVICE, "route", near.where("table", Value.of("t1")), 0, 9 * SECOND),
            Read.Select.at(DEVICE, "route", KeyFilter.ALL, 8200 * SECOND),
            Read.Select.at(DEVICE, "acl", KeyFilter.ALL, END),
            new Read.Traffic(DEVICE, PAIR, 0, END),
            new Read.Traffic(DEVICE, RackPair.ANY, 97 * SECOND, END),
            new Read.Transit(DEVICE, 2, 97 * SECOND, END)));
    history.records(List.of(new RecordId(DEVICE, 1, 2), new RecordId(DEVICE, 1, RECORDS)));
    for (StoredStream stream : registry.resident()) {
      if (stream.id().kind() != StreamKind.PACKETS) {
        stream.unlessDamaged(() -> stream.read(stream.length(), stream.length(), 1));
      }
    }
  }

  private static BlockStore fill(Path directory) throws IOException {
    try (StoreRig rig = new StoreRig(directory)) {
      StreamLog state = rig.store.create(STATE, SECOND);
      StreamLog counts = rig.store.create(new StreamId(DEVICE, 1, StreamKind.COUNTS), SECOND);
      StreamLog packets = rig.store.create(new StreamId(DEVICE, 1, StreamKind.PACKETS), SECOND);
      for (int seq = 1; seq <= RECORDS; seq++) {
        state.append(List.of(route(seq)));
        if (seq == 8192) {
          // So that the live set is taken here.
          StoreRig.markAndConfirm(state, seq * SECOND);
          rig.store.flush();
        }
      }
      for (int second = 1; second <= 100; second++) {
        counts.append(List.of(counts(second * SECOND)));
        packets.append(List.of(Batches.packetBlock(second * SECOND, 3)));
      }
      List.of(state, counts, packets).forEach(log -> StoreRig.markAndConfirm(log, END));
    }
    return new BlockStore(
        directory.resolve("state"), directory.resolve("counts"), 0, BlockStore.Mode.OPEN);
  }

  static ByteString route(int seq) {
    RecordId id = new RecordId(DEVICE, 1, seq);
    long time = seq * SECOND;
    Tuple gap = Gaps.gap(StreamKind.PACKETS, time - 5, time, "overload");
    Tuple route =
        Tuple.of(
            "route",
            Map.of("table", "t" + seq % 2, "dst", Prefix.v4(10 << 24 | (seq % 7) << 8, 24)),
            Map.of("via", seq % 9 == 0 ? Value.of((long) seq * seq) : Value.of("agg-" + seq % 5)));
    List<Cause> causes = List.of(new RecordId("app", 1, 3L * seq));
    return ByteString.copyFrom(
        RecordCodec.encode(
            seq == 3
                ? new StateRecord(id, time, Op.GAP, gap, "", List.of(), null)
                : new StateRecord(id, time, Op.DERIVE, route, "place", causes, null)));
  }

  static ByteString counts(long time) {
    Counts.PairRow sent = new Counts.PairRow(time, time + SECOND, PAIR, null, time % 97 + 1, null);
    Counts.TransitRow passed = new Counts.TransitRow(time, time + SECOND, 2, 7, 7);
    return ByteString.copyFrom(new CountsBlock(List.of(sent), List.of(passed)).encode());
  }
}
