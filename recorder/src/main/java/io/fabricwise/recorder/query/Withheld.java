package io.fabricwise.recorder.query;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.follow.KnownSweeps;
import io.fabricwise.recorder.store.SweptCopies.Taken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The records that a sweep is about to remove. This node shows none of them as a cause, so a
 * citation either came in time to save its cause, or never finds it.
 *
 * <ul>
 *   <li><em>Proposed</em>: the sweep is reading the newest records, which may still spare some. A
 *       read of one waits.
 *   <li><em>Decided</em>: those that are left have expired, however long their removal takes.
 *   <li><em>Released</em>: they are gone, or the sweep was given up.
 * </ul>
 */
public final class Withheld {
  private static final Duration WAIT_FOR_DECISION = Gather.LIMIT;

  /** Lets a quick sweep finish, so that exports and floors agree with what a question is told. */
  private static final Duration WAIT_FOR_REMOVAL = Duration.ofMillis(500);

  private record Hold(
      Predicate<RecordId> records, Map<String, Taken> taken, boolean decided, long sinceNanos) {
    long nanosToWait() {
      Duration limit = decided ? WAIT_FOR_REMOVAL : WAIT_FOR_DECISION;
      return sinceNanos + limit.toNanos() - System.nanoTime();
    }

    /** Only a select that could resolve a citation by key is affected. */
    boolean affects(Read.Select select, List<?> found) {
      Taken next = select.withRemoved() && select.since() > 0 ? taken.get(select.device()) : null;
      return next != null
          && select.since() < next.floor()
          && found.stream().anyMatch(each -> records.test(((StateRecord) each).id()));
    }
  }

  private final KnownSweeps sweeps;
  private final Consumer<Predicate<RecordId>> forgetById;

  // Written under this.
  private volatile @Nullable Hold hold;
  private volatile @Nullable Hold lastDecided;
  private volatile long releases;

  Withheld(KnownSweeps sweeps, Consumer<Predicate<RecordId>> forgetById) {
    this.sweeps = sweeps;
    this.forgetById = forgetById;
  }

  /** Withholds these, in place of any others. */
  public synchronized void hold(
      Predicate<RecordId> records, Map<String, Taken> floors, boolean isDecided) {
    forgetWhatWasDecided();
    hold = new Hold(records, floors, isDecided, System.nanoTime());
    if (isDecided) {
      lastDecided = hold;
      sweeps.onDecided(records, floors);
    }
    notifyAll();
  }

  public synchronized void release() {
    if (hold != null) {
      forgetWhatWasDecided();
      hold = null;
      notifyAll();
    }
  }

  /** A read that is under way may have found some of it, and is made again. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Written under this.
  private void forgetWhatWasDecided() {
    Hold last = hold;
    if (last != null && last.decided()) {
      sweeps.onRemoved();
      forgetById.accept(last.records());
      releases++;
    }
  }

  /** Whether this node knows which records the sweep under way removes. */
  public boolean isDecided() {
    Hold now = hold;
    return now != null && now.decided();
  }

  /** Whether what a select has just found in memory has to be left to {@link #results}. */
  boolean affects(Read.Select select, List<StateRecord> found) {
    Hold now = hold;
    Hold last = lastDecided;
    return (now != null && now.affects(select, found))
        || (last != null && last.affects(select, found));
  }

  Map<RecordId, Lookup<StateRecord>> records(Supplier<Map<RecordId, Lookup<StateRecord>>> read) {
    return readWithout(read, Withheld::withoutRecords);
  }

  <T> List<Result<T>> results(List<? extends Read<?>> reads, Supplier<List<Result<T>>> read) {
    return readWithout(read, (held, results) -> withoutVersions(held, reads, results));
  }

  private <T> T readWithout(Supplier<T> read, BiFunction<Hold, T, T> without) {
    while (true) {
      long releasesBefore = releases;
      T found = read.get();
      for (Hold held = hold; releases == releasesBefore; held = hold) {
        T shown = held == null ? found : without.apply(held, found);
        if (held == null || held.nanosToWait() <= 0 || shown.equals(found)) {
          return shown;
        }
        Hold awaited = held;
        PeerWaits.during(() -> awaitAnother(awaited));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each order makes a new one.
  private synchronized void awaitAnother(Hold held) {
    try {
      while (hold == held && held.nanosToWait() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, held.nanosToWait());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the node is stopping");
    }
  }

  private static Map<RecordId, Lookup<StateRecord>> withoutRecords(
      Hold held, Map<RecordId, Lookup<StateRecord>> found) {
    Map<RecordId, Lookup<StateRecord>> shown = new LinkedHashMap<>(found);
    shown.replaceAll(
        (id, lookup) ->
            lookup instanceof Lookup.Found && held.records().test(id)
                ? new Lookup.Missing<>(held.decided() ? Reason.EXPIRED : Reason.UNREACHABLE)
                : lookup);
    return shown;
  }

  private static <T> List<Result<T>> withoutVersions(
      Hold held, List<? extends Read<?>> reads, List<Result<T>> found) {
    List<Result<T>> shown = new ArrayList<>(found);
    for (int i = 0; i < reads.size(); i++) {
      if (reads.get(i) instanceof Read.Select select
          && held.affects(select, found.get(i).items())) {
        shown.set(i, held.decided() ? asIfSwept(held, select, found.get(i)) : Result.unreachable());
      }
    }
    return shown;
  }

  private static <T> Result<T> asIfSwept(Hold held, Read.Select select, Result<T> result) {
    Taken next = requireNonNull(held.taken().get(select.device()));
    return new Result<>(
        result.items().stream()
            .filter(each -> !held.records().test(((StateRecord) each).id()))
            .toList(),
        result
            .coverage()
            .withFloor(next.floor())
            .forgetting(next.forgotten().plus(Forgotten.DATED)));
  }
}
