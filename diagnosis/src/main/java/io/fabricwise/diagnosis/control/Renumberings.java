package io.fabricwise.diagnosis.control;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An entry's name and priority are in its key, so a deploy that changes them breaks its history.
 */
final class Renumberings {
  static final Set<String> LABELS = Set.of("name", "priority");

  private Renumberings() {}

  /** The keys for the same packets on the same switch, under any name and priority. */
  static Query of(DeviceKey place) {
    Map<String, Value> match = new HashMap<>(place.key().fields());
    String relation = place.key().relation();
    return SwitchRelations.isWritten(relation) && match.keySet().removeAll(LABELS)
        ? new Query(place.device(), relation, new KeyFilter(match, Map.of()))
        : place.query();
  }

  /** The entry that a deploy took away, to issue this one in its place from the same inputs. */
  static @Nullable StateRecord replacedBy(
      ControlHistory past, StateRecord entry, Change.Deploy deploy) {
    DeviceKey place = DeviceKey.of(entry);
    if (entry.op().removes() || of(place).equals(place.query())) {
      return null;
    }
    for (StateRecord old : past.state().versions(of(place), deploy.time() - 1, false)) {
      if (old.time() < deploy.time()
          && !DeviceKey.of(old).equals(place)
          && SwitchRelations.alike(Fact.heldAfter(old), entry.tuple())
          && past.state().at(DeviceKey.of(old)) == null
          && past.haveSameInputs(old, entry)) {
        return old;
      }
    }
    return null;
  }
}
