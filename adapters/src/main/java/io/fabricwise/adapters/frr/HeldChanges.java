package io.fabricwise.adapters.frr;

import com.google.common.collect.Maps;
import io.fabricwise.adapters.fpm.FibRoute;
import io.fabricwise.model.Prefix;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a router has reported, and that wait for an explanation to be recorded with. A
 * device's records are in order of time, so all that comes after the oldest of them waits too.
 */
final class HeldChanges {
  /**
   * @param first when the prefix began to differ from its records
   * @param last when it got this route
   */
  record Heard(long first, long last, @Nullable FibRoute route) {}

  /** Oldest first. */
  private final SequencedMap<Prefix, Heard> heard = new LinkedHashMap<>();

  private final NavigableMap<Long, List<LongConsumer>> waiting = new TreeMap<>();

  /** A listing that is still on its way may have changes from this time on. */
  private long listedThrough = Long.MAX_VALUE;

  void heard(Prefix prefix, @Nullable FibRoute route, long time) {
    Heard before = heard.get(prefix);
    if (before == null || !Objects.equals(before.route(), route)) {
      heard.put(prefix, new Heard(before == null ? time : before.first(), time, route));
    }
  }

  @Nullable Heard of(Prefix prefix) {
    return heard.get(prefix);
  }

  Set<Prefix> unchangedSince(long time) {
    return Set.copyOf(Maps.filterValues(heard, each -> each.last() <= time).keySet());
  }

  /** Has a record written with its time, once nothing earlier can follow. */
  void write(long time, LongConsumer record) {
    if (heard.isEmpty() && time <= listedThrough) {
      record.accept(time);
    } else {
      waiting.computeIfAbsent(time, _ -> new ArrayList<>()).add(record);
    }
  }

  void recorded(Prefix prefix) {
    heard.remove(prefix);
    writeWhatIsDue();
  }

  void listedThrough(long time) {
    listedThrough = time;
    writeWhatIsDue();
  }

  private void writeWhatIsDue() {
    Map<Long, List<LongConsumer>> due = waiting.headMap(recordedThrough(listedThrough), true);
    due.forEach((time, records) -> records.forEach(record -> record.accept(time)));
    due.clear();
  }

  /** The time up to which the records have all that was heard by now. */
  long recordedThrough(long now) {
    Map.Entry<Prefix, Heard> oldest = heard.firstEntry();
    return oldest == null ? now : Math.min(now, oldest.getValue().first() - 1);
  }
}
