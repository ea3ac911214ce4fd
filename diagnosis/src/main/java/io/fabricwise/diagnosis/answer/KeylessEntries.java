package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.rules.forwarding.Search;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Entries that no look finds, since they lack the field that it goes by, or have it unreadable.
 * Only a whole table shows them, so it is read only where packets are lost for want of an entry of
 * which the switch has no record at all.
 */
final class KeylessEntries {
  private static final Set<String> NEEDED =
      Set.of(Relations.MEMBER, Relations.LINK, Relations.ATTACHED);

  private KeylessEntries() {}

  static List<PathHistory.Unmodelled> behind(History history, List<Branch> failing, long moment) {
    // A loss may be on every spine, and one program writes them all: one switch stands for the
    // rest.
    Map<String, Read.Select> wanted = new TreeMap<>();
    for (Branch branch : failing) {
      for (Search look : branch.last().searches()) {
        if (!look.found() && NEEDED.contains(look.relation())) {
          wanted.putIfAbsent(
              look.relation(),
              new Read.Select(
                  branch.last().device(), look.relation(), look.filter(), moment, moment, true));
        }
      }
    }
    return wanted.values().stream()
        .filter(look -> history.read(look).items().isEmpty())
        .flatMap(look -> missedBy(history, look))
        .toList();
  }

  private static Stream<PathHistory.Unmodelled> missedBy(History history, Read.Select look) {
    return history
        .read(Read.Select.at(look.device(), look.relation(), KeyFilter.ALL, look.until()))
        .items()
        .stream()
        .filter(entry -> entry.op().adds())
        .flatMap(
            entry ->
                unreadableFields(entry.tuple(), look.filter())
                    .map(field -> "its key has no readable field '" + field + "'")
                    .map(why -> new PathHistory.Unmodelled(look.device(), false, entry.id(), why)));
  }

  private static Stream<String> unreadableFields(Tuple entry, KeyFilter filter) {
    Map<String, Value> key = entry.keyFields();
    return Stream.concat(
        filter.equal().keySet().stream().filter(field -> !key.containsKey(field)),
        filter.overlapping().keySet().stream()
            .filter(
                field -> !key.containsKey(field) || KeyFilter.prefixOf(entry.get(field)) == null));
  }
}
