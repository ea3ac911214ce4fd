package io.fabricwise.recorder.api.admission;

import static io.fabricwise.model.Times.MILLISECOND;
import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.util.Exceptions;
import io.fabricwise.diagnosis.memory.Cost;
import io.fabricwise.diagnosis.memory.WorkingMemory;
import io.fabricwise.recorder.query.PeerWaits;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Does one kind of work, each request in its turn. Safe for many threads.
 *
 * <p>Every question begins as a cheap one. Once it has proved {@linkplain Cost costly} it gives up
 * its turn, and needs one from the queue of costly questions. It <em>rests</em> until then, on its
 * thread, and so loses no work. If many rest already, or the heap is tight, it lets go of its
 * thread and its work, and starts again in that turn.
 */
public final class Lane {
  private static final long LOOK_AT_THE_HEAP_EVERY = 20 * MILLISECOND;

  private final Function<Request, CompletableFuture<Turn>> queue;
  private final @Nullable Function<Request, CompletableFuture<Turn>> costlyQueue;
  private final Executor threads;
  private final Semaphore restingPlaces = new Semaphore(Work.MOST_RESTING);

  /** Ends an attempt whose thread is not to wait for its next turn, or that gets none. */
  private static final class Deferred extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient CompletableFuture<Turn> turn;

    Deferred(CompletableFuture<Turn> turn) {
      super("the question is costly", null, false, false);
      this.turn = turn;
    }
  }

  Lane(
      Function<Request, CompletableFuture<Turn>> queue,
      @Nullable Function<Request, CompletableFuture<Turn>> costlyQueue,
      Executor threads) {
    this.queue = queue;
    this.costlyQueue = costlyQueue;
    this.threads = threads;
  }

  /**
   * @param attempt may be run again, if it calls {@link WorkingMemory#check}
   * @param busy gives the result of a refusal, from the seconds after which to ask again
   */
  public <T> CompletableFuture<T> run(Request request, Supplier<T> attempt, LongFunction<T> busy) {
    var turns = new Turns(request);
    Supplier<T> first =
        costlyQueue == null ? attempt : () -> new Cost(turns::changeToCostly).of(attempt);
    return turns
        .inTurn(queue.apply(request), first, busy)
        .exceptionallyCompose(
            error ->
                Exceptions.peel(error) instanceof Deferred deferred
                    ? turns.inTurn(deferred.turn, attempt, busy)
                    : CompletableFuture.failedFuture(error));
  }

  /** Those of one request, which has one at a time. For one thread at a time. */
  private final class Turns {
    private final Request request;
    private Turn.Begin held = Turn.Begin.NO_PLACE;
    private final PeerWaits waits = new PeerWaits(() -> held.pause().get());

    Turns(Request request) {
      this.request = request;
    }

    <T> CompletableFuture<T> inTurn(
        CompletableFuture<Turn> awaited, Supplier<T> attempt, LongFunction<T> busy) {
      return awaited.thenCompose(
          turn ->
              switch (turn) {
                case Turn.Busy(long seconds) ->
                    CompletableFuture.completedFuture(busy.apply(seconds));
                case Turn.Begin begin -> {
                  held = begin;
                  yield CompletableFuture.completedFuture(attempt)
                      .thenApplyAsync(waits::of, threads)
                      .whenComplete((_, _) -> end());
                }
              });
    }

    private void end() {
      Turn.Begin over = held;
      held = Turn.Begin.NO_PLACE;
      over.end().run();
    }

    void changeToCostly() {
      end();
      CompletableFuture<Turn> next = requireNonNull(costlyQueue).apply(request);
      if (!next.isDone() && restingPlaces.tryAcquire()) {
        try {
          while (!next.isDone() && WorkingMemory.mayRest()) {
            restAWhile(next);
          }
        } finally {
          restingPlaces.release();
        }
      }
      if (!(next.getNow(null) instanceof Turn.Begin begin)) {
        throw new Deferred(next);
      }
      held = begin;
    }
  }

  private static void restAWhile(CompletableFuture<Turn> next) {
    try {
      var _ = next.get(LOOK_AT_THE_HEAP_EVERY, TimeUnit.MICROSECONDS);
    } catch (TimeoutException | ExecutionException _) {
      // The caller looks at it.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the node is stopping");
    }
  }
}
