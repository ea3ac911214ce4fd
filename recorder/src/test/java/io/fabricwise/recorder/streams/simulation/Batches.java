package io.fabricwise.recorder.streams.simulation;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.PacketBlockWriter;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Small batches and frames for tests. */
public final class Batches {
  private static final Header HEADER =
      new Header(Prefix.parse("10.0.17.1"), Prefix.parse("10.3.135.1"), 6, 1, 443);

  private Batches() {}

  public static ByteString record(long time, String text) {
    Tuple tuple = Tuple.of("note", Map.of("text", text), Map.of());
    RecordId id = new RecordId("any", 1, 1);
    return ByteString.copyFrom(
        RecordCodec.encode(new StateRecord(id, time, Op.INSERT, tuple, "", List.of(), null)));
  }

  /** About {@code packets} times three bytes. */
  public static ByteString packetBlock(long time, int packets) {
    Random random = new Random(packets);
    Train train = new Train();
    for (int i = 0; i < packets; i++) {
      train.add(time + 4L * i, 66 + random.nextInt(1400), i & 0xFFFF);
    }

    PacketBlockWriter writer = new PacketBlockWriter();
    writer.add(flowThrough(new RecordId("tor-17", 1, 1)), train);
    return ByteString.copyFrom(writer.seal());
  }

  /** One second of one pair. */
  public static ByteString countsBlock(long from) {
    Counts.PairRow row =
        new Counts.PairRow(from, from + Counts.INTERVAL_MICROS, new RackPair(1, 2), null, 1, null);
    return ByteString.copyFrom(new CountsBlock(List.of(row), List.of()).encode());
  }

  public static Flow flowThrough(RecordId template) {
    return new Flow(
        new RackPair(17, 903), HEADER, List.of(new Hop(template, List.of())), Outcome.DELIVERED);
  }

  /** State entries of a device's first incarnation, with no mark. */
  public static Batch.Builder batch(String device, long firstSeq, ByteString... entries) {
    return Batch.newBuilder()
        .setDevice(device)
        .setIncarnation(1)
        .setFirstSeq(firstSeq)
        .addAllEntries(List.of(entries));
  }

  public static Frame frame(List<Batch> batches) {
    return Frame.newBuilder().setVersion(RecordCodec.VERSION).addAllBatches(batches).build();
  }
}
