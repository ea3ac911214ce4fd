package io.fabricwise.agent;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.PacketBlock;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes frames straight into a {@link MemoryHistory}, and answers as a recorder would. */
public final class MemoryTransport implements Transport {
  private final MemoryHistory history;
  private final Map<StreamId, Long> lastSeqs = new HashMap<>();
  private final Map<String, Life> newest = new HashMap<>();

  private record Life(long incarnation, long began) {}

  public MemoryTransport(MemoryHistory history) {
    this.history = history;
  }

  @Override
  public Connection connect(String node, StreamKind kind, Listener listener) {
    return new Connection() {
      @Override
      public void send(Frame frame) {
        listener.onReply(append(frame));
      }

      @Override
      public void close() {}
    };
  }

  /** Saves a frame. The reply carries no cluster time. */
  public synchronized FrameReply append(Frame frame) {
    FrameReply.Builder reply = FrameReply.newBuilder().setId(frame.getId());
    for (int i = 0; i < frame.getBatchesCount(); i++) {
      Refusal.Builder refusal = append(frame.getBatches(i));
      if (refusal != null) {
        reply.addRefusals(refusal.setBatch(i));
      }
    }
    return reply.build();
  }

  private Refusal.@Nullable Builder append(Batch batch) {
    StreamId stream = Batches.stream(batch);
    long tooLate = firstTooLate(batch);
    if (isSuperseded(batch) || tooLate <= Batches.lastSeq(batch)) {
      boolean claim = Batches.lastSeq(batch) == 0 && batch.getCompleteThrough() == 0;
      return Refusal.newBuilder()
          .setWhy(Refusal.Why.WHY_SUPERSEDED)
          .setNextSeq(claim ? newest(batch.getDevice()).incarnation() : tooLate)
          .setMessage("another incarnation covers this time");
    }
    long next = lastSeqs.getOrDefault(stream, 0L) + 1;
    if (batch.getFirstSeq() > next) {
      return Refusal.newBuilder().setWhy(Refusal.Why.WHY_HOLE).setNextSeq(next);
    }
    if (batch.getIncarnation() > newest(batch.getDevice()).incarnation()) {
      newest.put(batch.getDevice(), new Life(batch.getIncarnation(), batch.getBegan()));
    }
    history.mark(stream, batch.getBegan(), 0);
    for (; next < batch.getFirstSeq() + batch.getEntriesCount(); next++) {
      add(stream, next, batch.getEntries((int) (next - batch.getFirstSeq())).toByteArray());
    }
    lastSeqs.put(stream, next - 1);
    history.mark(stream, batch.getBegan(), batch.getCompleteThrough());
    return null;
  }

  private Life newest(String device) {
    return newest.computeIfAbsent(
        device,
        unused -> {
          List<Coverage.Life> lives = history.coverage(device, StreamKind.STATE).lives();
          Coverage.Life last =
              lives.isEmpty() ? new Coverage.Life(0, 0, 0, 0) : lives.get(lives.size() - 1);
          return new Life(last.incarnation(), last.began());
        });
  }

  /** The first record that is dated after a later incarnation began, or the one after the last. */
  private long firstTooLate(Batch batch) {
    Life life = newest(batch.getDevice());
    if (batch.getIncarnation() < life.incarnation() && batch.getKind() == Kind.KIND_STATE) {
      for (int i = 0; i < batch.getEntriesCount(); i++) {
        if (RecordCodec.time(batch.getEntries(i).toByteArray()) > life.began()) {
          return batch.getFirstSeq() + i;
        }
      }
    }
    return Batches.lastSeq(batch) + 1;
  }

  private boolean isSuperseded(Batch batch) {
    // A claim is checked against the history itself, which other agents may have written to.
    if (batch.getFirstSeq() == 1 && batch.getEntriesCount() == 0) {
      newest.remove(batch.getDevice());
    }
    Life life = newest(batch.getDevice());
    if (batch.getIncarnation() > life.incarnation()) {
      return batch.getBegan()
          <= history.coverage(batch.getDevice(), StreamKind.STATE).completeThrough();
    } else if (batch.getIncarnation() == life.incarnation()) {
      return batch.getBegan() != life.began();
    }
    return batch.getClaimToken() != 0
        || batch.getCompleteThrough() >= life.began()
        || batch.getBegan() >= life.began();
  }

  private void add(StreamId stream, long seq, byte[] entry) {
    switch (stream.kind()) {
      case STATE ->
          history.add(
              RecordCodec.decode(new RecordId(stream.device(), stream.incarnation(), seq), entry));
      case COUNTS -> {
        CountsBlock block = CountsBlock.decode(entry);
        history.addCounts(stream.device(), block.pairs(), block.transit());
      }
      case PACKETS -> PacketBlock.read(stream, seq, entry).forEach(history::addPacket);
    }
  }
}
