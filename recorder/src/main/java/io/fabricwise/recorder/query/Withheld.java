package io.fabricwise.recorder.query;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.store.SweptCopies.Taken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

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

  private final Runnable forgetCaches;
  private volatile boolean empty = true;
  private volatile long releases;

  // Guarded by this.
  private Predicate<RecordId> withheld = _ -> false;
  private Map<String, Taken> taken = Map.of();
  private boolean decided;
  private long changedAtNanos;

  Withheld(Runnable forgetCaches) {
    this.forgetCaches = forgetCaches;
  }

  /** Withholds these, in place of any others. */
  public synchronized void hold(
      Predicate<RecordId> records, Map<String, Taken> floors, boolean isDecided) {
    withheld = records;
    taken = floors;
    decided = isDecided;
    empty = false;
    changedAtNanos = System.nanoTime();
    notifyAll();
  }

  public synchronized void release() {
    if (!empty) {
      forgetCaches.run();
      withheld = _ -> false;
      taken = Map.of();
      releases++;
      empty = true;
      notifyAll();
    }
  }

  boolean isEmpty() {
    return empty;
  }

  private long nanosLeftOf(Duration limit) {
    return changedAtNanos + limit.toNanos() - System.nanoTime();
  }

  Map<RecordId, Lookup<StateRecord>> records(Supplier<Map<RecordId, Lookup<StateRecord>>> read) {
    return readWithout(read, this::withoutRecords);
  }

  /** Only a select that could resolve a citation by key is affected. */
  <T> List<Result<T>> results(List<? extends Read<?>> reads, Supplier<List<Result<T>>> read) {
    return readWithout(read, results -> withoutVersions(reads, results));
  }

  private <T> T readWithout(Supplier<T> read, UnaryOperator<T> without) {
    while (true) {
      long releasesBefore = releases;
      T found = read.get();
      if (empty && releases == releasesBefore) {
        return found;
      }
      synchronized (this) {
        while (releases == releasesBefore) {
          T shown = without.apply(found);
          long left = nanosLeftOf(decided ? WAIT_FOR_REMOVAL : WAIT_FOR_DECISION);
          if (left <= 0 || shown.equals(found)) {
            return shown;
          }
          waitNanos(left);
        }
      }
      // It may have found, and cached, what has been removed since.
      forgetCaches.run();
    }
  }

  private void waitNanos(long nanos) {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the node is stopping");
    }
  }

  private Map<RecordId, Lookup<StateRecord>> withoutRecords(
      Map<RecordId, Lookup<StateRecord>> found) {
    Map<RecordId, Lookup<StateRecord>> shown = new LinkedHashMap<>(found);
    shown.replaceAll(
        (id, lookup) ->
            lookup instanceof Lookup.Found && withheld.test(id)
                ? new Lookup.Missing<>(decided ? Reason.EXPIRED : Reason.UNREACHABLE)
                : lookup);
    return shown;
  }

  private <T> List<Result<T>> withoutVersions(
      List<? extends Read<?>> reads, List<Result<T>> found) {
    List<Result<T>> shown = new ArrayList<>(found);
    for (int i = 0; i < reads.size(); i++) {
      Taken next = taken.get(reads.get(i).device());
      if (next != null && reads.get(i) instanceof Read.Select select) {
        shown.set(i, asIfSwept(select, found.get(i), next));
      }
    }
    return shown;
  }

  private <T> Result<T> asIfSwept(Read.Select select, Result<T> result, Taken next) {
    if (!select.withRemoved() || select.since() == 0 || select.since() >= next.floor()) {
      return result;
    }
    List<T> left =
        result.items().stream().filter(each -> !withheld.test(((StateRecord) each).id())).toList();
    if (left.size() == result.items().size()) {
      return result;
    }
    Coverage swept =
        result
            .coverage()
            .withFloor(next.floor())
            .forgetting(next.forgotten().plus(Forgotten.DATED));
    return decided ? new Result<>(left, swept) : Result.unreachable();
  }
}
