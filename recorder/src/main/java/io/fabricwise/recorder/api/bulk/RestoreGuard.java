package io.fabricwise.recorder.api.bulk;

import com.google.common.collect.Maps;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.api.bulk.BodyLines.Line;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Origin;
import io.fabricwise.recorder.store.ResentFeeds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one request's lines from passing over records that a restore has lost. A writer that simply
 * carries on would do so; one that has gone back to the backup's end does not.
 */
final class RestoreGuard {
  static final String REASON =
      "this cluster was restored from a backup that may lack records of this incarnation: begin a new one with a record, or send the feed again, starting no later than the backup's last record, and put each progress line, up to the first since the restore, in one request with the record before it. If it began after the backup, leave out its progress lines up to its first record";

  enum Verdict {
    PASSES,
    REFUSED,
    /** A progress line that is not saved, and does not stop its request. */
    LEFT_OUT,
    /** Too few replicas answer to tell. */
    PUT_OFF
  }

  private final @Nullable Origin origin;
  private final ClusterHistory history;
  private final ResentFeeds resent;

  /** The streams of which this request has a record, or else the first line. */
  private final Set<StreamId> anchored = new HashSet<>();

  private final Set<String> anchoredDevices = new HashSet<>();

  /** The line at which each stream of this request repeats the backup's end, or is left out. */
  private final Map<StreamId, Long> resentAt = new HashMap<>();

  /** Each stream's first record in this request, as far as that has been read. */
  private final Map<StreamId, Expected> firstRecords = new HashMap<>();

  /** The number of the request's first line that is not blank. */
  private long firstLine = Long.MAX_VALUE;

  private record Expected(long seq, long time) {}

  RestoreGuard(@Nullable Origin origin, ClusterHistory history, ResentFeeds resent) {
    this.origin = origin;
    this.history = history;
    this.resent = resent;
  }

  /** Hears of a record before the progress lines that precede it are checked. */
  void expect(RecordId id, long time) {
    if (origin != null) {
      firstRecords.putIfAbsent(id.stream(), new Expected(id.seq(), time));
    }
  }

  Verdict check(StateRecord record, long line) {
    if (origin == null) {
      return Verdict.PASSES;
    }
    StreamId stream = record.id().stream();
    anchor(stream);
    firstLine = Math.min(firstLine, line);
    if (record.id().seq() == origin.lengthOf(stream)) {
      resentAt.putIfAbsent(stream, line);
    }
    return origin.mayReuse(record) && !resentAt.containsKey(stream)
        ? unlessResumed(origin, stream, life -> origin.hasResumed(stream, life))
        : Verdict.PASSES;
  }

  /** A progress line after a record names that record's seq, which the voters check. */
  Verdict check(StreamId stream, Line.Mark mark, long line) {
    if (origin == null) {
      return Verdict.PASSES;
    }
    firstLine = Math.min(firstLine, line);
    long time = mark.progress().time();
    if (anchored.contains(stream)) {
      return Verdict.PASSES;
    }
    // A feed without records can go back only to its first line.
    Coverage.Life held =
        origin.lengthOf(stream) > 0 ? null : lifeOf(stream, atHand(stream)).orElse(null);
    if (held != null && time <= held.began()) {
      anchorIfEmpty(stream, time);
      if (origin.lengthOf(stream) == 0) {
        resentAt.put(stream, line);
      }
      return Verdict.PASSES;
    }
    // A resend may be only half done, and this line come from a writer that has carried on.
    if (time >= handover(origin)) {
      return unlessPastTheRestore(origin, stream, mark);
    }
    if (origin.lengthOf(stream) < 0 && held == null) {
      ClusterHistory.Extent extent = history.extent(stream.device());
      if (lifeOf(stream, extent.coverage()).isEmpty()) {
        return extent.certain()
            ? open(origin, stream, mark, line, extent.coverage())
            : Verdict.PUT_OFF;
      }
    }
    Verdict place = unlessItsPlaceIsKnown(origin, stream, time);
    if (place != Verdict.PASSES) {
      return place;
    }
    return unlessResumed(
        origin, stream, life -> time <= life.completeThrough() || origin.hasResumed(stream, life));
  }

  /**
   * A stream that begins at a progress line can never take an earlier record. So the request must
   * show by the device's own lines that there is none.
   *
   * <p>A device's very first line has nothing to follow, and looks like one that was kept. It holds
   * no record, so a feed goes on without it. At the head of a request it is refused, so that a
   * writer that sends nothing else is told.
   */
  private Verdict open(Origin origin, StreamId stream, Line.Mark mark, long line, Coverage device) {
    long time = mark.progress().time();
    boolean isPlaced =
        anchoredDevices.contains(stream.device())
            || precedesRecord(stream, time, 1)
            || (!device.lives().isEmpty()
                && time < origin.firstTakenAt()
                && isResent(origin, stream.device()));
    if (!isPlaced) {
      if (staysLeftOut(origin, stream, mark, device)) {
        return Verdict.LEFT_OUT;
      }
      if (line == firstLine || hasBegunBy(stream, device)) {
        return Verdict.REFUSED;
      }
      if (isBare(mark)) {
        resentAt.put(stream, line);
        return Verdict.LEFT_OUT;
      }
    }
    anchor(stream);
    return Verdict.PASSES;
  }

  /**
   * A line that was left out is acknowledged, so its writer goes on as from one that was saved. The
   * lines that follow it are left out too, in whichever request and of whatever date.
   */
  private boolean staysLeftOut(Origin origin, StreamId stream, Line.Mark mark, Coverage device) {
    return isBare(mark)
        && origin.lengthOf(stream) < 0
        && !hasBegunBy(stream, device)
        && (resentAt.containsKey(stream) || resent.contains(stream));
  }

