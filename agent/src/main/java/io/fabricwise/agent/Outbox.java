package io.fabricwise.agent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Refusal;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One stream's unacknowledged entries, and its mark. The oldest may be in the spool.
 *
 * <p>It is <em>idle</em>; or <em>busy</em>, which is to say with its lane: queued, in flight, or
 * waiting to be retried. One batch is in flight at a time, always from the first unacknowledged
 * entry, so batches cannot overtake each other, and they grow when recorders are slow. A writer may
 * hold this object's lock to make stamping and numbering one step.
 */
final class Outbox {
  static final int BATCH_BYTES = 512 << 10;

  private static final long SPOOL_AFTER_MICROS = Times.SECOND;

  /** Ample for replicas to copy from each other whatever one of them still has. */
  private static final long LOST_AFTER_MICROS = 5 * Times.SECOND;

  final StreamId id;
  final long began;
  final int shard;

  /** Refusals in a row. Only the lane uses it. */
  int refusals;

  /** The one offered to the lane before this. Only the lane uses it. */
  @Nullable Outbox offeredBefore;

  private final Lane lane;

  private final Tally tally;

  private final Entries entries;
  private final ArrayDeque<Spooled> spooled = new ArrayDeque<>(0);

  // Invariant: acknowledged <= taken <= last.
  private long acknowledged;
  private long taken;
  private long last;
  private long mark;
  private long acknowledgedMark;
  private long markLimit = Long.MAX_VALUE;

  // When the oldest entry that was taken, and the oldest that was not, were appended.
  private long takenSince;
  private long untakenSince;

  private long sentAt;
  private boolean busy;
  private boolean held;

  /** Whether marks follow the clock, as those of a live state stream do. */
  private boolean clocked;

  private @Nullable CompletableFuture<Optional<Refusal>> claim;
  private volatile @Nullable String stopped;

  /** When two replicas first said that they lack acknowledged entries, if they still do. */
  private OptionalLong holeSince = OptionalLong.empty();

  /** It takes entries and drops them, until its device has gone over to a new incarnation. */
  private volatile boolean lost;

  private boolean adopted;

  /** Why the cluster will never take entry {@code invalidSeq}. Those before it are still sent. */
  private @Nullable String failure;

  private long invalidSeq = Long.MAX_VALUE;

  private record Spooled(Spool.Run run, long packets) {}

  /** A batch on its way, and what its acknowledgement will mean. */
  record Sent(Outbox outbox, long lastSeq, long mark, int bytes) {}

  Outbox(StreamId id, long began, int shard, Lane lane, Budget memory, Tally tally) {
    this.id = id;
    this.began = began;
    this.shard = shard;
    this.lane = lane;
    this.entries = new Entries(memory);
    this.tally = tally;
  }

  /** Asks the cluster for this incarnation, with an empty batch. Yields the refusal, if any. */
  synchronized CompletableFuture<Optional<Refusal>> claim() {
    claim = new CompletableFuture<>();
    CompletableFuture<Optional<Refusal>> answer = claim;
    wake();
    return answer;
  }

  /** Says only that the stream began, which changes nothing where that is known. */
  synchronized CompletableFuture<Optional<Refusal>> recordBeginning() {
    mark = began - 1;
    return claim();
  }

  synchronized void followClock() {
    clocked = true;
  }

  /** Takes over what an earlier process left in the spool. */
  synchronized void adopt(List<Spool.Run> runs) {
    adopted = true;
    runs.forEach(run -> spooled.add(new Spooled(run, 0)));
    acknowledged = runs.get(0).firstSeq() - 1;
    taken = acknowledged;
    last = spooled.getLast().run().lastSeq();
    mark = spooled.getLast().run().mark();
    wake();
  }

  /** Numbers an entry, which holds this many packets. */
  synchronized long append(byte[] entry, int packets, long ticks) {
    checkRunning();
    if (lost) {
      countDropped(1, packets);
      return ++last;
    } else if (last == taken) {
      untakenSince = ticks;
    }
    entries.add(entry, packets);
    last++;
    wake();
    return last;
  }

  /** Says that the entries so far are all there will be through this time. */
  synchronized void mark(long time) {
    long through = Math.min(time, markLimit);
    if (through > mark && through >= began) {
      mark = through;
      wake();
    }
  }

  /** Keeps later marks from passing this time. */
  synchronized void limitMarks(long time) {
    markLimit = time;
  }

  /** Sends a mark alone, unless a batch has gone since {@code ticks}. False once it never will. */
  synchronized boolean markIfQuietSince(long ticks, long horizon) {
    if (clocked && sentAt - ticks <= 0) {
      mark(horizon);
    }
    return stopped == null && !lost;
  }

