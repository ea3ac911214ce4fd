package io.fabricwise.recorder.upkeep;

import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.Expiry;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the space of what has gone back to the file system. That stays owed until it is done. */
final class Reclaimer {
  private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);

  private final Expiry expiry;
  private final Set<StreamKind> owed = new ConcurrentSkipListSet<>();

  // Guarded by this.
  private long restedAtNanos = System.nanoTime();
  private boolean hasComplained;

  /** True at a start, and after a round that left a little since there was room. */
  private boolean changesMayHaveSlack = true;

  Reclaimer(Expiry expiry) {
    this.expiry = expiry;
  }

  void owe(StreamKind kind) {
    owed.add(kind);
  }

  synchronized void pay() throws IOException, InterruptedException {
    for (StreamKind kind : List.copyOf(owed)) {
      owed.remove(kind);
      boolean pressed = expiry.isPressed();
      boolean done = false;
      try {
        done = expiry.reclaim(kind);
      } finally {
        if (!done) {
          owed.add(kind);
        }
      }
      if (kind == StreamKind.STATE) {
        changesMayHaveSlack = !(done && pressed);
        if (!done && !hasComplained) {
          LOG.warn(
              "The space of expired changes is given back once the disk has room to rewrite the rest");
        }
        hasComplained = !done;
      }
    }
  }

  /** For shards that have moved away, or a node that is full. Takes a tenth of the time at most. */
  synchronized void payInGoodTime() throws IOException, InterruptedException {
    long began = System.nanoTime();
    if (began - restedAtNanos < 0) {
      return;
    }
    boolean moved = expiry.takeRemovals();
    if (moved) {
      owe(StreamKind.COUNTS);
    }
    if (moved || (expiry.isPressed() && (changesMayHaveSlack || owed.contains(StreamKind.STATE)))) {
      owe(StreamKind.STATE);
      pay();
      restedAtNanos = began + 10 * (System.nanoTime() - began);
    }
  }
}
