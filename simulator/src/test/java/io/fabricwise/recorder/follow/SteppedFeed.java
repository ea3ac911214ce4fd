package io.fabricwise.recorder.follow;

import io.fabricwise.model.Relations;
import io.fabricwise.model.history.History;
import io.fabricwise.recorder.store.LocalHistory;
import io.fabricwise.wire.StateLag;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * What {@link Feed}'s threads do, in virtual time, with one home and one witness for all devices.
 */
public final class SteppedFeed {
  private final Copies copies;
  private final History history;
  private final FrameWriter writer;
  private final FrameReader reader;
  private final Witness witness;
  private final FrameReader second;
  private final StateLag lag;
  private final int stepsLate;
  private final Queue<byte[]> frames = new ArrayDeque<>();

  /** The home is heard at each step, and tells of what the store held {@code stepsLate} before. */
  public SteppedFeed(
      LocalHistory store, Copies copies, History history, int stepsLate, StateLag lag) {
    this.lag = lag;
    witness = new Witness(store, _ -> true, copies);
    second = new FrameReader(copies, _ -> new byte[0]);
    this.copies = copies;
    this.history = history;
    this.stepsLate = stepsLate;
    writer = new FrameWriter(store, _ -> true, copies::lastTold);
    reader =
        new FrameReader(
            copies, request -> Backlog.serve(request, store, _ -> true, copies.index()));
  }

  public void step() {
    long now = history.now();
    // A device's growth may wait for so many ticks.
    int ticks = (int) (FeedLimits.TOLD_AFTER / FeedLimits.TICK) + 1;
    for (int i = 0; i < ticks; i++) {
      frames.add(writer.next(_ -> true, copies.index().filter()));
      if (frames.size() > stepsLate * ticks) {
        reader.take(frames.remove(), now, lag);
      }
    }
    Witness.take(witness.next(now), second, now, copies);
    copies.indexFeed.refilter(copies.summary(Relations.INVENTORY_DEVICE, now), history);
    copies.indexFeed.catchUp(history, reader.backlogs, _ -> true);
    while (copies.loadNext(history)) {
      // Each is one table.
    }
  }
}
