package io.fabricwise.simulator.run;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.PacketBlock;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.wire.Batch;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Describes what recorders are sent in a span of cluster time, from the batches alone. A change
 * that only makes the simulator cheaper must leave every figure as it was. For one thread.
 */
final class LoadCensus {
  /** Decoding every packet would take several cores. */
  private static final int ONE_BLOCK_IN = 32;

  private static final int[] TOP = {1, 10, 1_000, 100_000};

  private final long from;
  private final long to;
  private final Object2LongOpenHashMap<String> totals = new Object2LongOpenHashMap<>();
  private final Object2LongOpenHashMap<String> sampled = new Object2LongOpenHashMap<>();
  private final Object2LongOpenHashMap<String> recordsByDevice = new Object2LongOpenHashMap<>();
  private final Long2LongOpenHashMap sentByPair = new Long2LongOpenHashMap();
  private final SplittableRandom random = new SplittableRandom(1);

  LoadCensus(long from, long to) {
    this.from = from;
    this.to = to;
  }

  void add(Batch batch) {
    StreamKind kind = StreamKind.valueOf(batch.getKind().name().substring("KIND_".length()));
    boolean any = false;
    for (int i = 0; i < batch.getEntriesCount(); i++) {
      byte[] entry = batch.getEntries(i).toByteArray();
      long time =
          kind == StreamKind.STATE ? RecordCodec.time(entry) : BlockHeader.read(entry).from();
      if (time >= from && time < to) {
        any = true;
        totals.addTo(kind + " entries", 1);
        totals.addTo(kind + " bytes", entry.length);
        var id = new RecordId(batch.getDevice(), batch.getIncarnation(), batch.getFirstSeq() + i);
        switch (kind) {
          case STATE -> addRecord(RecordCodec.decode(id, entry));
          case COUNTS -> addCounts(CountsBlock.decode(entry));
          case PACKETS -> addPackets(id, entry);
        }
      }
    }
    totals.addTo(kind + " batches with entries", any ? 1 : 0);
  }

  private void addRecord(StateRecord record) {
    String device = record.device();
    totals.addTo("STATE " + record.op() + " " + record.tuple().relation(), 1);
    totals.addTo("STATE causes", record.causes().size());
    totals.addTo("STATE on " + device.replaceFirst("^(spine-\\d+|app-[a-z]+|[a-z]+).*", "$1"), 1);
    recordsByDevice.addTo(device, 1);
  }

  private void addCounts(CountsBlock block) {
    totals.addTo("COUNTS pair rows", block.pairs().size());
    totals.addTo("COUNTS transit rows", block.transit().size());
    block.transit().forEach(row -> totals.addTo("COUNTS packets in transit", row.received()));
    for (Counts.PairRow row : block.pairs()) {
      totals.addTo(
          "COUNTS packets " + (row.outcome() == null ? "SENT" : row.outcome()), row.packets());
      totals.addTo("COUNTS witnesses", row.witness() == null ? 0 : 1);
      if (row.outcome() == null) {
        sentByPair.addTo(BlockHeader.key(row.pair()), row.packets());
      }
    }
  }

  private void addPackets(RecordId id, byte[] block) {
    BlockHeader header = BlockHeader.read(block);
    totals.addTo("PACKETS packets", header.count());
    totals.addTo("PACKETS pairs listed by blocks", header.pairs().length);
    totals.addTo("PACKETS milliseconds spanned by blocks", (header.to() - header.from()) / 1000);
    if (random.nextInt(ONE_BLOCK_IN) == 0) {
      var stream = new StreamId(id.device(), id.incarnation(), StreamKind.PACKETS);
      addSample(PacketBlock.read(stream, id.seq(), block));
    }
  }

  /** A flow's packets are consecutive in their block. */
  private void addSample(List<Packet> packets) {
    Set<RecordId> templates = new HashSet<>();
    Set<List<Hop>> paths = new HashSet<>();
    sampled.addTo("packets", packets.size());
    for (int i = 0; i < packets.size(); i++) {
      Packet packet = packets.get(i);
      sampled.addTo("bytes of length", packet.length());
      if (i == 0 || !packets.get(i - 1).flow().equals(packet.flow())) {
        sampled.addTo("flows", 1);
        sampled.addTo("flows' hops", packet.flow().hops());
        paths.add(packet.flow().path());
        packet.flow().path().forEach(hop -> templates.add(hop.template()));
      } else {
        Packet before = packets.get(i - 1);
        sampled.addTo("gaps under a millisecond", packet.time() - before.time() < 1000 ? 1 : 0);
        sampled.addTo("jumps of IP id", (packet.ipId() - before.ipId() & 0xFFFF) == 1 ? 0 : 1);
      }
    }
    sampled.addTo("templates distinct in their block", templates.size());
    sampled.addTo("paths distinct in their block", paths.size());
  }

  /** By name, in an order that is the same for every run. */
  Map<String, Double> figures() {
    Map<String, Double> figures = new TreeMap<>();
    double seconds = (double) (to - from) / Times.SECOND;
    totals.forEach((name, total) -> figures.put(name + ", a second", total / seconds));
    sampled.forEach(
        (name, total) ->
            figures.put(
                "PACKETS " + name + ", in 1,000 packets",
                1000.0 * total / sampled.getLong("packets")));
    addSkew(figures, "COUNTS pairs", sentByPair.values().toLongArray());
    addSkew(figures, "STATE devices", recordsByDevice.values().toLongArray());
    return figures;
  }

  private static void addSkew(Map<String, Double> figures, String what, long[] amounts) {
    Arrays.sort(amounts);
    double all = (double) Arrays.stream(amounts).sum();
    figures.put(what + ", distinct", (double) amounts.length);
    for (int top : TOP) {
      if (top < amounts.length) {
        long theirs = Arrays.stream(amounts, amounts.length - top, amounts.length).sum();
        figures.put(what + ", percent of the busiest " + top, 100 * theirs / all);
      }
    }
  }
}
