package io.fabricwise.recorder.api.bulk;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fabricwise.client.access.Grant;
import io.fabricwise.model.Expired;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.api.bulk.BodyLines.Line;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.ResentFeeds;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records one request's JSON Lines. Every line before the first refused one is saved, and no later
 * line of its stream is. Later lines of other devices may have travelled with it, and are counted.
 */
public final class RecordLoader {
  static final int FRAME_BYTES = 2 << 20;

  /**
   * A replica votes on a frame in one piece, on the thread that all recording waits for, and within
   * the time limit of one round. Its work goes with the streams, however small their batches are.
   */
  static final int FRAME_BATCHES = 1024;

  private final Streams streams;
  private final ClusterHistory history;
  private final RestoreGuard guard;
  private final FreedIncarnations freed;
  private final Map<String, LineBatch> byDevice = new LinkedHashMap<>();

  /** The seq of each stream's latest record in this request. */
  private final Map<StreamId, Long> lastSeqs = new HashMap<>();

  /** Where each stream is known to be complete, for the lines that stand for expired records. */
  private final Map<StreamId, Mark> marks = new HashMap<>();

  private final Set<StreamId> marksRead = new HashSet<>();

  /** When each first record in this request was written. An earlier line opens its stream. */
  private final Map<StreamId, Long> firstTimes = new HashMap<>();

  /** A progress line that ended the last slice, and may open a stream of the next. */
  private List<Line> held = List.of();

  private long lines;
  private int bytes;
  private long acknowledged;
  private Recorded.@Nullable Refusal refusal;

  private RecordLoader(Streams streams, ClusterHistory history, ResentFeeds resent) {
    this.streams = streams;
    this.history = history;
    freed = new FreedIncarnations(history);
    guard = new RestoreGuard(streams.origin().orElse(null), history, resent);
  }

  public static Recorded load(
      Streams streams, ClusterHistory history, ResentFeeds resent, Grant grant, byte[] body) {
    if (!await(streams.originSettled().thenApply(_ -> true).completeOnTimeout(false, 5, SECONDS))) {
      return new Recorded(
          0, new Recorded.Refusal(1, "this node has yet to hear from its cluster", false));
    }
    RecordLoader loader = new RecordLoader(streams, history, resent);
    var _ =
        BodyLines.slicesOf(body, grant).allMatch(loader::addSlice) && loader.addAll(loader.held);
    loader.flush();
    loader.guard.savedBefore(loader.refusal == null ? Long.MAX_VALUE : loader.refusal.line());
    return new Recorded(loader.acknowledged, loader.refusal);
  }

  private boolean addSlice(List<Line> slice) {
    List<Line> all = Stream.concat(held.stream(), slice.stream()).toList();
    boolean mayOpen =
        !all.isEmpty() && all.getLast() instanceof Line.Mark mark && mark.afterSeq().isEmpty();
    int end = all.size() - (mayOpen ? 1 : 0);
    held = all.subList(end, all.size());
    return addAll(all.subList(0, end));
  }

  private boolean addAll(List<Line> slice) {
    slice.forEach(this::announce);
    readMarks(slice);
    return slice.stream().allMatch(this::add);
  }

  /** Says whether to go on. */
  private boolean add(Line line) {
    long number = ++lines;
    switch (line) {
      case Line.Blank _ -> {}
      case Line.Bad(String reason) -> refuse(number, reason, true);
      case Line.Entry(StateRecord record, byte[] _)
          when !passes(guard.check(record, number), number) -> {}
      case Line.Absent(Expired run)
          when !passes(guard.check(run.records().getLast(), number), number) -> {}
      case Line.Absent(Expired run) -> {
        List<StateRecord> records = run.records();
        LineBatch batch =
            batch(run.first().stream(), run.first().seq(), open -> open.takes(records.getFirst()));
        // After the first they differ only in their ids, which are not stored.
        byte[] entry = RecordCodec.encode(records.getLast());
        Mark mark = marks.getOrDefault(batch.stream(), Mark.NONE);
        List<StateRecord> marked = run.recordsAfter(mark.time());
        byte[] afterMark = RecordCodec.encode(marked.getLast());
        StateRecord opening = (run.first().seq() > mark.seq() ? marked : records).getFirst();
        batch.add(number, RecordCodec.encode(opening));
        records.stream()
            .skip(1)
            .forEach(each -> batch.add(number, each.id().seq() > mark.seq() ? afterMark : entry));
        lastSeqs.put(batch.stream(), batch.nextSeq() - 1);
        bytes += afterMark.length * records.size();
      }
      case Line.Entry(StateRecord record, byte[] entry) -> {
        LineBatch batch =
            batch(record.id().stream(), record.id().seq(), open -> open.takes(record));
        batch.add(number, entry);
        lastSeqs.put(batch.stream(), batch.nextSeq() - 1);
        bytes += entry.length + record.device().length();
      }
      case Line.Mark mark -> add(mark, number);
    }
    return refusal == null;
  }

