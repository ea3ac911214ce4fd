package io.fabricwise.diagnosis.control;

import com.google.common.collect.Iterables;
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

/**
 * Reads what a replay's inputs have done since some time. Most of its lookups are one that it made
 * for each switch on the way, and one read without the switch's name serves all those.
 */
public final class ChangedInputs {
  /** So few are read one by one, since a wider read may bring rows for every switch there is. */
  private static final int FEW_SWITCHES = 32;

  private final RecordedState state;
  private final Set<String> switches;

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
    Map<Query, List<Query>> byWider = new LinkedHashMap<>();
    for (Query lookup : lookups) {
      if (lookup.device() != null && !state.isUnchangedSince(lookup, since)) {
        byWider.computeIfAbsent(forAnySwitch(lookup), _ -> new ArrayList<>(1)).add(lookup);
      }
    }
    state
        .reads()
        .<Map.Entry<Query, List<Query>>>each(
            byWider.entrySet(),
            alike -> {
              if (alike.getValue().size() > FEW_SWITCHES) {
                act(alike.getKey(), alike.getValue(), since, action);
              } else {
                state
                    .reads()
                    .<Query>each(alike.getValue(), one -> act(one, List.of(one), since, action));
              }
            });
  }

  private void act(
      Query read, List<Query> lookups, long since, Consumer<List<StateRecord>> action) {
    List<StateRecord> versions = state.versions(read, since, false);
    Set<Tuple.Key> changed = new HashSet<>();
    for (StateRecord version : versions) {
      if (version.time() > since
          && Iterables.any(lookups, it -> it.matches(version.device(), version.tuple()))) {
        changed.add(version.tuple().key());
      }
    }
    if (!changed.isEmpty()) {
      action.accept(versions.stream().filter(it -> changed.contains(it.tuple().key())).toList());
    }
  }

  /** The lookup itself if it names no switch, or nothing else. */
  private Query forAnySwitch(Query lookup) {
    KeyFilter filter = lookup.filter();
    for (int i = 0; i < filter.equalities(); i++) {
      if (filter.equalValue(i) instanceof Value.Text(String name) && switches.contains(name)) {
        KeyFilter wider = filter.withoutEquality(i);
        return wider.equals(KeyFilter.ALL)
            ? lookup
            : new Query(lookup.device(), lookup.relation(), wider);
      }
    }
    return lookup;
  }
}
