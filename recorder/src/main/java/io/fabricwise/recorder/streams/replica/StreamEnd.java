package io.fabricwise.recorder.streams.replica;

import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.wire.peer.Head;
import org.jspecify.annotations.Nullable;

/** How far a stream reaches: its entries and its mark. */
public record StreamEnd(long length, long markTime) {
  public static final StreamEnd NONE = new StreamEnd(0, 0);

  static StreamEnd entry(long seq) {
    return new StreamEnd(seq, 0);
  }

  static StreamEnd mark(long time) {
    return new StreamEnd(0, time);
  }

  public static StreamEnd written(@Nullable StreamLog log) {
    return log == null ? NONE : new StreamEnd(log.length(), log.mark().time());
  }

  public static StreamEnd confirmed(@Nullable StreamLog log) {
    return log == null
        ? NONE
        : new StreamEnd(log.confirmed().length(), log.confirmed().mark().time());
  }

  public static StreamEnd written(Head head) {
    return new StreamEnd(head.getLength(), head.getMarkTime());
  }

  public static StreamEnd confirmed(Head head) {
    return new StreamEnd(head.getConfirmedLength(), head.getConfirmedMarkTime());
  }

  public boolean covers(StreamEnd other) {
    return length >= other.length && markTime >= other.markTime;
  }

  public StreamEnd max(StreamEnd other) {
    return new StreamEnd(Math.max(length, other.length), Math.max(markTime, other.markTime));
  }

  public StreamEnd min(StreamEnd other) {
    return new StreamEnd(Math.min(length, other.length), Math.min(markTime, other.markTime));
  }
}
