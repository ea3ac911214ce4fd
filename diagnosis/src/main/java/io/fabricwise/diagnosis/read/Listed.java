package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** A tuple that the inventory lists over {@code [from, to)}, with its last record in that time. */
record Listed(StateRecord record, long from, long to) {
  private static final Comparator<Listed> BY_END =
      Comparator.comparingLong(Listed::to).thenComparing(each -> each.record.id());

  Tuple tuple() {
    return record.tuple();
  }

  String device() {
    return tuple().text("device");
  }

  /** Each key's listings are in order. */
  static List<Listed> in(Result<StateRecord> found, long since, long until) {
    Coverage coverage = found.coverage();
    List<Listed> all = new ArrayList<>();
    Map<Tuple.Key, StateRecord> live = new LinkedHashMap<>();
    Map<Tuple.Key, Long> from = new HashMap<>();
    long restatedBy = restatedBy(coverage, since);
    for (StateRecord record : found.items()) {
      Tuple.Key key = record.tuple().key();
      StateRecord before = record.op().adds() ? live.put(key, record) : live.remove(key);
      if (before != null) {
        long to = Math.min(record.time(), lostAt(before, coverage, record.time() - 1));
        if (to == record.time() && record.op().adds() && before.tuple().equals(record.tuple())) {
          continue;
        }
        all.add(new Listed(before, requireNonNull(from.get(key)), to));
      }
      // What was restated by a restart that began before the span was listed for some unknown
      // time before that.
      boolean restated =
          (record.time() <= since || (before == null && record.time() <= restatedBy))
              && record.id().incarnation() != coverage.incarnationAt(coverage.began());
      from.put(key, restated ? 0 : record.time());
    }
    live.forEach(
        (key, last) ->
            all.add(
                new Listed(last, requireNonNull(from.get(key)), lostAt(last, coverage, until))));
    return all;
  }

  /**
   * Joins those of one thing that follow on each other. An inventory that is emptied and written
   * again takes a moment, which is no break.
   */
  static List<Listed> unbroken(List<Listed> listings, Function<Listed, Object> thing) {
    return joined(listings, thing, (before, next) -> next.from - Durations.PULL_BACK <= before.to);
  }

  /** Joins each to the one before it of the same thing, where it continues that. */
  static List<Listed> joined(
      List<Listed> listings,
      Function<Listed, Object> thing,
      BiPredicate<Listed, Listed> continues) {
    List<Listed> all = new ArrayList<>();
    Map<Object, Listed> last = new LinkedHashMap<>();
    for (Listed next : listings.stream().sorted(Comparator.comparingLong(Listed::from)).toList()) {
      Listed before = last.put(thing.apply(next), next);
      if (before != null && continues.test(before, next)) {
        Listed later = Collections.max(List.of(before, next), BY_END);
        last.put(thing.apply(next), new Listed(later.record, before.from, later.to));
      } else if (before != null) {
        all.add(before);
      }
    }
    all.addAll(last.values());
    return all;
  }

  Range<Long> span() {
    return Range.closedOpen(Math.min(from, to), to);
  }

  /** Whether it is listed at some moment of {@code [since, until]}. */
  boolean overlaps(long since, long until) {
    return from <= until && since < to;
  }

  /** When the incarnation of a moment had restated its tuples; 0 if it is the first. */
  private static long restatedBy(Coverage coverage, long time) {
    return coverage.lives().stream()
        .skip(1)
        .filter(life -> life.incarnation() == coverage.incarnationAt(time))
        .mapToLong(life -> TableTimeline.knownFrom(coverage, life.began()))
        .findFirst()
        .orElse(0);
  }

  /** When a restart left the record out, if one did. */
  private static long lostAt(StateRecord record, Coverage coverage, long until) {
    return coverage.lives().stream()
        .filter(life -> life.incarnation() > record.id().incarnation() && life.began() <= until)
        .filter(life -> TableTimeline.knownFrom(coverage, life.began()) <= until)
        .mapToLong(Coverage.Life::began)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }
}
