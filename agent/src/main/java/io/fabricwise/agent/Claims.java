package io.fabricwise.agent;

import io.fabricwise.model.Placement;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.wire.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Asks the cluster for incarnations, and sets up their streams. */
final class Claims {
  private static final int MOST_CLAIMS = 20;
  private static final long PAUSE = 500 * Times.MILLISECOND;

  private final Placement placement;
  private final List<Lane> lanes;
  private final Shared shared;
  private final Budget remembering;
  private final Queue<Pause> pauses = new ConcurrentLinkedQueue<>();

  private record Pause(long endsAt, CompletableFuture<Void> ended) {}

  /** The lanes are in the order of {@link StreamKind}. */
  Claims(Placement placement, List<Lane> lanes, Shared shared, Budget remembering) {
    this.placement = placement;
    this.lanes = lanes;
    this.shared = shared;
    this.remembering = remembering;
  }

  /** Yields the state stream of the first incarnation from this one on that no writer has used. */
  CompletableFuture<Outbox> claimFrom(String name, long incarnation) {
    return claimFrom(name, incarnation, MOST_CLAIMS, true);
  }

  /**
   * Yields the state stream of the incarnation that follows a lost one. If that number is taken,
   * the name has another writer by now, and is left to it.
   */
  CompletableFuture<Outbox> claimAfter(Incarnation lost) {
    // A stream that is gone altogether would read as a time in which the device held nothing.
    CompletableFuture<?>[] beginnings =
        lost.outboxes.stream()
            .map(gone -> outbox(gone.id, gone.began).recordBeginning())
            .toArray(CompletableFuture[]::new);
    String name = lost.outboxes.get(0).id.device();
    return CompletableFuture.allOf(beginnings)
        .thenCompose(unused -> claimFrom(name, lost.number() + 1, 0, false));
  }

  private CompletableFuture<Outbox> claimFrom(
      String name, long incarnation, int retries, boolean insisting) {
    Outbox state = outbox(new StreamId(name, incarnation, StreamKind.STATE), shared.clock().now());
    return state.claim().thenCompose(refused -> afterClaim(state, refused, retries, insisting));
  }

  private CompletableFuture<Outbox> afterClaim(
      Outbox state, Optional<Refusal> refused, int retries, boolean insisting) {
    if (refused.isEmpty()) {
      return CompletableFuture.completedFuture(state);
    }
    Refusal refusal = refused.get();
    String name = state.id.device();
    boolean superseded = refusal.getWhy() == Refusal.Why.WHY_SUPERSEDED;
    // One replica may have taken the claim, so its number is never tried again.
    long next = Math.max(state.id.incarnation(), superseded ? refusal.getNextSeq() : 0) + 1;
    if (retries > 0) {
      return claimFrom(name, next, retries - 1, insisting);
    } else if (insisting && superseded && shared.clock().isLive()) {
      // The name's marks are ahead of this clock, as after the recorders' were set back. That
      // passes.
      if (retries == 0) {
        Log.warn(name + " waits to begin recording: " + refusal.getMessage());
      }
      Pause pause = new Pause(shared.clock().ticks() + PAUSE, new CompletableFuture<>());
      pauses.add(pause);
      return pause.ended().thenCompose(unused -> claimFrom(name, next, -1, true));
    }
    throw new RefusedException(name + " cannot begin recording: " + refusal.getMessage());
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
    return new Outbox(
        stream, began, placement.shardOf(stream.device()), lane, shared.memory(), shared.tally());
  }
}
