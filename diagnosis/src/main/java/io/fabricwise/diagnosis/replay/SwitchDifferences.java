package io.fabricwise.diagnosis.replay;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.SwitchRelations;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.rules.forwarding.Entry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the rules have made of the switches' tables in one world. They make the same at any moment
 * that has the same inputs, but for remarks. Safe to share.
 */
public final class SwitchDifferences {
  static final SwitchDifferences NONE = new SwitchDifferences(Map.of(), ImmutableSetMultimap.of());

  /**
   * @param recorded the entries that it lies over. An empty one ends when a late write arrives.
   */
  private record Difference(SortedMap<DeviceKey, Optional<Fact>> keys, List<Entry> recorded) {}

  private final Map<Query, Difference> byLook;

  /** By relation, the looks under which no switch differs. */
  final ImmutableSetMultimap<String, KeyFilter> unaffected;

  private SwitchDifferences(
      Map<Query, Difference> byLook, ImmutableSetMultimap<String, KeyFilter> unaffected) {
    this.unaffected = unaffected;
    this.byLook = byLook;
  }

  static SwitchDifferences among(
      Map<Query, SortedMap<DeviceKey, Optional<Fact>>> deltas,
      SetMultimap<String, KeyFilter> unaffected,
      TableSource tables) {
    ImmutableMap.Builder<Query, Difference> byLook = ImmutableMap.builder();
    deltas.forEach(
        (look, keys) -> {
          if (look.device() != null && SwitchRelations.isWritten(look.relation())) {
            List<Entry> recorded = recorded(look, tables);
            if (recorded != null) {
              byLook.put(look, new Difference(keys, recorded));
            }
          }
        });
    return new SwitchDifferences(byLook.buildOrThrow(), ImmutableSetMultimap.copyOf(unaffected));
  }

  private static @Nullable List<Entry> recorded(Query look, TableSource tables) {
    String device = requireNonNull(look.device());
    List<Entry> entries = tables.atHand(new Probe(device, look.relation(), look.filter()));
    return entries == null ? null : entries.stream().map(Entry::withoutId).toList();
  }

  /** Null if the rules have to be run, as where the switch now holds something else. */
  @Nullable SortedMap<DeviceKey, Optional<Fact>> under(Query look, TableSource tables) {
    Difference known = byLook.isEmpty() ? null : byLook.get(look);
    return known != null && known.recorded().equals(recorded(look, tables)) ? known.keys() : null;
  }

  public int size() {
    return byLook.size();
  }
}
