package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fabricwise.model.Prefix;
import io.fabricwise.rules.forwarding.AddressSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Some addresses of a rack's prefix that no rack with a longer one has over {@code [from, to)}. */
record AddressTenure(AddressSet addresses, long from, long to) {
  /**
   * The addresses that none of the inner racks ever has come first, and last as long as the
   * listing. So racks that come and go do not cut an outage of the rest.
   *
   * @param writtenBy the inner racks that were listed by then are as old as this one
   */
  static List<AddressTenure> of(Listed rack, List<Listed> inner, long writtenBy) {
    NavigableMap<Prefix, RangeSet<Long>> taken = new TreeMap<>();
    for (Listed each : inner) {
      taken
          .computeIfAbsent(each.tuple().prefix("prefix"), _ -> TreeRangeSet.create())
          .add(Range.closedOpen(each.from() <= writtenBy ? 0 : each.from(), each.to()));
    }
    taken.put(rack.tuple().prefix("prefix"), TreeRangeSet.create());
    List<AddressTenure> all = new ArrayList<>();
    Deque<Prefix> holders = new ArrayDeque<>();
    for (Prefix prefix : taken.keySet()) {
      holders.removeIf(wider -> !wider.contains(prefix));
      holders.push(prefix);
      RangeSet<Long> free = TreeRangeSet.create(List.of(Range.closedOpen(rack.from(), rack.to())));
      holders.forEach(each -> free.removeAll(requireNonNull(taken.get(each))));
      for (Range<Long> span : free.asRanges()) {
        AddressSet.of(prefix)
            .without(
                taken.tailMap(prefix, false).keySet().stream().takeWhile(prefix::contains).toList())
            .map(own -> new AddressTenure(own, span.lowerEndpoint(), span.upperEndpoint()))
            .ifPresent(all::add);
      }
    }
    return all;
  }
}
