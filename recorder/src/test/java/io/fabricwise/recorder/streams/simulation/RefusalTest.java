package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static io.fabricwise.recorder.streams.simulation.Batches.record;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Expired;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Shape;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.TableKeys;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.recorder.streams.replica.BatchCheck;
import io.fabricwise.rules.forwarding.Pipeline;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.Refusal;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RefusalTest extends Story {
  @Test
  void aHoleNamesTheNextNumber() {
    save(a, entries(1, 2));

    Refusal refusal = refusal(a, entries(4, 4));

    assertThat(refusal.getWhy()).isEqualTo(Refusal.Why.WHY_HOLE);
    assertThat(refusal.getNextSeq()).isEqualTo(3);
  }

  @Test
  void aReusedIdIsNamedAndNothingOfItsBatchIsSaved() {
    save(a, entries(1, 2));

    assertInvalid(
        batch(DEVICE, 1, entry(1), record(T + 2 * SECOND, "other"), entry(3)), 2, "other content");
    assertThat(a.log(STREAM).entries).hasSize(2);
  }

  @Test
  void aSweptIdTakesNoRecordThatIsLaterThanWhatWasSwept() {
    save(a, entries(1, 3));
    settle();
    Wire.Out stub = new Wire.Out();
    Tuple expired = Tuple.of("expired", Map.of(), Map.of());
    RecordCodec.encode(stub, T + 2 * SECOND, Op.EXPIRED, expired, "", List.of(), null);
    for (Machine machine : cluster.machines) {
      Collections.fill(
          machine.log(STREAM).entries.subList(0, 2), ByteString.copyFrom(stub.toBytes()));
    }

    assertInvalid(batch(DEVICE, 1, entry(1), entry(100)), 2, "other content");
    save(a, entries(1, 3));
  }

  @Test
  void nothingCanHaveExpiredThroughTheFuture() {
    Expired run = new Expired(new RecordId(DEVICE, 1, 1), 1, T, T + 365 * Times.DAY, "");
    ByteString standIn = ByteString.copyFrom(RecordCodec.encode(run.records().getFirst()));

    assertThat(new BatchCheck(T + SECOND, true).refusal(batch(DEVICE, 1, standIn).build()))
        .isNotNull()
        .matches(refusal -> refusal.getMessage().contains("ahead of the cluster's"));
  }

  @Test
  void aResendIsAcknowledgedByReplicasThatAreAllFarFromItsCoordinator() {
    save(a, entries(1, 5));
    settle();
    cluster.network.filter =
        (_, _, message) ->
            message.hasPropose()
                ? message.toBuilder()
                    .setPropose(
                        message.getPropose().toBuilder().setSentAt(time.now() - SECOND / 10))
                    .build()
                : message;

    save(a, entries(1, 2));
  }

  @Test
  void timesNeverGoBack() {
    save(a, entries(1, 2));

    assertInvalid(batch(DEVICE, 3, entry(1)), 3, "before that of the record before it");
    assertInvalid(batch(DEVICE, 3, entry(4), entry(3)), 4, "before that of the record before it");
    assertInvalid(batch("other", 1, entry(1)).setBegan(T + HOUR / 2), 1, "before its incarnation");
  }

  @Test
  void aMarkAndARecordCannotContradictEachOther() {
    save(a, entries(1, 2).setCompleteThrough(T + 3 * SECOND));
    assertInvalid(entries(3, 3), 3, "already complete");
    save(a, batch(DEVICE, 3, entry(4)));

    assertInvalid(batch(DEVICE, 3).setCompleteThrough(T + 4 * SECOND), 3, "seq 3 is recorded");
    save(a, batch(DEVICE, 3).setCompleteThrough(T + 4 * SECOND - 1));
    save(a, entries(1, 1).setCompleteThrough(T + SECOND));
  }

  @Test
  void anIncarnationCannotBeginBehindAMark() {
    save(a, entries(1, 1).setCompleteThrough(T + 5 * SECOND));

    assertInvalid(batch(DEVICE, 1, entry(5)).setIncarnation(2), 1, "incarnation 1 is already");
  }

  @ParameterizedTest
  @EnumSource(names = {"KIND_COUNTS", "KIND_PACKETS"})
  void aBlockThatNoReadCouldDecodeIsRefusedThoughItsChecksumIsRight(Kind kind) {
    var row = new Counts.TransitRow(T, T + SECOND, 0, 5, 5);
    ByteString sound =
        kind == Kind.KIND_PACKETS
            ? Batches.packetBlock(T, 100)
            : ByteString.copyFrom(new CountsBlock(List.of(), List.of(row)).encode());
    byte[] cut = sound.substring(0, sound.size() - 5).toByteArray();
    CRC32C checksum = new CRC32C();
    checksum.update(cut, 0, 2);
    checksum.update(cut, 6, cut.length - 6);
    ByteBuffer.wrap(cut).putInt(2, (int) checksum.getValue());
    assertThat(BlockHeader.read(cut).count()).isPositive();
    Batch.Builder blocks = batch(DEVICE, 1, sound).setKind(kind).setBegan(T);

    assertInvalid(blocks.clone().addEntries(ByteString.copyFrom(cut)), 2, "malformed block");
    save(a, blocks);
  }

  @Test
  void aBlockBehindItsMarkIsRefusedAndOneThatRunsAheadOfTheClockWaits() {
    var packets = batch(DEVICE, 1).setKind(Kind.KIND_PACKETS).setBegan(T);
    save(a, packets.clone().setCompleteThrough(T + SECOND));

    assertInvalid(packets.clone().addEntries(Batches.packetBlock(T, 10)), 1, "already complete");
    var ahead = packets.clone().addEntries(Batches.packetBlock(time.now() + 2 * SECOND, 10));
    assertThat(isBusy(attempt(a, ahead))).isTrue();
    save(a, ahead);
  }

  @Test
  void countsThatEndFarAheadAreNotSaved() {
    var row = new Counts.TransitRow(T, 1000 * T, 0, 1, 1);
    var counts = batch(DEVICE, 1).setKind(Kind.KIND_COUNTS).setBegan(T);
    counts.addEntries(ByteString.copyFrom(new CountsBlock(List.of(), List.of(row)).encode()));

    assertThat(attempt(a, counts).orElseThrow().getMessage()).contains("ahead");
  }

  @Test
  void aRelationTooManyIsRefusedForGoodAndNamed() {
    Batch.Builder batch = batch(DEVICE, 1);
    for (int i = 0; i < RecordCodec.MAX_RELATIONS + 5; i++) {
      Wire.Out out = new Wire.Out();
      Tuple tuple = Tuple.of("vrf_" + i, Map.of(), Map.of());
      RecordCodec.encode(out, T, Op.INSERT, tuple, "", List.of(), null);
      batch.addEntries(ByteString.copyFrom(out.toBytes()));
    }

    assertInvalid(batch, RecordCodec.MAX_RELATIONS + 1, "1024 relations");
  }

  @Test
  void theKeysThatAreCheckedAreThoseOfTheStandardPipeline() {
    assertThat(TableKeys.TABLES)
        .allSatisfy(
            (name, shape) -> {
              Shape declared = Pipeline.standard().program().declarations().get(name).shape();
              // An entry may leave its protocol out.
              List<String> required =
                  declared.keyNames().stream().filter(key -> !key.equals("protocol")).toList();
              assertThat(Shape.of(name, required, declared.valueNames())).isEqualTo(shape);
            });
  }

  @Test
  void theFutureIsPutOffForAnAgentAndRefusedToAWriterThatChoseItsTime() {
    Batch.Builder early = entries(1, 1).setCompleteThrough(time.now() + 2 * SECOND);
    assertThat(isBusy(attempt(a, early))).isTrue();

    Refusal refusal =
        outcome(a.node().append(Batches.frame(List.of(early.build())))).getRefusals(0);

    assertThat(refusal.getWhy()).isEqualTo(Refusal.Why.WHY_INVALID);
    assertThat(refusal.getNextSeq()).isEqualTo(2);
    assertThat(refusal.getMessage()).contains("ahead");
    assertThat(a.log(STREAM)).isNull();
    save(a, batch(DEVICE, 1, record(time.now() + SECOND / 2, "nearly now")));
  }

  @Test
  void malformedBatchesAreRefusedOneByOne() {
    ByteString padded =
        ByteString.copyFrom(new byte[] {(byte) 0x80, 0}).concat(entry(1).substring(1));
    List<Batch> batches =
        Stream.of(
                batch(DEVICE, 1, entry(1).substring(0, 12)),
                batch(DEVICE, 1, padded),
                batch(DEVICE, 1, ByteString.EMPTY),
                batch("a/b", 1, entry(1)),
                batch(DEVICE, 0, entry(1)),
                entries(1, 1).setIncarnation(-1),
                entries(1, 1).setKindValue(9),
                entries(1, 1).setKind(Kind.KIND_COUNTS).setBegan(T),
                entries(1, 1).setKind(Kind.KIND_PACKETS).setBegan(T),
                batch("sound", 1, entry(1)))
            .map(Batch.Builder::build)
            .toList();

    FrameReply reply = outcome(a.node().append(Batches.frame(batches)));

    assertThat(reply.getRefusalsList()).allMatch(each -> each.getWhy() == Refusal.Why.WHY_INVALID);
    assertThat(reply.getRefusalsList())
        .map(Refusal::getBatch)
        .containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8);
  }

  @Test
  void anotherFormatIsRefusedAndAnEmptyFrameTellsTheTime() {
    Frame newer = Batches.frame(List.of(entries(1, 1).build())).toBuilder().setVersion(2).build();

    assertThat(outcome(a.node().append(newer)).getRefusals(0).getMessage()).contains("format 2");
    assertThat(outcome(a.node().append(Frame.getDefaultInstance())).getClusterTime())
        .isBetween(time.now() - 10 * MILLISECOND, time.now() + 10 * MILLISECOND);
  }

  private void assertInvalid(Batch.Builder batch, long seq, String reason) {
    Refusal refusal = refusal(a, batch);
    assertThat(refusal.getWhy()).isEqualTo(Refusal.Why.WHY_INVALID);
    assertThat(refusal.getNextSeq()).isEqualTo(seq);
    assertThat(refusal.getMessage()).contains(reason);
  }
}
