package io.fabricwise.diagnosis.replay;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeclaredRule;
import io.fabricwise.diagnosis.control.Derivation;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Join;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.State;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Evaluates recursive relations under a query, keeping a table for each query that comes up. */
final class Fixpoint {
  private Fixpoint() {}

  /**
   * @param rules gives the rules for a relation
   * @param below supplies the relations outside the recursion
   */
  static Set<Fact> of(
      ControlHistory past, Query query, Function<String, List<DeclaredRule>> rules, State below) {
    Set<String> above = past.rulebook().downstream(query.relation());
    Map<Query, Set<Fact>> tables = new LinkedHashMap<>();
    tables.put(query, new LinkedHashSet<>());
    State state =
        lookup ->
            above.contains(lookup.relation())
                ? List.copyOf(tables.computeIfAbsent(lookup, _ -> new LinkedHashSet<>()))
                : below.select(lookup);
    long[] held = {0};
    for (int size = 0; size != size(tables); ) {
      size = size(tables);
      past.reads()
          .<Query>each(
              List.copyOf(tables.keySet()),
              each ->
                  Derivation.all(
                          past.reads(),
                          rules.apply(each.relation()),
                          each,
                          state,
                          Join.Observer.NONE)
                      .values()
                      .forEach(
                          derived -> {
                            if (requireNonNull(tables.get(each)).add(derived.fact())) {
                              BatchedReads.hold(
                                  held[0] +=
                                      BatchedReads.size(derived.witnesses().getFirst().row()));
                            }
                          }));
    }
    return requireNonNull(tables.get(query));
  }

  private static int size(Map<Query, Set<Fact>> tables) {
    return tables.values().stream().mapToInt(table -> 1 + table.size()).sum();
  }
}
