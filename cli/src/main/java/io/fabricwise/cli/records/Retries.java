package io.fabricwise.cli.records;

import io.fabricwise.client.BusyException;
import io.fabricwise.client.DeniedException;
import io.fabricwise.model.api.Recorded;
import java.io.IOException;
import java.time.Duration;

/** Waits out a cluster that cannot save lines just now, for input that cannot be read again. */
final class Retries {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  interface Waiter {
    void waitOut(Recorded.Refusal putOff, Duration pause) throws InterruptedException;
  }

  private Retries() {}

  /** Returns once all the lines are saved, or one is bad. */
  static Recorded send(Feed feed, byte[] lines, Waiter waiter)
      throws DeniedException, InterruptedException {
    while (true) {
      try {
        Recorded outcome = feed.send(lines);
        Recorded.Refusal refusal = outcome.refusal();
        if (refusal == null || refusal.bad()) {
          return outcome;
        }
        waiter.waitOut(refusal, PAUSE);
      } catch (DeniedException e) {
        throw e;
      } catch (IOException e) {
        waiter.waitOut(
            new Recorded.Refusal(1, String.valueOf(e.getMessage()), false),
            e instanceof BusyException busy ? busy.retryAfter() : PAUSE);
      }
    }
  }
}
