package io.fabricwise.experiments.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Lists;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import java.util.List;

/** Offers a tape to a store, at the pace at which it was recorded. */
public final class Player {
  private static final int BULK_RECORDS = 20_000;

  /** {@code acknowledgements} count from each batch's due time, so a stall delays all in it. */
  public record Played(List<StateRecord> records, Waits acknowledgements) {}

  private final Tape tape;
  private final Store store;
  private int position;

  public Player(Tape tape, Store store) {
    this.tape = tape;
    this.store = store;
  }

  /** As fast as the store takes it. */
  public void loadPast() throws Exception {
    for (List<StateRecord> batch : Lists.partition(tape.past(), BULK_RECORDS)) {
      store.write(batch);
    }
  }

  /** The next seconds of the tape. A store that falls behind gets larger batches. */
  public Played play(int seconds) throws Exception {
    List<StateRecord> live = tape.live();
    int first = position;
    long origin = live.get(first).time();
    long every = store.batchEvery().toNanos();
    long batches = seconds * Times.SECOND * 1000 / every;
    var waits = new Waits();
    long began = System.nanoTime();
    for (long sent = 0; sent < batches; ) {
      NANOSECONDS.sleep(began + (sent + 1) * every - System.nanoTime());
      long due = Math.clamp((System.nanoTime() - began) / every, sent + 1, batches);
      int from = position;
      while (position < live.size() && live.get(position).time() < origin + due * every / 1000) {
        position++;
      }
      if (position > from) {
        store.write(live.subList(from, position));
      }
      while (sent < due) {
        waits.since(began + ++sent * every);
      }
    }
    return new Played(live.subList(first, position), waits);
  }
}
