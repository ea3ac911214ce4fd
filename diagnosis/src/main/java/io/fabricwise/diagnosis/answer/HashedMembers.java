package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.rules.forwarding.Decision;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The {@code hashed} records, over a span, of the groups that its traces have met. */
final class HashedMembers {
  private final Scope scope;
  private final Scope.Span span;
  private final Map<Read.Select, List<StateRecord>> read = new LinkedHashMap<>();

  HashedMembers(Scope scope, Scope.Span span) {
    this.scope = scope;
    this.span = span;
  }

  /** Those that hold at the time of a trace. */
  Collection<StateRecord> at(long time, Trace trace) {
    List<Read.Select> unread =
        trace.ways().values().stream()
            .flatMap(List::stream)
            .flatMap(this::groupOf)
            .distinct()
            .filter(select -> !read.containsKey(select) && !scope.history().findsNothing(select))
            .toList();
    var results = scope.history().<StateRecord>read(unread).iterator();
    unread.forEach(select -> read.put(select, results.next().items()));
    Map<List<Object>, StateRecord> held = new LinkedHashMap<>();
    records()
        .filter(record -> record.time() <= time)
        .forEach(
            record ->
                held.compute(
                    List.of(record.device(), record.tuple().key()),
                    (_, _) -> record.op().adds() ? record : null));
    return held.values();
  }

  long nextChange(long after) {
    return records()
        .mapToLong(StateRecord::time)
        .filter(time -> time > after)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private Stream<StateRecord> records() {
    return read.values().stream().flatMap(List::stream);
  }

  private Stream<Read.Select> groupOf(Decision way) {
    return way.choices().stream()
        .filter(entry -> entry.tuple().relation().equals(Relations.MEMBER))
        .map(member -> KeyFilter.ALL.where("group", member.tuple().get("group")))
        .map(
            group ->
                new Read.Select(way.device(), Relations.HASHED, group, span.since(), span.until()));
  }
}
