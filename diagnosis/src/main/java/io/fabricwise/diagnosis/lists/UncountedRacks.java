package io.fabricwise.diagnosis.lists;

import com.google.common.collect.Iterables;
import io.fabricwise.diagnosis.loss.counts.PairCounts;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.RackPair;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds the switches whose racks' losses no counts can show, so that only a trace can. */
final class UncountedRacks {
  private static final int SWITCHES_AT_ONCE = 16;

  private UncountedRacks() {}

  /** Those that keep no counts; or all, if none counted a packet, as under an adapter. */
  static Set<String> among(History history, Collection<String> switches, long from, long to) {
    if (countedNothing(history, switches, from, to)) {
      return new TreeSet<>(switches);
    }
    Iterator<Result<Counts.PairRow>> results =
        history
            .<Counts.PairRow>read(
                switches.stream()
                    .map(name -> new Read.Traffic(name, new RackPair(0, 0), to, to))
                    .toList())
            .iterator();
    Set<String> uncounted = new TreeSet<>();
    for (String name : switches) {
      var coverage = results.next().coverage();
      if (coverage.reachable() && coverage.lives().isEmpty()) {
        uncounted.add(name);
      }
    }
    return uncounted;
  }

  /** Counts that have not arrived do not show that. */
  private static boolean countedNothing(
      History history, Collection<String> switches, long from, long to) {
    boolean anyKnown = false;
    for (List<String> batch : Iterables.partition(switches, SWITCHES_AT_ONCE)) {
      List<Result<Counts.PairRow>> results =
          history.read(
              batch.stream().map(name -> new Read.Traffic(name, RackPair.ANY, from, to)).toList());
      if (results.stream().anyMatch(result -> !result.items().isEmpty())) {
        return false;
      }
      anyKnown |=
          results.stream()
              .anyMatch(result -> PairCounts.closedBy(result.coverage().completeThrough()) > from);
    }
    return anyKnown;
  }
}
