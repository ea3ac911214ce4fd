package io.fabricwise.diagnosis.read;

import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides, for one question, which devices are read from the index. Not thread-safe. */
public final class IndexReads {
  /** A device's tables, with one coverage for the whole question. */
  record Source(TableIndex.Device tables, Coverage coverage) {}

  private final TableIndex index;
  private final long freshEnough;
  private final Map<String, Source> used = new HashMap<>();

  /** For a question that reads only the store. */
  public static IndexReads none() {
    return new IndexReads(TableIndex.NONE, Long.MAX_VALUE);
  }

  /**
   * A window with no stated end stops at the least mark that it meets, so an index that is a little
   * behind only makes it end that much sooner. A stated end must not move for the index's sake.
   */
  public static IndexReads of(TableIndex index, Question question, long now) {
    long stated = question.until() == null ? 0 : Times.of(question.until());
    return new IndexReads(index, Math.max(stated, now - Durations.PULL_BACK / 2));
  }

  private IndexReads(TableIndex index, long freshEnough) {
    this.index = index;
    this.freshEnough = freshEnough;
  }

  /** Whether it holds a device, but will do only if the store's mark is no further. */
  boolean isBehind(String device, long until) {
    TableIndex.Device tables = used.containsKey(device) ? null : index.device(device);
    return tables != null && tables.coverage().completeThrough() < Math.min(until, freshEnough);
  }

  /**
   * Null if the store might say more of this span.
   *
   * @param known what the question has been told of the device so far
   */
  @Nullable Source source(String device, long since, long until, @Nullable Coverage known) {
    Source source = used.get(device);
    if (source == null) {
      TableIndex.Device tables = index.device(device);
      if (tables == null) {
        return null;
      }
      source = new Source(tables, tables.coverage());
    }
    Coverage coverage = source.coverage();
    long needed = known == null ? until : Math.min(until, known.completeThrough());
    if (coverage.completeThrough() < Math.min(needed, freshEnough)
        || !isPlain(coverage, since)
        || (known != null && !isPlain(known, since))) {
      return null;
    }
    used.put(device, source);
    return source;
  }

  /** Only further reads show what is known below a floor, or after a silent restart. */
  private static boolean isPlain(Coverage coverage, long since) {
    return coverage.reachable()
        && coverage.forgotten().spared().isEmpty()
        && (coverage.holes().isEmpty()
            || (since >= coverage.expiredBefore()
                && coverage.holes().stream().noneMatch(hole -> hole.reason() == Reason.UNREACHABLE)
                && coverage.lives().stream()
                    .filter(life -> life.incarnation() >= coverage.incarnationAt(since))
                    .noneMatch(coverage::beganUnannounced)));
  }

  /** A step that has been told that a device's past is known must not then find it swept. */
  void checkFloor(Read<?> read, Coverage stored) {
    Source source = read.since() < stored.expiredBefore() ? used.get(read.device()) : null;
    if (source != null && source.coverage().expiredBefore() < stored.expiredBefore()) {
      throw new TableIndex.OutOfStep();
    }
  }
}
