package io.fabricwise.diagnosis.loss.counts;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The headers of the packets behind a counter, where its switch recorded them. */
final class RecordedDrops {
  /** The most packets that are read in one go, and of one interval. */
  static final int AT_ONCE = 200_000;

  /** After this many, only the first, the last and the worst of any intervals are read. */
  private static final int IN_ALL = 5 * AT_ONCE;

  /** A read opens blocks of all pairs' packets, however few are this pair's. */
  private static final int LEAST_COST = 200;

  /**
   * The dropped packets of one interval.
   *
   * @param whole whether there were none with any other header
   */
  record Seen(Multiset<HeaderSpace> headers, boolean whole) {}

  private record Key(Counter counter, long from) {}

  private final History history;
  private final RackPair pair;
  private final Map<Key, Seen> read = new HashMap<>();
  private long spent;

  RecordedDrops(History history, RackPair pair) {
    this.history = history;
    this.pair = pair;
  }

  /** Those of some intervals with drops, as far as the limits allow: the latest come first. */
  Map<Interval, Seen> in(Counter counter, List<Interval> dropping) {
    Map<Interval, Seen> found = new LinkedHashMap<>();
    if (counter.device().isEmpty()) {
      return found;
    }
    List<Interval> chosen = choose(counter, dropping);
    List<Interval> unread =
        chosen.stream().filter(each -> !read.containsKey(new Key(counter, each.from))).toList();
    List<Read.Packets> reads =
        unread.stream()
            .map(each -> new Read.Packets(counter.device(), pair, each.from, each.to - 1, AT_ONCE))
            .toList();
    List<Result<Packet>> results = reads.isEmpty() ? List.of() : history.read(reads);
    for (int i = 0; i < unread.size(); i++) {
      read.put(new Key(counter, unread.get(i).from), seen(counter, reads.get(i), results.get(i)));
      spent += cost(unread.get(i));
    }
    chosen.forEach(each -> found.put(each, read.get(new Key(counter, each.from))));
    return found;
  }

  private List<Interval> choose(Counter counter, List<Interval> dropping) {
    Set<Interval> chosen = new LinkedHashSet<>();
    chosen.add(dropping.getFirst());
    chosen.add(Collections.max(dropping, Comparator.comparingLong(counter::in)));
    chosen.add(dropping.getLast());
    long left = spent < IN_ALL ? AT_ONCE : 0;
    for (Interval interval : dropping.reversed()) {
      left -= cost(interval);
      if (left >= 0 || read.containsKey(new Key(counter, interval.from))) {
        chosen.add(interval);
      }
    }
    return new ArrayList<>(chosen);
  }

  static long cost(Interval interval) {
    return Math.max(LEAST_COST, interval.sent);
  }

  private static Seen seen(Counter counter, Read.Packets read, Result<Packet> result) {
    Multiset<HeaderSpace> headers = LinkedHashMultiset.create();
    result.items().stream()
        .map(Packet::flow)
        .filter(flow -> flow.outcome() == counter.outcome())
        .forEach(flow -> headers.add(HeaderSpace.of(flow.header())));
    // A writer may record counts alone, and then no packet is no news.
    return new Seen(
        headers,
        !headers.isEmpty()
            && result.items().size() < read.limit()
            && result.coverage().unknownDuring(read.since(), read.until()).isEmpty());
  }
}
