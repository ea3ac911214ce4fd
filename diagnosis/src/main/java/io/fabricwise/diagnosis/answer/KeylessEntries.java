package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.rules.forwarding.Search;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Entries that no look finds, since they lack the field that it goes by, or have it unreadable.
 * Only a whole table shows them, so it is read unless the index knows that it has none.
 *
 * <p>One more member changes where packets go on any switch. One more link or attachment matters
 * only where packets are lost for want of one.
 */
final class KeylessEntries {
  private static final Map<String, String> LOOKED_UP_BY =
      Map.of(Relations.MEMBER, "group", Relations.LINK, "peer", Relations.ATTACHED, "prefix");

  private KeylessEntries() {}

  /**
   * Those on the packets' way during a span.
   *
   * @param failing the packets that are lost as it begins
   */
  static List<PathHistory.Unmodelled> during(Scope scope, Scope.Span span, List<Branch> failing) {
    Set<Read.Select> wanted = new LinkedHashSet<>();
    for (Branch branch : failing) {
      for (Search look : branch.last().searches()) {
        if (!look.found() && LOOKED_UP_BY.containsKey(look.relation())) {
          wanted.add(whole(branch.last().device(), look.relation(), span));
        }
      }
    }
    Marks history = scope.history();
    Set<Read.Select> tables = new LinkedHashSet<>(wanted);
    tables.removeIf(history::hasOnlyKeyed);
    for (PathHistory path : scope.paths().paths()) {
      for (String device : path.switches(span.since(), span.until())) {
        Read.Select members = whole(device, Relations.MEMBER, span);
        if (!history.hasOnlyKeyed(members)) {
          tables.add(members);
        }
      }
    }
    List<Read.Select> reads = List.copyOf(tables);
    List<Result<StateRecord>> found = reads.isEmpty() ? List.of() : history.read(reads);
    return found.stream()
        .flatMap(table -> table.items().stream())
        .filter(entry -> entry.op().adds())
        // With no next hop either, it may well be of another relation with the same name.
        .filter(
            entry ->
                entry.tuple().find("next") != null
                    || wanted.contains(whole(entry.device(), entry.tuple().relation(), span)))
        .flatMap(KeylessEntries::ifKeyless)
        .toList();
  }

  private static Read.Select whole(String device, String relation, Scope.Span span) {
    return new Read.Select(device, relation, KeyFilter.ALL, span.since(), span.until());
  }

  private static Stream<PathHistory.Unmodelled> ifKeyless(StateRecord entry) {
    return Stream.ofNullable(LOOKED_UP_BY.get(entry.tuple().relation()))
        .filter(field -> !isReadable(entry.tuple(), field))
        .map(field -> "its key has no readable field '" + field + "'")
        .map(why -> new PathHistory.Unmodelled(entry.device(), false, entry.id(), why));
  }

  private static boolean isReadable(Tuple entry, String field) {
    return entry.shape().keyNames().contains(field)
        && (!entry.relation().equals(Relations.ATTACHED)
            || KeyFilter.prefixOf(entry.get(field)) != null);
  }
}
