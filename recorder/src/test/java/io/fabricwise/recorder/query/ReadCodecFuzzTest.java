package io.fabricwise.recorder.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.recorder.store.RandomRecords;
import io.fabricwise.recorder.store.index.LastChanges;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** Whatever a node accepts from a peer means the same when it is passed on. */
class ReadCodecFuzzTest extends FuzzSuite {
  private static final RecordId RECORD = new RecordId("tor-17", 1, 7);
  private static final PacketId PACKET = new PacketId("tor-17", 1, 2, 3);
  private static final Flow FLOW = Batches.flowThrough(RECORD);

  @Override
  protected List<Target> targets() {
    return List.of(
        Target.of("peer-request", ReadCodecFuzzTest::request, () -> List.of(everyRead())),
        Target.of("peer-reply", ReadCodecFuzzTest::reply, () -> List.of(everyItem())));
  }

  private static void request(byte[] input) {
    Replica.Request request = ReadCodec.request(input);
    assertThat(ReadCodec.request(ReadCodec.encode(request))).isEqualTo(request);
  }

  private static void reply(byte[] input) {
    Replica.Reply reply = ReadCodec.reply(input);
    assertThat(ReadCodec.reply(ReadCodec.encode(reply))).isEqualTo(reply);
  }

  private static byte[] everyRead() {
    KeyFilter filter =
        KeyFilter.ALL.where("table", Value.of("main")).overlaps("dst", FLOW.header().dst());
    return ReadCodec.encode(
        new Replica.Request(
            List.of(
                new Read.Select("tor-17", "route", filter, 1, 9),
                new Read.Traffic("tor-17", FLOW.pair(), 1, 9),
                new Read.Transit("tor-17", 3, 1, 9),
                new Read.Packets("tor-17", FLOW.pair(), 1, 9, 20)),
            List.of(RECORD),
            List.of(PACKET),
            Replica.Refresh.PATIENT));
  }

  private static byte[] everyItem() {
    StateRecord record = new RandomRecords(new Random(1)).next(RECORD, 5);
    Packet packet = new Packet(PACKET, 5, 1500, 9, FLOW);
    List<Object> items =
        List.of(
            record,
            packet,
            new Counts.PairRow(1, 9, FLOW.pair(), FLOW.outcome(), 4, new Counts.Witness(5, FLOW)),
            new Counts.TransitRow(1, 9, 3, 10, 9));
    Coverage coverage =
        new Coverage(
            List.of(new Coverage.Life(1, 1, 9, 7)),
            List.of(new Coverage.Hole(2, 3, Reason.GAP)),
            true);
    return ReadCodec.encode(
        new Replica.Reply(
            List.of(new Result<>(items, coverage)),
            Map.of(RECORD, new Lookup.Found<>(record)),
            List.of(new Lookup.Found<>(packet), new Lookup.Missing<>(Reason.EXPIRED)),
            Set.of("tor-17"),
            Map.of("tor-17", LastChanges.read(new Wire.In(new byte[] {2, 5, 8, 9, 2, 1, 7})))));
  }
}
