package io.fabricwise.simulator.hosts;

import io.fabricwise.simulator.hosts.Call.Nothing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries items to other shares, each share's in order. One call is in flight to each, so parcels
 * grow with the load. Thread-safe.
 */
public final class Courier<T> {
  /** However many shares it serves, it makes about 1,000 calls a second at most. */
  private static final long MICROS_PER_CALL = 1000;

  /** Among many shares even one with few routes calls seldom, since many call the same one. */
  private static final int CROWD = 40;

  private static final int MOST_PARCELS_WAITING = 4;

  /** Not the common pool, whose threads may all be waiting for a delivery. */
  private static final Executor DISPATCHERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("sim-courier-", 0).factory());

  private record Parcel<T>(List<T> items, CompletableFuture<Nothing> delivered) {}

  private final Hosts hosts;
  private final Call<List<T>, Nothing> call;
  private final int parcelItems;
  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();

  private final class Route {
    private final int share;
    private final Deque<Parcel<T>> waiting = new ArrayDeque<>();
    private CompletableFuture<Nothing> last = CompletableFuture.completedFuture(Nothing.NOTHING);
    private CompletableFuture<Nothing> pause = last;
    private boolean busy;
    private boolean hurried;

    Route(int share) {
      this.share = share;
    }

    /** Returns a parcel to wait for if too many are waiting. */
    synchronized @Nullable Parcel<T> add(List<T> items) {
      if (last.isCompletedExceptionally()) {
        Hosts.await(last);
      }
      for (T item : items) {
        if (waiting.isEmpty() || waiting.getLast().items().size() >= parcelItems) {
          last = new CompletableFuture<>();
          waiting.add(new Parcel<>(new ArrayList<>(), last));
        }
        waiting.getLast().items().add(item);
      }
      if (!busy) {
        busy = true;
        DISPATCHERS.execute(this::dispatch);
      }
      return waiting.size() > MOST_PARCELS_WAITING ? waiting.getFirst() : null;
    }

    /** Cuts the pause short. Returns the last parcel's delivery. */
    synchronized CompletableFuture<Nothing> hurry() {
      hurried = !waiting.isEmpty();
      if (hurried) {
        pause.complete(Nothing.NOTHING);
      }
      return last;
    }

    private synchronized void pauseAfter(Parcel<T> parcel) {
      int turns = Math.max(routes.size(), Math.min(hosts.count() - 1, CROWD));
      long micros = hurried || parcel.items().size() == parcelItems ? 0 : MICROS_PER_CALL * turns;
      pause =
          new CompletableFuture<Nothing>()
              .completeOnTimeout(Nothing.NOTHING, micros, TimeUnit.MICROSECONDS);
      var _ = pause.thenRunAsync(this::dispatch, DISPATCHERS);
    }

    private synchronized @Nullable Parcel<T> next() {
      busy = !waiting.isEmpty();
      hurried &= waiting.size() > 1;
      return waiting.poll();
    }

    private void dispatch() {
      Parcel<T> parcel = next();
      if (parcel == null) {
        return;
      }

      var _ =
          hosts
              .send(share, call, parcel.items())
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      parcel.delivered().complete(Nothing.NOTHING);
                      pauseAfter(parcel);
                    } else {
                      fail(parcel, failure);
                    }
                  });
    }

    private synchronized void fail(Parcel<T> parcel, Throwable failure) {
      parcel.delivered().completeExceptionally(failure);
      waiting.forEach(later -> later.delivered().completeExceptionally(failure));
    }
  }

  /** A parcel of {@code parcelItems} must fit in a message. */
  public Courier(Hosts hosts, Call<List<T>, Nothing> call, int parcelItems) {
    this.hosts = hosts;
    this.call = call;
    this.parcelItems = parcelItems;
  }

  /** Waits only if the other share is far behind. Throws if an earlier parcel was not delivered. */
  public void send(int share, List<T> items) {
    Parcel<T> oldest = routes.computeIfAbsent(share, Route::new).add(items);
    if (oldest != null) {
      Hosts.await(oldest.delivered());
    }
  }

  /** Waits until all that was sent so far has been handled. */
  public void flush() {
    flush(routes.keySet());
  }

  /** The same for these shares only. */
  public void flush(Set<Integer> shares) {
    shares.stream()
        .map(routes::get)
        .filter(Objects::nonNull)
        .map(Route::hurry)
        .toList()
        .forEach(Hosts::await);
  }
}
