package io.fabricwise.diagnosis.replay;

import io.fabricwise.model.Value;
import io.fabricwise.rules.plan.Aggregates;
import io.fabricwise.rules.plan.Rows;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A tuple that rules derive from some state.
 *
 * @param witnesses one firing, or one for each value that an aggregate counts or collects
 */
public record Derivation(Fact fact, DeclaredRule rule, List<Join.Firing> witnesses) {
  /** What the rules derive under a query, as the engine would: one tuple for each key. */
  public static SortedMap<Place, Derivation> all(
      Reads reads,
      Collection<DeclaredRule> rules,
      Query query,
      State state,
      Join.Observer observer) {
    SortedMap<Place, Derivation> derived = new TreeMap<>();
    Map<Place, Value[]> rows = new HashMap<>();
    reads.<DeclaredRule>each(
        rules,
        rule -> {
          Join join = Join.of(reads, rule, query);
          List<Join.Firing> firings = join == null ? List.of() : join.firings(state, observer);
          if (firings.isEmpty()) {
            return;
          }
          for (Aggregates.Derived<Join.Firing> each :
              Aggregates.fold(
                  rule.compiled().rule(),
                  firings,
                  firing -> firing.row().toArray(Value[]::new),
                  (_, _) -> 0)) {
            Fact fact = Join.fact(rule.head(), each.row());
            Value[] rival = rows.get(fact.place());
            if (rival == null || Rows.ORDER.compare(each.row(), rival) < 0) {
              rows.put(fact.place(), each.row());
              derived.put(fact.place(), new Derivation(fact, rule, each.witnesses()));
            }
          }
        });
    return derived;
  }

  /** What the rules derive for one key, if anything. */
  public static @Nullable Derivation at(
      Reads reads, Collection<DeclaredRule> rules, Place place, State state) {
    return all(reads, rules, place.query(), state, Join.Observer.NONE).get(place);
  }

  /** Whether a recorded tuple says what the rules do. It may carry fields that they do not know. */
  public static boolean agrees(@Nullable Derivation derived, @Nullable Fact recorded) {
    return (derived == null || recorded == null)
        ? (derived == null && recorded == null)
        : derived.differences(recorded).isEmpty();
  }

  /** The value fields in which a recorded tuple of the same key says otherwise. */
  public Set<String> differences(Fact recorded) {
    Set<String> names = new TreeSet<>();
    fact.tuple()
        .valueFields()
        .forEach(
            (name, value) -> {
              if (!value.equals(recorded.tuple().find(name))) {
                names.add(name);
              }
            });
    return names;
  }
}
