package io.fabricwise.agent;

import io.fabricwise.model.Placement;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.random.RandomGenerator;

/** Asks the cluster for incarnations, and sets up their streams. */
final class Claims {
  private final Placement placement;
  private final List<Lane> lanes;
  private final Shared shared;
  private final DroppedChanges.Limits remembering;
  private final RandomGenerator random;
  private final Queue<Pause> pauses =
      new PriorityBlockingQueue<>(1, Comparator.comparingLong(Pause::endsAt));

  private record Pause(long endsAt, CompletableFuture<Void> ended) {}

  /** The lanes are in the order of {@link StreamKind}. */
  Claims(
      Placement placement,
      List<Lane> lanes,
      Shared shared,
      DroppedChanges.Limits remembering,
      RandomGenerator random) {
    this.random = random;
    this.placement = placement;
    this.lanes = lanes;
    this.shared = shared;
    this.remembering = remembering;
  }

  /** For the first incarnation from this one on that no writer has used, once time is known. */
  Claim claimFrom(String name, long incarnation) {
    ClusterClock clock = shared.clock();
    Claim claim = new Claim(this, clock, name, true);
    claim.askAfter(clock.isKnown() ? pause(0) : clock.measured(), incarnation);
    return claim;
  }

  /**
   * For the incarnation that follows a lost one. If that number is taken, the name has another
   * writer by now, and is left to it.
   */
  Claim claimAfter(Incarnation lost) {
    // A stream that is gone altogether would read as a time in which the device held nothing.
    CompletableFuture<?>[] beginnings =
        lost.outboxes.stream()
            .filter(gone -> gone.id.kind() == StreamKind.STATE || lost.isCounting())
            .map(gone -> outbox(gone.id, gone.began).recordBeginning())
            .toArray(CompletableFuture[]::new);
    Claim claim = new Claim(this, shared.clock(), lost.outboxes.get(0).id.device(), false);
    claim.askAfter(CompletableFuture.allOf(beginnings), lost.number() + 1);
    return claim;
  }

  /** For the incarnation after one of this agent's own, unless another writer has come since. */
  Claim claimNext(String name, long own) {
    Claim claim = new Claim(this, shared.clock(), name, false);
    claim.askAfter(pause(0), own + 1);
    return claim;
  }

  /** What tells a claim from another writer's with the same beginning. Never 0. */
  long token() {
    synchronized (random) {
      return random.nextLong() | 1;
    }
  }

  CompletableFuture<Void> pause(long micros) {
    if (micros <= 0) {
      return CompletableFuture.completedFuture(null);
    }
    Pause pause = new Pause(shared.clock().ticks() + micros, new CompletableFuture<>());
    pauses.add(pause);
    return pause.ended();
  }

  /** Goes on with the claims that have waited long enough. */
  synchronized void poll() {
    while (!pauses.isEmpty() && shared.clock().ticks() >= pauses.element().endsAt()) {
      pauses.remove().ended().complete(null);
    }
  }

  /** Starts to write, and to mark, an incarnation that has been claimed. */
  Incarnation begin(Outbox state) {
    List<Outbox> outboxes = new ArrayList<>(List.of(state));
    for (StreamKind kind : List.of(StreamKind.COUNTS, StreamKind.PACKETS)) {
      outboxes.add(
          outbox(new StreamId(state.id.device(), state.id.incarnation(), kind), state.began));
    }
    Incarnation incarnation = new Incarnation(outboxes, shared, remembering);
    lanes.get(0).keepMarking(state);
    return incarnation;
  }

  Outbox outbox(StreamId stream, long began) {
    Lane lane = lanes.get(stream.kind().ordinal());
    return new Outbox(stream, began, placement.shardOf(stream.device()), lane, shared);
  }
}