  /** Only the writer knows where its stream ends: the cluster may have lost the last records. */
  private void add(Line.Mark mark, long number) {
    RecordJson.Progress progress = mark.progress();
    StreamId stream = new StreamId(progress.device(), progress.incarnation(), StreamKind.STATE);
    if (mark.afterSeq().isEmpty()
        && !lastSeqs.containsKey(stream)
        && progress.time() >= firstTimes.getOrDefault(stream, Long.MIN_VALUE)) {
      refuse(
          number,
          "this progress line follows no record of %s/%d: add \"after_seq\" with the seq of that incarnation's last record, or 0 if it has none"
              .formatted(stream.device(), stream.incarnation()),
          true);
      return;
    }
    long afterSeq = mark.afterSeq().orElseGet(() -> lastSeqs.getOrDefault(stream, 0L));
    RestoreGuard.Verdict verdict = guard.check(stream, mark, number);
    if (verdict == RestoreGuard.Verdict.LEFT_OUT) {
      acknowledged++;
    } else if (passes(verdict, number)
        && (!mark.withoutCounts() || recordsUnexportedCounts(progress, number))) {
      batch(stream, afterSeq + 1, open -> open.nextSeq() == afterSeq + 1)
          .mark(number, progress.time());
      noteMark(stream, new Mark(afterSeq, progress.time()));
    }
  }

  private boolean recordsUnexportedCounts(RecordJson.Progress progress, long line) {
    flush();
    if (refusal == null) {
      UnexportedCounts.record(streams, history, progress)
          .ifPresent(why -> refuse(line, why.getMessage(), why.getWhy() != Refusal.Why.WHY_BUSY));
    }
    return refusal == null;
  }

  private boolean passes(RestoreGuard.Verdict verdict, long line) {
    if (verdict != RestoreGuard.Verdict.PASSES) {
      refuse(line, RestoreGuard.REASON, verdict == RestoreGuard.Verdict.REFUSED);
    }
    return verdict == RestoreGuard.Verdict.PASSES;
  }

  private void announce(Line line) {
    if (line instanceof Line.Entry(StateRecord record, byte[] _)) {
      announce(record.id(), record.time());
    } else if (line instanceof Line.Absent(Expired run)) {
      announce(run.first(), Long.MAX_VALUE);
    }
  }

  private void announce(RecordId id, long time) {
    guard.expect(id, time);
    if (id.seq() == 1) {
      firstTimes.put(id.stream(), time);
    }
  }

  /**
   * An export does not say when the first of its expired records was written. The mark that it
   * follows does, and only the records can carry that to every replica.
   */
  private void readMarks(List<Line> slice) {
    List<StreamId> unknown = new ArrayList<>();
    for (Line line : slice) {
      if (line instanceof Line.Absent(Expired run) && marksRead.add(run.first().stream())) {
        unknown.add(run.first().stream());
      }
    }
    Map<String, Coverage> ends = endsOf(unknown);
    for (StreamId stream : unknown) {
      RestoreGuard.lifeOf(stream, requireNonNull(ends.get(stream.device())))
          .ifPresent(life -> noteMark(stream, new Mark(life.lastSeq(), life.completeThrough())));
    }
  }

  /** One read for each device, since a read lists all its incarnations. */
  private Map<String, Coverage> endsOf(List<StreamId> some) {
    Map<String, Read.Select> reads = new LinkedHashMap<>();
    some.forEach(stream -> reads.computeIfAbsent(stream.device(), _ -> toTheEnd(history, stream)));
    Map<String, Coverage> ends = new HashMap<>();
    if (!reads.isEmpty()) {
      Iterator<Result<StateRecord>> results =
          history.<StateRecord>read(List.copyOf(reads.values())).iterator();
      reads.keySet().forEach(device -> ends.put(device, results.next().coverage()));
    }
    return ends;
  }

  private void noteMark(StreamId stream, Mark mark) {
    marks.merge(stream, mark, (one, other) -> other.time() > one.time() ? other : one);
  }

  static Read.Select toTheEnd(ClusterHistory history, StreamId stream) {
    return ClusterHistory.coverageOf(stream.device(), 0).during(history.now(), Long.MAX_VALUE);
  }

  private LineBatch batch(StreamId stream, long firstSeq, Predicate<LineBatch> fits) {
    LineBatch open = byDevice.get(stream.device());
    if (bytes >= FRAME_BYTES
        || (open != null && !(open.stream().equals(stream) && fits.test(open)))) {
      flush();
    }
    return byDevice.computeIfAbsent(stream.device(), _ -> new LineBatch(stream, firstSeq));
  }

