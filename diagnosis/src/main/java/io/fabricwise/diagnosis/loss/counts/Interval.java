package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** One pair's counts over {@code [from, to)}, summed over the switches that were asked. */
final class Interval {
  /** Packets that a switch reported dropping, and how. */
  record Drop(String device, Outcome outcome, long packets) {
    boolean isAt(Site site) {
      return site.outcome() == outcome && (outcome == Outcome.LOOP || site.device().equals(device));
    }
  }

  final long from;
  long to;
  long sent;
  long delivered;
  final List<Drop> drops = new ArrayList<>();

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
      drops.add(new Drop(device, row.outcome(), row.packets()));
    }
  }

  long dropped(Predicate<Drop> which) {
    return drops.stream().filter(which).mapToLong(Drop::packets).sum();
  }

  /** The packets that are not known to have been delivered or dropped. */
  long unaccounted() {
    return sent - delivered - dropped(_ -> true);
  }

  static long sent(List<Interval> intervals) {
    return intervals.stream().mapToLong(interval -> interval.sent).sum();
  }

  boolean within(long since, long end) {
    return since <= from && to <= end;
  }
}
