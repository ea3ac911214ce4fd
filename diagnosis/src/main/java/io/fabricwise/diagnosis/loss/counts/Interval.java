package io.fabricwise.diagnosis.loss.counts;

import com.google.common.collect.Lists;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One pair's counts over {@code [from, to)}, summed over the switches that were asked. */
final class Interval {
  /** Packets that a switch reported dropping, and how. */
  record Drop(String device, Outcome outcome, long packets) {
    /** A loop's packets may end at any of its switches. */
    Counter counter() {
      return new Counter(outcome == Outcome.LOOP ? "" : device, outcome);
    }
  }

  final long from;
  long to;
  long sent;
  long delivered;
  long dropped;
  final List<Drop> drops = new ArrayList<>();
  private Map<Counter, Long> byCounter = Map.of();

  /** A row and the switch that wrote it. */
  record Row(String device, Counts.PairRow counts) {}

  Interval(long from, long to) {
    this.from = from;
    this.to = to;
  }

  /** Rows that overlap go into one interval, since switches may have rolled up differently. */
  static List<Interval> of(List<Row> rows) {
    List<Interval> intervals = new ArrayList<>();
    for (Row row :
        rows.stream().sorted(Comparator.comparingLong(each -> each.counts().from())).toList()) {
      if (intervals.isEmpty() || intervals.getLast().to <= row.counts().from()) {
        intervals.add(new Interval(row.counts().from(), row.counts().to()));
      }
      intervals.getLast().add(row.device(), row.counts());
    }
    return intervals;
  }

  void add(String device, Counts.PairRow row) {
    to = Math.max(to, row.to());
    if (row.outcome() == null) {
      sent += row.packets();
    } else if (row.outcome() == Outcome.DELIVERED) {
      delivered += row.packets();
    } else {
      Drop drop = new Drop(device, row.outcome(), row.packets());
      byCounter = drops.isEmpty() ? new HashMap<>() : byCounter;
      byCounter.merge(drop.counter(), drop.packets(), Long::sum);
      drops.add(drop);
      dropped += drop.packets();
    }
  }

  long dropped(Counter counter) {
    return drops.isEmpty() ? 0 : byCounter.getOrDefault(counter, 0L);
  }

  /** The drops on the counters of these leaks, each counter once. */
  long droppedAt(Iterable<Leak> leaks) {
    long packets = 0;
    Set<Counter> seen = new HashSet<>();
    for (Leak leak : dropped == 0 ? List.<Leak>of() : leaks) {
      Counter counter = Counter.of(leak.site());
      packets += seen.add(counter) ? dropped(counter) : 0;
    }
    return packets;
  }

  /** Those of some intervals, which are in order, that overlap {@code [since, until)}. */
  static List<Interval> overlapping(List<Interval> all, long since, long until) {
    int first = Collections.binarySearch(Lists.transform(all, each -> each.to), since);
    int end = Collections.binarySearch(Lists.transform(all, each -> each.from), until);
    first = first >= 0 ? first + 1 : -first - 1;
    return all.subList(first, Math.max(first, end >= 0 ? end : -end - 1));
  }

  /** The packets that are not known to have been delivered or dropped. */
  long unaccounted() {
    return sent - delivered - dropped;
  }

  static long sent(List<Interval> intervals) {
    return intervals.stream().mapToLong(interval -> interval.sent).sum();
  }

  boolean within(long since, long end) {
    return since <= from && to <= end;
  }
}
