package io.fabricwise.diagnosis.control;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Picks out those of a replay's lookups that may have a version after some time. Most are one
 * lookup made for each switch on the way, and one read without the switch's name serves all those.
 */
public final class ChangedInputs {
  /** So few are read one by one, since a wider read may bring rows for every switch there is. */
  private static final int FEW_SWITCHES = 8;

  private final RecordedState state;
  private final Set<String> switches;

  /**
   * @param switches those that the replay has reached
   */
  public ChangedInputs(RecordedState state, Set<String> switches) {
    this.state = state;
    this.switches = switches;
  }

  /** Acts on every lookup that has a later version, and may on others. */
  public void each(Collection<Query> lookups, long since, Consumer<Query> action) {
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
            alike -> state.reads().each(changed(alike.getKey(), alike.getValue(), since), action));
  }

  private List<Query> changed(Query wider, List<Query> lookups, long since) {
    if (lookups.size() <= FEW_SWITCHES) {
      return lookups;
    }
    List<StateRecord> later = new ArrayList<>(state.versions(wider, since, false));
    later.removeIf(version -> version.time() <= since);
    return later.isEmpty()
        ? List.of()
        : lookups.stream()
            .filter(it -> later.stream().anyMatch(one -> it.matches(one.device(), one.tuple())))
            .toList();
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