  private void wake() {
    if (!busy && !held && stopped == null && hasWork()) {
      busy = true;
      lane.offer(this);
    }
  }

  private boolean hasWork() {
    return !lost && (last > acknowledged || mark > acknowledgedMark || claim != null);
  }

  /**
   * Adds the next batch to a frame, or goes idle and returns null.
   *
   * @param horizon a time before every stamp that is still to be numbered
   */
  synchronized @Nullable Sent take(List<Batch> frame, long horizon, long ticks) {
    if (held || stopped != null || !hasWork()) {
      busy = false;
      return null;
    }
    Batch.Builder builder = Batches.of(id, began).setFirstSeq(acknowledged + 1);
    int bytes;
    try {
      bytes = isAllInMemory() ? takeFromMemory(builder) : takeFromSpool(builder);
    } catch (IOException e) {
      fail("its spool cannot be read: " + e.getMessage());
      return null;
    }
    long lastSeq = Math.min(acknowledged + builder.getEntriesCount(), invalidSeq - 1);
    if (failure != null) {
      List<ByteString> good =
          List.copyOf(builder.getEntriesList().subList(0, (int) (lastSeq - acknowledged)));
      builder.clearEntries().addAllEntries(good);
    }
    if (clocked && Math.min(horizon, markLimit) >= began) {
      mark = Math.max(mark, Math.min(horizon, markLimit));
    }
    long through = lastSeq == last && failure == null ? mark : markInside(builder);
    frame.add(builder.setCompleteThrough(through).setClaimed(claim == null).build());
    if (acknowledged == taken) {
      takenSince = untakenSince;
    } else {
      tally.resentBytes.add(bytes);
    }
    taken = Math.max(taken, lastSeq);
    sentAt = ticks;
    return new Sent(this, lastSeq, through, bytes + 32);
  }

  private boolean isAllInMemory() {
    return entries.size() == last - acknowledged;
  }

  private int takeFromMemory(Batch.Builder builder) {
    int bytes = 0;
    for (Entries.Entry entry = entries.first();
        entry != null && bytes < BATCH_BYTES;
        entry = entry.next) {
      builder.addEntries(UnsafeByteOperations.unsafeWrap(entry.bytes));
      bytes += entry.bytes.length;
    }
    return bytes;
  }

  private int takeFromSpool(Batch.Builder builder) throws IOException {
    int bytes = 0;
    for (Iterator<Spooled> next = spooled.iterator(); next.hasNext() && bytes < BATCH_BYTES; ) {
      Spool.Run run = next.next().run();
      List<ByteString> saved = run.read().getEntriesList();
      int skipped = (int) Math.max(0, acknowledged + 1 - run.firstSeq());
      builder.addAllEntries(saved.subList(skipped, saved.size()));
      bytes += run.bytes();
    }
    return bytes;
  }

  /** A mark for a batch that stops short of the end. Only state records are in order of time. */
  private long markInside(Batch.Builder batch) {
    if (id.kind() != StreamKind.STATE) {
      return 0;
    }
    long time = RecordCodec.time(batch.getEntries(batch.getEntriesCount() - 1).toByteArray());
    long through = Math.min(time - 1, markLimit);
    return through >= began ? through : 0;
  }

  /** The lane is done with the last batch, whatever became of it, and may have the next. */
  synchronized void release() {
    busy = false;
    wake();
  }

  void onAcknowledged(Sent sent, long ticks, boolean release) {
    CompletableFuture<Optional<Refusal>> answer;
    synchronized (this) {
      holeSince = OptionalLong.empty();
      if (stopped == null && !lost && sent.lastSeq() > acknowledged) {
        count(sent.lastSeq() - acknowledged, discardThrough(sent.lastSeq()), ticks);
      }
      acknowledgedMark = Math.max(acknowledgedMark, sent.mark());
      if (failure != null && acknowledged >= invalidSeq - 1) {
        fail(failure);
      }
      answer = claim;
      claim = null;
      if (release) {
        release();
      }
    }
    if (answer != null) {
      answer.complete(Optional.empty());
    }
  }

  private void count(long newlyAcknowledged, long packets, long ticks) {
    if (clocked) {
      tally.acknowledgedRecords.add(newlyAcknowledged);
      tally.ackMicros.recordValueWithCount(Math.max(0, ticks - takenSince), newlyAcknowledged);
    }
    if (packets > 0) {
      tally.acknowledgedPackets.add(packets);
    }
    acknowledged += newlyAcknowledged;
  }

  /** Returns how many packets the entries held. */
  private long discardThrough(long seq) {
    long packets = 0;
    while (!isAllInMemory() && !spooled.isEmpty() && spooled.getFirst().run().lastSeq() <= seq) {
      packets += spooled.getFirst().packets();
      spooled.removeFirst().run().release();
    }
    return packets + entries.trimTo(last - seq);
  }

