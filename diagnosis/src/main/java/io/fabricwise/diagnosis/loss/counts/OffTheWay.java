package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the switches that dropped a pair's packets although the tables send none there, as a stale
 * forwarding cache makes them. It follows the cables outward, until most of the loss is found.
 */
final class OffTheWay {
  private OffTheWay() {}

  /** For {@code lost} packets of {@code [from, end)}. */
  static Set<String> droppers(History history, PairCounts counts, long from, long end, long lost) {
    Set<String> asked = new HashSet<>(counts.switches(from, end));
    Set<String> droppers = new TreeSet<>();
    long found = 0;
    for (List<String> ring = List.copyOf(counts.switches(from, end)); 2 * found <= lost; ) {
      ring = neighbours(history, ring, from, end).stream().filter(asked::add).toList();
      if (ring.isEmpty()) {
        break;
      }
      Iterator<Result<Counts.PairRow>> results =
          history
              .<Counts.PairRow>read(
                  ring.stream()
                      .map(device -> new Read.Traffic(device, counts.pair(), from, end - 1))
                      .toList())
              .iterator();
      for (String device : ring) {
        for (Counts.PairRow row : results.next().items()) {
          if (row.outcome() != null && row.outcome() != Outcome.DELIVERED) {
            droppers.add(device);
            found += row.packets();
          }
        }
      }
    }
    return droppers;
  }

  private static List<String> neighbours(History history, List<String> ring, long from, long end) {
    return history
        .<StateRecord>read(
            ring.stream()
                .map(device -> new Read.Select(device, Relations.LINK, KeyFilter.ALL, from, end))
                .toList())
        .stream()
        .flatMap(links -> links.items().stream())
        .map(link -> link.tuple().find("peer"))
        .filter(Objects::nonNull)
        .map(Object::toString)
        .toList();
  }
}
