package io.fabricwise.agent;

import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.wire.Refusal;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the cluster for one number after another, until a name has an incarnation that no writer has
 * used. Each step follows the last one's end, so only {@link #withdraw} runs beside them.
 */
final class Claim {
  private static final int QUICK_RETRIES = 20;
  private static final long PAUSE = 500 * Times.MILLISECOND;

  /** The recorders put off a time that is further ahead. */
  private static final long MOST_LEAD = Times.SECOND;

  /** The incarnation's state stream. Nothing marks it until it is {@link Claims#begin begun}. */
  final CompletableFuture<Outbox> won = new CompletableFuture<>();

  private final Claims claims;
  private final ClusterClock clock;
  private final String name;
  private final boolean insisting;
  private int refusals;

  /** How far ahead it is dated, to get in front of the marks of a writer that is still running. */
  private long lead;

  private volatile @Nullable Outbox asking;
  private volatile boolean withdrawn;

  /**
   * @param insisting whether it takes the name from another writer, or gives way
   */
  Claim(Claims claims, ClusterClock clock, String name, boolean insisting) {
    this.claims = claims;
    this.clock = clock;
    this.name = name;
    this.insisting = insisting;
  }

  void askAfter(CompletableFuture<?> ready, long incarnation) {
    failWith(ready.thenRun(() -> ask(incarnation)));
  }

  /** Sends no more of it. What is already on its way may still take the number. */
  void withdraw(String why) {
    withdrawn = true;
    won.completeExceptionally(new RefusedException(why));
    Outbox last = asking;
    if (last != null) {
      last.stop(why);
    }
  }

  private void ask(long incarnation) {
    long askedAt = clock.ticks();
    Outbox state =
        claims.outbox(new StreamId(name, incarnation, StreamKind.STATE), clock.now() + lead);
    asking = state;
    if (!withdrawn) {
      failWith(
          state.claim(claims.token()).thenAccept(refusal -> onAnswer(state, refusal, askedAt)));
    }
  }

  private void onAnswer(Outbox state, Optional<Refusal> refused, long askedAt) {
    if (refused.isEmpty()) {
      failWith(claims.pause(state.began - clock.now()).thenRun(() -> win(state)));
      return;
    }
    Refusal refusal = refused.get();
    boolean superseded = refusal.getWhy() == Refusal.Why.WHY_SUPERSEDED;
    long highest = superseded ? refusal.getNextSeq() : 0;
    boolean passing = superseded && clock.isLive();
    // A number that was free was refused for its time.
    if (passing && refusals > 0) {
      lead = Math.min(2 * lead + clock.ticks() - askedAt, MOST_LEAD);
    }
    boolean quick = ++refusals <= QUICK_RETRIES;
    if (!(insisting || refusal.getLeftOut()) || !(quick || passing)) {
      throw new RefusedException(name + " cannot begin recording: " + refusal.getMessage());
    } else if (refusals == QUICK_RETRIES + 1) {
      // The name's marks are ahead of this clock, as after the recorders' were set back.
      Log.warn(name + " waits to begin recording: " + refusal.getMessage());
    }
    // One replica may have taken the claim, so its number is never tried again.
    askAfter(claims.pause(quick ? 0 : PAUSE), Math.max(state.id.incarnation(), highest) + 1);
  }

  private void win(Outbox state) {
    // The clock's offset may have fallen during the pause, and no stamp may precede the beginning.
    clock.raiseTo(state.began);
    won.complete(state);
  }

  private void failWith(CompletableFuture<?> step) {
    var unused =
        step.exceptionally(
            failure -> {
              won.completeExceptionally(failure);
              return null;
            });
  }
}