  /** A batch begins at the first unacknowledged entry, so what is missing was acknowledged. */
  synchronized void onHole(long ticks) {
    if (holeSince.isEmpty()) {
      holeSince = OptionalLong.of(ticks);
    } else if (ticks - holeSince.getAsLong() >= LOST_AFTER_MICROS) {
      if (adopted) {
        fail("the cluster lacks the entries before them");
      } else {
        giveUp();
      }
    }
  }

  /** Drops what is unacknowledged and all that is still to come, without refusing it. */
  synchronized void giveUp() {
    if (!lost && stopped == null) {
      countDropped(last - acknowledged, discardThrough(last));
      lost = true;
    }
  }

  private void countDropped(long records, long packets) {
    tally.droppedRecords.add(clocked ? records : 0);
    tally.droppedPackets.add(packets);
  }

  boolean isLost() {
    return lost;
  }

  /** The cluster will never take this stream's next batch. */
  void onRefusedForGood(Refusal refusal, boolean release) {
    CompletableFuture<Optional<Refusal>> answer;
    synchronized (this) {
      answer = claim;
      claim = null;
      if (answer != null) {
        stop("its incarnation was taken");
      } else if (refusal.getWhy() == Refusal.Why.WHY_SUPERSEDED) {
        fail("another writer has taken over its name: " + refusal.getMessage());
      } else {
        onInvalid(refusal, release);
      }
    }
    if (answer != null) {
      answer.complete(Optional.of(refusal));
    }
  }

  private void onInvalid(Refusal refusal, boolean release) {
    long seq = Math.min(refusal.getNextSeq(), last + 1);
    String why = "the cluster refused entry " + seq + ": " + refusal.getMessage();
    // A mark is refused as the entry after the last, and the entries then go again with a smaller
    // one.
    if (seq <= acknowledged + 1 || (release && failure != null)) {
      fail(why);
    } else {
      invalidSeq = Math.min(invalidSeq, seq);
      failure = why;
    }
    if (release) {
      release();
    }
  }

  private void fail(String why) {
    if (stopped == null) {
      failure = why;
      Log.warn(id + " stops with " + (last - acknowledged) + " entries unsaved, because " + why);
      stop(why);
    }
  }

  /** Drops whatever is unacknowledged, from the spool too, and takes nothing more. */
  synchronized void stop(String why) {
    discardThrough(last);
    stopped = stopped == null ? why : stopped;
  }

  /** Like {@link #stop}, but leaves the spool's files for the next process. */
  synchronized void detach(String why) {
    spooled.clear();
    stop(why);
  }

  /** Moves the entries to disk if they have waited long, or if {@code urgent}. */
  synchronized void spill(Spool spool, long ticks, boolean urgent) {
    long waited = ticks - (acknowledged == taken ? untakenSince : takenSince);
    while (entries.size() > 0
        && (urgent || waited >= SPOOL_AFTER_MICROS)
        && spool.hasRoomFor(id.kind())) {
      Batch.Builder builder = Batches.of(id, began).setFirstSeq(last - entries.size() + 1);
      takeFromMemory(builder);
      int count = builder.getEntriesCount();
      builder.setCompleteThrough(count == entries.size() ? mark : 0);
      builder.setCompleteThrough(Math.max(builder.getCompleteThrough(), markInside(builder)));
      Spool.Run run = spool.write(builder.build());
      if (run == null) {
        return;
      }
      spooled.add(new Spooled(run, entries.trimTo(entries.size() - count)));
    }
  }

  synchronized void holdBack(boolean hold) {
    held = hold;
    wake();
  }

  /** A condition that holds once all that is here now is acknowledged, or cannot be for now. */
  synchronized BooleanSupplier drained() {
    long seq = last;
    long through = mark;
    return () -> isDrainedThrough(seq, through);
  }

  private synchronized boolean isDrainedThrough(long seq, long through) {
    return held || lost || stopped != null || (acknowledged >= seq && acknowledgedMark >= through);
  }

  synchronized long acknowledgedSeq() {
    return acknowledged;
  }

  synchronized long lastSeq() {
    return last;
  }

  synchronized int entriesInMemory() {
    return entries.size();
  }

  /** Whether the cluster or the spool, rather than the caller, has ended it. */
  synchronized boolean hasFailed() {
    return failure != null || lost;
  }

  boolean isStopped() {
    return stopped != null;
  }

  void checkRunning() {
    if (stopped != null) {
      throw new RefusedException(id.device() + " no longer records, because " + stopped);
    }
  }
}
