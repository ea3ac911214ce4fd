package io.fabricwise.recorder.api.bulk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.wire.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Consecutive JSON lines of one stream, on their way to becoming a batch. */
final class LineBatch {
  private final StreamId stream;
  private long firstSeq;
  private final List<ByteString> entries = new ArrayList<>();
  private final List<Long> entryLines = new ArrayList<>();
  private final List<Mark> marks = new ArrayList<>();
  private int linesWithEntries;

  private record Mark(long line, long time) {}

  LineBatch(StreamId stream, long firstSeq) {
    this.stream = stream;
    this.firstSeq = firstSeq;
  }

  StreamId stream() {
    return stream;
  }

  long nextSeq() {
    return firstSeq + entries.size();
  }

  /**
   * Takes out a progress line that may begin the stream. A new stream begins at its first batch's
   * first record, or else at that batch's mark, so such a line must go ahead by itself.
   */
  Optional<LineBatch> splitOffOpening() {
    if (!opensStream()
        || lines() < 2
        || marks.isEmpty()
        || marks.getFirst().line() != firstLine()) {
      return Optional.empty();
    }
    LineBatch opening = new LineBatch(stream, firstSeq);
    opening.marks.add(marks.removeFirst());
    return Optional.of(opening);
  }

  boolean opensStream() {
    return firstSeq == 1;
  }

  OptionalLong firstLineAfter(long time) {
    return LongStream.concat(
            IntStream.range(0, entries.size())
                .filter(i -> RecordCodec.time(entries.get(i).toByteArray()) > time)
                .mapToLong(entryLines::get),
            marks.stream().filter(mark -> mark.time() > time).mapToLong(Mark::line))
        .min();
  }

  boolean hasOnlyMarks() {
    return entries.isEmpty();
  }

  int lines() {
    return linesWithEntries + marks.size();
  }

  /** Whether the record can share this batch. If not, the recorder judges it in one of its own. */
  boolean takes(StateRecord record) {
    return record.id().seq() == nextSeq() && record.time() > completeThrough();
  }

  void add(long line, byte[] entry) {
    entries.add(UnsafeByteOperations.unsafeWrap(entry));
    // One line may stand for many expired records.
    linesWithEntries += entryLines.isEmpty() || entryLines.getLast() != line ? 1 : 0;
    entryLines.add(line);
  }

  void mark(long line, long time) {
    marks.add(new Mark(line, Math.max(time, completeThrough())));
  }

  private long completeThrough() {
    return marks.isEmpty() ? 0 : marks.getLast().time();
  }

  long firstLine() {
    return Math.min(
        entryLines.isEmpty() ? Long.MAX_VALUE : entryLines.getFirst(),
        marks.isEmpty() ? Long.MAX_VALUE : marks.getFirst().line());
  }

  /** The line of an entry, or of the mark if the seq is past the last entry. */
  long lineOf(long seq) {
    if (seq >= nextSeq() && !marks.isEmpty()) {
      return marks.getLast().line();
    }
    return seq >= firstSeq && seq < nextSeq()
        ? entryLines.get((int) (seq - firstSeq))
        : firstLine();
  }

  void dropFrom(long line) {
    while (!entryLines.isEmpty() && entryLines.getLast() >= line) {
      entryLines.removeLast();
      entries.removeLast();
    }
    linesWithEntries = (int) entryLines.stream().distinct().count();
    marks.removeIf(mark -> mark.line() >= line);
  }

  long firstSeq() {
    return firstSeq;
  }

  byte[] entry(long seq) {
    return entries.get((int) (seq - firstSeq)).toByteArray();
  }

  /** Leaves out the entries before a seq, and says how many whole lines they were. */
  int dropBefore(long seq) {
    int had = linesWithEntries;
    entries.subList(0, (int) (seq - firstSeq)).clear();
    entryLines.subList(0, (int) (seq - firstSeq)).clear();
    firstSeq = seq;
    linesWithEntries = (int) entryLines.stream().distinct().count();
    return had - linesWithEntries;
  }

  Batch toBatch() {
    return Batch.newBuilder()
        .setDevice(stream.device())
        .setIncarnation(stream.incarnation())
        .setFirstSeq(firstSeq)
        .addAllEntries(entries)
        .setCompleteThrough(completeThrough())
        .build();
  }
}