  private static boolean hasBegunBy(StreamId stream, Coverage device) {
    return device.lives().stream().anyMatch(life -> life.incarnation() <= stream.incarnation());
  }

  /** The voters check a seq that a line names, and no writer keeps a line of an export. */
  private static boolean isBare(Line.Mark mark) {
    return mark.afterSeq().orElse(0) == 0 && !mark.withoutCounts();
  }

  private boolean precedesRecord(StreamId stream, long time, long mostSeq) {
    Expected next = firstRecords.get(stream);
    return next != null && next.seq() <= mostSeq && next.time() >= time;
  }

  /** A stream's first line shows where the next belong only while no record has followed it. */
  private void anchorIfEmpty(StreamId stream, long time) {
    if (lifeOf(stream, history.extent(stream.device()).coverage())
        .filter(life -> life.lastSeq() > 0 || time > life.began())
        .isEmpty()) {
      anchor(stream);
    }
  }

  private void anchor(StreamId stream) {
    anchored.add(stream);
    anchoredDevices.add(stream.device());
  }

  /**
   * A writer may have kept a line since the source was lost, and send it in the middle of a resend.
   * A stream that the backup lacks, with lines from before every backup, is loaded and has no such
   * writer.
   */
  private Verdict unlessItsPlaceIsKnown(Origin origin, StreamId stream, long time) {
    Predicate<Coverage.Life> isKnown =
        life ->
            time <= Math.max(life.began(), life.completeThrough())
                || precedesRecord(stream, time, life.lastSeq() + 1);
    if ((origin.lengthOf(stream) < 0 && time < origin.firstTakenAt())
        || lifeOf(stream, atHand(stream)).filter(isKnown).isPresent()) {
      return Verdict.PASSES;
    }
    return byThePeers(stream, isKnown);
  }

  private boolean isResent(Origin origin, String device) {
    return origin.lengths().getOrDefault(device, Map.of()).keySet().stream()
        .max(Comparator.naturalOrder())
        .filter(last -> resent.contains(new StreamId(device, last, StreamKind.STATE)))
        .isPresent();
  }

  /** A line's date shows nothing: history from before the backup may have been loaded after it. */
  private Verdict unlessResumed(Origin origin, StreamId stream, Predicate<Coverage.Life> isSafe) {
    if (lifeOf(stream, atHand(stream)).filter(isSafe).isPresent()
        || (origin.lengthOf(stream) >= 0 && resent.contains(stream))) {
      return Verdict.PASSES;
    }
    return byThePeers(stream, isSafe);
  }

  /** When writers can first have come here from the source. */
  private long handover(Origin origin) {
    return Math.max(origin.restoredAt(), resent.firstStart());
  }

  private Verdict unlessPastTheRestore(Origin origin, StreamId stream, Line.Mark mark) {
    if (pastTheRestore(origin, stream, atHand(stream)) == Verdict.PASSES) {
      return Verdict.PASSES;
    }
    ClusterHistory.Extent extent = history.extent(stream.device());
    Verdict verdict = pastTheRestore(origin, stream, extent.coverage());
    if (verdict != Verdict.REFUSED) {
      return verdict;
    }
    if (!extent.certain()) {
      return Verdict.PUT_OFF;
    }
    return staysLeftOut(origin, stream, mark, extent.coverage()) ? Verdict.LEFT_OUT : verdict;
  }

  private Verdict pastTheRestore(Origin origin, StreamId stream, Coverage coverage) {
    Coverage.Life life = lifeOf(stream, coverage).orElse(null);
    if (life != null && Math.max(life.began(), life.completeThrough()) >= handover(origin)) {
      return Verdict.PASSES;
    }
    if (life == null || life.lastSeq() == 0 || origin.lengthOf(stream) >= 0) {
      return Verdict.REFUSED;
    }
    // All of it was written here, without holes, so whatever was lost precedes a later record.
    RecordId last = new RecordId(stream.device(), stream.incarnation(), life.lastSeq());
    return switch (history.rangeAsStored(last, 1).getFirst()) {
      case Lookup.Found<StateRecord>(StateRecord record) ->
          record.time() >= handover(origin) ? Verdict.PASSES : Verdict.REFUSED;
      case Lookup.Missing<StateRecord>(Reason reason) ->
          reason == Reason.EXPIRED ? Verdict.REFUSED : Verdict.PUT_OFF;
    };
  }

  private Verdict byThePeers(StreamId stream, Predicate<Coverage.Life> isSafe) {
    ClusterHistory.Extent extent = history.extent(stream.device());
    if (lifeOf(stream, extent.coverage()).filter(isSafe).isPresent()) {
      return Verdict.PASSES;
    }
    return extent.certain() ? Verdict.REFUSED : Verdict.PUT_OFF;
  }

  private Coverage atHand(StreamId stream) {
    return history.read(RecordLoader.toTheEnd(history, stream)).coverage();
  }

  static Optional<Coverage.Life> lifeOf(StreamId stream, Coverage coverage) {
    return coverage.lives().stream()
        .filter(life -> life.incarnation() == stream.incarnation())
        .findFirst();
  }

  /** Only a line that was saved has been compared with the backup's. */
  void savedBefore(long line) {
    if (!resentAt.isEmpty()) {
      resent.addAll(Set.copyOf(Maps.filterValues(resentAt, at -> at < line).keySet()));
    }
  }
}
