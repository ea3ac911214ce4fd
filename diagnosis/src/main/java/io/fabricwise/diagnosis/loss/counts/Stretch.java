package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Consecutive intervals in which the same headers could feed a counter, at the same sites. */
final class Stretch {
  final Counter counter;
  final Map<Site, HeaderSet> feeders;
  final HeaderSet headers;
  final List<Interval> intervals;
  final long drops;

  Stretch(Counter counter, Map<Site, HeaderSet> feeders, List<Interval> intervals) {
    this.counter = counter;
    this.feeders = feeders;
    this.intervals = intervals;
    headers = headersAt(_ -> true);
    long sum = 0;
    for (Interval interval : intervals) {
      sum += counter.in(interval);
    }
    drops = sum;
  }

  long from() {
    return intervals.getFirst().from;
  }

  long to() {
    return intervals.getLast().to;
  }

  HeaderSet headersAt(Predicate<Site> at) {
    List<HeaderSpace> parts = new ArrayList<>(feeders.size());
    for (Map.Entry<Site, HeaderSet> feeder : feeders.entrySet()) {
      if (at.test(feeder.getKey())) {
        parts.addAll(feeder.getValue().parts());
      }
    }
    return HeaderSet.of(parts);
  }

  /** Those that overlap {@code [from, to)} and in which the counter rose. */
  List<Interval> dropping(long from, long to) {
    return intervals.stream()
        .filter(each -> from < each.to && each.from < to && counter.in(each) > 0)
        .toList();
  }
}
