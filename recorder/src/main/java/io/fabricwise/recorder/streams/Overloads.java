package io.fabricwise.recorder.streams;

import com.google.common.collect.EvictingQueue;
import io.fabricwise.model.Overload;
import io.fabricwise.model.Times;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;

/** Counts what has given way at this node, or at its agents. Safe on any thread. */
public final class Overloads {
  private static final long SPELL = 10 * Times.SECOND;
  private static final int SPELLS_REMEMBERED = 30;

  private final AtomicLongArray totals = new AtomicLongArray(Overload.values().length);

  // Confined to the loop: the totals as each spell began.
  private final Queue<long[]> earlier = EvictingQueue.create(SPELLS_REMEMBERED + 1);
  private long spellEndsAt = Long.MIN_VALUE;

  public Overloads() {
    earlier.add(new long[totals.length()]);
  }

  public void add(Overload what, long times) {
    if (times > 0) {
      totals.addAndGet(what.ordinal(), times);
    }
  }

  public long total(Overload what) {
    return totals.get(what.ordinal());
  }

  /** Those of the last five minutes, by their words. Only on the loop. */
  public Map<String, Long> lately(long now) {
    if (now >= spellEndsAt) {
      spellEndsAt = now + SPELL;
      earlier.add(Stream.of(Overload.values()).mapToLong(this::total).toArray());
    }
    Map<String, Long> recent = new TreeMap<>();
    for (Overload what : Overload.values()) {
      long times = total(what) - earlier.element()[what.ordinal()];
      if (times > 0) {
        recent.put(what.word(), times);
      }
    }
    return recent;
  }
}
