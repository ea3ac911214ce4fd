package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Derivation;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Join;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.Rulebook;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A switch whose records are behind seems to keep its old tables while its neighbours move on. The
 * two together can lose packets that the real tables deliver, and no change is to blame for that.
 */
final class StaleTables {
  private final ControlHistory past;
  private final Incident incident;
  private final Trials trials;
  private final SortedMap<DeviceKey, Optional<Fact>> due = new TreeMap<>();

  StaleTables(ControlHistory past, Incident incident, Trials trials) {
    this.past = past;
    this.incident = incident;
    this.trials = trials;
  }

  /**
   * The switches whose records end before the loss began, if no packets are lost once they hold
   * what the rules give them. Otherwise none.
   */
  List<Missing> thatAloneLose() {
    Long began = incident.began();
    if (began == null) {
      return List.of();
    }
    List<Missing> behind =
        past
            .reads()
            .complete(() -> past.state().unknown(incident.trace().switches(), past.time()))
            .stream()
            .filter(each -> each.reason() == Reason.LAGGING)
            .filter(each -> !incident.excusedAsDown().test(each.device()))
            .filter(each -> past.state().completeThrough(each.device()) < began)
            .toList();
    if (behind.isEmpty()) {
      return behind;
    }
    List<String> devices = behind.stream().map(Missing::device).toList();
    Set<Probe> updated = new HashSet<>();
    // A new entry leads to further looks, as a route does to its group.
    for (Trial trial = trials.root(); !trial.delivered(); trial = caughtUp()) {
      int known = due.size();
      past.reads()
          .<Probe>completeEach(
              Trial.probes(trial.hops()).stream()
                  .filter(probe -> devices.contains(probe.device()) && updated.add(probe))
                  .toList(),
              probe -> update(Query.of(probe)));
      if (due.size() == known) {
        return List.of();
      }
    }
    return behind;
  }

  private void update(Query entries) {
    Map<DeviceKey, Derivation> derived =
        Derivation.all(
            past.reads(),
            Rulebook.inForce(past.rulebook().deriving(entries.relation())),
            entries,
            past.state(),
            Join.Observer.NONE);
    Set<DeviceKey> asDue = new HashSet<>();
    for (StateRecord held : past.state().versions(entries, past.time(), false)) {
      DeviceKey place = DeviceKey.of(held);
      if (Derivation.agrees(derived.get(place), Fact.of(held))) {
        asDue.add(place);
      } else if (isDeclared(held)) {
        due.put(place, Optional.empty());
      }
    }
    derived.forEach(
        (place, derivation) -> {
          if (!asDue.contains(place)) {
            due.put(place, Optional.of(derivation.fact()));
          }
        });
  }

  private boolean isDeclared(StateRecord entry) {
    return past.rulebook().deriving(entry.tuple().relation()).stream()
        .anyMatch(rule -> rule.equals(past.rulebook().ruleOf(entry)));
  }

  private Trial caughtUp() {
    String relation = due.firstKey().key().relation();
    Counterfactual world =
        trials.holding(
            new TreeMap<>(due), past.rulebook().deriving(relation).getFirst(), trials.root());
    return new Trial(List.of(), world, trials.trace(world));
  }
}
