package io.fabricwise.diagnosis.control;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a replay's inputs have done since some time. Most of its lookups are one that it made
 * for each switch on the way, and one read without the switch's name serves all those.
 */
public final class ChangedInputs {
  /** So few are read one by one, since a wider read may bring rows for every switch there is. */
  private static final int FEW_SWITCHES = 32;

  private final RecordedState state;
  private final Set<String> switches;

  /** The lookups that add a switch's name, in this field, to a wider one. */
  private record Alike(Query wider, String field) {}

  /**
   * @param switches those that the replay has reached
   */
  public ChangedInputs(RecordedState state, Set<String> switches) {
    this.state = state;
    this.switches = switches;
  }

  /**
   * Acts on the versions of every key under the lookups that has one after a time. Each list has
   * some keys' versions as {@link RecordedState#versions} gives them.
   */
  public void each(Collection<Query> lookups, long since, Consumer<List<StateRecord>> action) {
    Map<Alike, List<Query>> groups = new LinkedHashMap<>();
    for (Query lookup : lookups) {
      if (lookup.device() != null && !state.isUnchangedSince(lookup, since)) {
        groups.computeIfAbsent(alike(lookup), _ -> new ArrayList<>(1)).add(lookup);
      }
    }
    BatchedReads reads = state.reads();
    reads.<Map.Entry<Alike, List<Query>>>each(
        groups.entrySet(),
        group -> {
          if (group.getValue().size() <= FEW_SWITCHES) {
            reads.<Query>each(group.getValue(), one -> act(one, _ -> true, since, action));
            return;
          }
          String field = group.getKey().field();
          Set<@Nullable Value> names = new HashSet<>();
          group.getValue().forEach(one -> names.add(one.filter().equal(field)));
          act(group.getKey().wider(), key -> names.contains(key.find(field)), since, action);
        });
  }

  private void act(
      Query read, Predicate<Tuple.Key> wanted, long since, Consumer<List<StateRecord>> action) {
    List<StateRecord> versions = state.versions(read, since, false);
    Set<Tuple.Key> changed = new HashSet<>();
    for (StateRecord version : versions) {
      if (version.time() > since && wanted.test(version.tuple().key())) {
        changed.add(version.tuple().key());
      }
    }
    if (!changed.isEmpty()) {
      action.accept(versions.stream().filter(it -> changed.contains(it.tuple().key())).toList());
    }
  }

  /** A lookup is alone if it names no switch, or nothing else. */
  private Alike alike(Query lookup) {
    KeyFilter filter = lookup.filter();
    for (int i = 0; i < filter.equalities() && !lookup.whole(); i++) {
      if (filter.equalValue(i) instanceof Value.Text(String name) && switches.contains(name)) {
        KeyFilter wider = filter.withoutEquality(i);
        if (!wider.equals(KeyFilter.ALL)) {
          return new Alike(
              new Query(lookup.device(), lookup.relation(), wider), filter.equalField(i));
        }
      }
    }
    return new Alike(lookup, "");
  }
}
