package io.fabricwise.recorder.streams.replica;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.StreamLog.Confirmed;
import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.Refusal;
import io.fabricwise.wire.peer.Head;
import java.util.List;

/** Conversions between the store's types and the wire's. */
public final class WireForms {
  private static final StreamKind[] KINDS = StreamKind.values();

  private WireForms() {}

  public static StreamKind kind(Kind kind) {
    return KINDS[kind.getNumber()];
  }

  public static Lane lane(Batch batch) {
    return Lane.of(kind(batch.getKind()));
  }

  public static Link link(Lane lane) {
    return lane == Lane.PACKETS ? Link.PACKETS : Link.STATE;
  }

  public static StreamId id(Batch batch) {
    return new StreamId(batch.getDevice(), batch.getIncarnation(), kind(batch.getKind()));
  }

  public static StreamId id(Head head) {
    return new StreamId(head.getDevice(), head.getIncarnation(), kind(head.getKind()));
  }

  public static long lastSeq(Batch batch) {
    return batch.getFirstSeq() + batch.getEntriesCount() - 1;
  }

  /** The head of a stream that a node does not hold. */
  public static Head emptyHead(StreamId id) {
    return named(id).build();
  }

  public static Head head(StreamLog log) {
    Confirmed confirmed = log.confirmed();
    Head.Builder head = named(log.id());
    if (!Ranking.isPlain(log) && !StreamEnd.confirmed(log).covers(StreamEnd.written(log))) {
      head.setRanks(Ranking.ranks(log));
    }
    return head.setBegan(log.began())
        .setLength(log.length())
        .setMarkTime(log.mark().time())
        .setConfirmedLength(confirmed.length())
        .setConfirmedHash(log.hashAt(confirmed.length()))
        .setConfirmedMarkSeq(confirmed.mark().seq())
        .setConfirmedMarkTime(confirmed.mark().time())
        .build();
  }

  /** About {@code maxBytes} of entries after {@code seq} and up to an end, and its mark if due. */
  public static Batch batchAfter(StreamLog log, long seq, Ranking.Reach end, int maxBytes) {
    List<ByteString> entries =
        seq < end.length() ? log.read(seq + 1, end.length(), maxBytes).entries() : List.of();
    return Batch.newBuilder()
        .setDevice(log.id().device())
        .setIncarnation(log.id().incarnation())
        .setKindValue(log.id().kind().ordinal())
        .setBegan(log.began())
        .setFirstSeq(seq + 1)
        .addAllEntries(entries)
        .setCompleteThrough(end.mark().seq() <= seq + entries.size() ? end.mark().time() : 0)
        .setClaimed(Ranking.isPlain(log))
        .build();
  }

  public static Refusal refusal(Refusal.Why why, long nextSeq, String message) {
    return Refusal.newBuilder().setWhy(why).setNextSeq(nextSeq).setMessage(message).build();
  }

  private static Head.Builder named(StreamId id) {
    return Head.newBuilder()
        .setDevice(id.device())
        .setIncarnation(id.incarnation())
        .setKindValue(id.kind().ordinal());
  }
}