  private void flush() {
    List<LineBatch> batches = List.copyOf(byDevice.values());
    byDevice.clear();
    bytes = 0;
    // Any other batch would meet a hole.
    freed.lookUp(batches.stream().filter(LineBatch::opensStream).map(LineBatch::stream).toList());
    save(batches.stream().flatMap(batch -> batch.splitOffOpening().stream()).toList());
    save(batches);
  }

  private void save(List<LineBatch> all) {
    List<LineBatch> batches = all;
    while (!batches.isEmpty()) {
      batches.forEach(this::checkIfFreed);
      if (refusal != null) {
        long line = refusal.line();
        batches.forEach(batch -> batch.dropFrom(line));
      }
      List<LineBatch> toSend = new ArrayList<>();
      List<LineBatch> later = new ArrayList<>();
      for (LineBatch batch : batches) {
        if (freed.of(batch.stream()).isPresent()) {
          acknowledged += batch.lines();
        } else if (batch.lines() > 0) {
          (toSend.size() < FRAME_BATCHES ? toSend : later).add(batch);
        }
      }
      batches = send(toSend);
      toSend.removeAll(Set.copyOf(batches));
      acknowledged += toSend.stream().mapToLong(LineBatch::lines).sum();
      batches = Stream.concat(batches.stream(), later.stream()).toList();
    }
  }

  /** Refuses the lines of a freed stream that cannot be taken for ones that are sent again. */
  private void checkIfFreed(LineBatch batch) {
    FreedIncarnations.Freed gone = freed.of(batch.stream()).orElse(null);
    if (gone == null || batch.lines() == 0) {
      return;
    }
    batch.firstLineAfter(gone.end()).ifPresent(line -> refuseAsSuperseded(batch, line));
    Long length = gone.length();
    if (length == null || (!batch.hasOnlyMarks() && batch.nextSeq() - 1 > length)) {
      refuse(
          length == null ? batch.firstLine() : batch.lineOf(length + 1),
          "this incarnation of "
              + batch.stream().device()
              + " has expired, and takes no more records: leave its lines out",
          true);
    }
  }

  private void refuseAsSuperseded(LineBatch batch, long line) {
    refuse(line, "a later incarnation of " + batch.stream().device() + " has begun", true);
  }

  /**
   * Returns the refused batches. A batch is refused whole, so its good lines must be sent again.
   */
  private List<LineBatch> send(List<LineBatch> batches) {
    if (batches.isEmpty()) {
      return batches;
    }
    Frame.Builder frame = Frame.newBuilder().setVersion(RecordCodec.VERSION);
    batches.forEach(batch -> frame.addBatches(batch.toBatch()));
    FrameReply reply = await(streams.append(frame.build()));
    List<LineBatch> refused = new ArrayList<>();
    for (Refusal why : reply.getRefusalsList()) {
      LineBatch batch = batches.get(why.getBatch());
      refused.add(batch);
      if (why.getWhy() == Refusal.Why.WHY_INVALID && passOverRepeats(batch, why.getNextSeq())) {
        continue;
      }
      if (why.getWhy() == Refusal.Why.WHY_HOLE && freed.explainsHoleIn(batch.stream())) {
        continue;
      }
      switch (why.getWhy()) {
        case WHY_INVALID -> refuse(batch.lineOf(why.getNextSeq()), why.getMessage(), true);
        case WHY_HOLE ->
            refuse(
                batch.firstLine(),
                "seq has a hole: the next record of "
                    + batch.stream().device()
                    + "/"
                    + batch.stream().incarnation()
                    + " must be seq "
                    + why.getNextSeq(),
                true);
        case WHY_SUPERSEDED -> refuseAsSuperseded(batch, batch.lineOf(why.getNextSeq()));
        case WHY_BUSY, UNRECOGNIZED -> refuse(batch.firstLine(), why.getMessage(), false);
      }
    }
    return refused;
  }

  /** Says whether that has dealt with the refusal of this seq. */
  private boolean passOverRepeats(LineBatch batch, long seq) {
    Overlap overlap = Overlap.of(history, batch, seq);
    long line = batch.lineOf(overlap.endSeq());
    switch (overlap.end()) {
      case OPEN -> {
        if (overlap.endSeq() == seq) {
          return false;
        }
        acknowledged += batch.dropBefore(overlap.endSeq());
      }
      case FORGOTTEN_ENTRY ->
          refuse(
              line,
              "seq %d is an entry that is live here, and its removal may have expired before this export was made: record the export in another cluster"
                  .formatted(overlap.endSeq()),
              true);
      case UNREADABLE ->
          refuse(line, "too few replicas of " + batch.stream().device() + " answer", false);
    }
    return true;
  }

  /** Not with {@code join}: a node that is stopping never replies, and interrupts instead. */
  static <T> T await(Future<T> reply) {
    try {
      return reply.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the node is stopping");
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  private void refuse(long line, String reason, boolean bad) {
    if (refusal == null || line < refusal.line()) {
      refusal = new Recorded.Refusal(line, reason, bad);
    }
  }
}
