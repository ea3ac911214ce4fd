package io.fabricwise.agent;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.codec.RecordCodec;
import java.util.List;

/** The times {@code [from, to)} that some consecutive entries speak of. */
record Span(long from, long to) {
  static Span of(StreamKind kind, List<ByteString> entries) {
    if (kind == StreamKind.STATE) {
      return new Span(time(entries.get(0)), time(entries.get(entries.size() - 1)) + 1);
    }
    return entries.stream().map(Span::ofBlock).reduce(Span::and).orElseThrow();
  }

  private static long time(ByteString record) {
    return RecordCodec.time(record.toByteArray());
  }

  private static Span ofBlock(ByteString block) {
    ByteString front = block.substring(0, Math.min(block.size(), BlockHeader.Summary.BYTES));
    BlockHeader.Summary summary = BlockHeader.Summary.at(front.toByteArray(), 0);
    return new Span(summary.from(), summary.to());
  }

  Span and(Span other) {
    return new Span(Math.min(from, other.from), Math.max(to, other.to));
  }

  /** One that entries just before these could have. Only state records are in order of time. */
  Span before(StreamKind kind) {
    return kind == StreamKind.STATE ? new Span(from, from + 1) : this;
  }
}
