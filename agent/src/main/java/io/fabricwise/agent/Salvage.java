package io.fabricwise.agent;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.PacketBlock;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.wire.Batch;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a stream past entries that its spool has lost, so that those behind them are still saved.
 *
 * <p>It first <em>asks</em>, with an empty batch that follows them: they may have been saved. If
 * two replicas say that they lack some, it <em>fills</em> their numbers with gap records, or with
 * empty blocks. Those go without the claim, so a real entry that one replica holds wins, and it
 * then asks again. From the first filling on, the stream's marks are <em>withheld</em>. Guarded by
 * its outbox.
 */
final class Salvage {
  static final String DAMAGED = "the agent's spool was damaged";

  private static final int MOST_IN_A_BATCH = 4096;

  private final StreamId stream;
  private final Marks marks;

  /** The first number to fill, or 0 while it asks. */
  private long fillFrom;

  private long firstFilled = Long.MAX_VALUE;
  private @Nullable Span unreported;

  Salvage(StreamId stream, Marks marks) {
    this.marks = marks;
    this.stream = stream;
  }

  /** Makes the batch that asks or fills. */
  void prepare(Batch.Builder batch, Backlog.Missing missing) throws IOException {
    if (!isFilling(missing)) {
      batch.setFirstSeq(missing.lastSeq() + 1).setClaimed(true);
      return;
    }
    missing.spool().withholdMarks(stream);
    if (fillFrom < firstFilled) {
      Log.warn("%s has a gap from entry %d, because %s".formatted(stream, fillFrom, DAMAGED));
    }
    marks.withhold(true);
    firstFilled = Math.min(firstFilled, fillFrom);
    unreported = unreported == null ? missing.span() : unreported.and(missing.span());
    int count = (int) Math.min(missing.lastSeq() + 1 - fillFrom, MOST_IN_A_BATCH);
    ByteString filler = ByteString.copyFrom(filler(missing.span()));
    batch.setFirstSeq(fillFrom).addAllEntries(Collections.nCopies(count, filler));
  }

  private byte[] filler(Span span) {
    long time = span.to() - 1;
    return switch (stream.kind()) {
      case STATE -> {
        Wire.Out out = new Wire.Out();
        var gap = Gaps.gap(StreamKind.STATE, span.from(), time, DAMAGED);
        RecordCodec.encode(out, time, Op.GAP, gap, "", List.of(), null);
        yield out.toBytes();
      }
      case COUNTS -> {
        var nothing = new Counts.TransitRow(span.to() - Counts.INTERVAL_MICROS, span.to(), 0, 0, 0);
        yield new CountsBlock(List.of(), List.of(nothing)).encode();
      }
      case PACKETS -> PacketBlock.empty(time);
    };
  }

  boolean isFilling(Backlog.Missing missing) {
    return fillFrom >= missing.damagedFrom() && fillFrom <= missing.lastSeq();
  }

  /** Two replicas lack the entries from this one on. Says whether damage explains that. */
  boolean onHole(Backlog.Missing missing, long nextSeq) {
    fillFrom = nextSeq;
    return isFilling(missing);
  }

  void askAgain() {
    fillFrom = 0;
  }

  /** The first entry that may not have been saved as it was written, or the highest long. */
  long firstFilled() {
    return firstFilled;
  }

  /** What has been lost since the last call, for a gap record. */
  @Nullable Span takeLoss() {
    Span taken = unreported;
    unreported = null;
    return taken;
  }

  /** All that was taken lies in a gap whose record is acknowledged. */
  void onGapSaved() {
    marks.withhold(unreported != null);
  }
}
