package io.fabricwise.example;

import io.fabricwise.agent.Agent;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The controller's state, with the id of each tuple's record. The controller recomputes all that it
 * wants; this records only what differs, and works out each difference's trigger.
 */
final class Ledger {
  /** A tuple that holds. A base tuple has no rule and no inputs. */
  record Fact(Tuple tuple, RecordId id, String rule, List<RecordId> inputs) {}

  private record Place(String device, Tuple.Key key) {}

  /** One recomputation. */
  private record Pass(RecordId trigger, Map<Place, Fact> wanted) {}

  /** Where a recomputation says what it wants. */
  interface Plan {
    Fact want(String device, Tuple tuple, String rule, Fact... inputs);
  }

  private final Agent agent;
  private final Map<Place, Fact> base = new LinkedHashMap<>();
  private final Map<Place, Source> sources = new HashMap<>();
  private Map<Place, Fact> derived = new LinkedHashMap<>();

  /** Since the last recomputation: the records made, and the one that ended each older record. */
  private final Set<RecordId> fresh = new HashSet<>();

  private final Map<RecordId, RecordId> endedBy = new HashMap<>();

  Ledger(Agent agent) {
    this.agent = agent;
  }

  RecordId insert(String device, Tuple tuple, Source source) {
    RecordId id = agent.device(device).insert(tuple, source);
    fresh.add(id);
    sources.put(new Place(device, tuple.key()), source);
    Fact old = base.put(new Place(device, tuple.key()), new Fact(tuple, id, "", List.of()));
    if (old != null) {
      endedBy.put(old.id(), id);
    }
    return id;
  }

  RecordId delete(String device, Tuple tuple, Source source) {
    RecordId id = agent.device(device).delete(tuple, source);
    sources.remove(new Place(device, tuple.key()));
    endedBy.put(Objects.requireNonNull(base.remove(new Place(device, tuple.key()))).id(), id);
    return id;
  }

  /**
   * Records a device's base tuples again. The next recomputation does so with all derived ones,
   * since any may cite a record that the device has lost.
   */
  void restate(String device) {
    for (Map.Entry<Place, Fact> held : List.copyOf(base.entrySet())) {
      if (held.getKey().device().equals(device)) {
        insert(device, held.getValue().tuple(), Objects.requireNonNull(sources.get(held.getKey())));
      }
    }
    derived.clear();
  }

  Optional<Fact> find(String device, Tuple.Key key) {
    return Optional.ofNullable(base.get(new Place(device, key)));
  }

  /** The base tuples of one relation. */
  List<Fact> all(String relation) {
    return base.values().stream().filter(fact -> fact.tuple().relation().equals(relation)).toList();
  }

  /**
   * Makes the derived tuples those that the planner wants, adding before it removes.
   *
   * @param trigger what is cited for a difference that no changed input accounts for
   */
  void reconcile(RecordId trigger, Consumer<Plan> planner) {
    Pass pass = new Pass(trigger, new LinkedHashMap<>());
    planner.accept((device, tuple, rule, inputs) -> want(pass, device, tuple, rule, inputs));
    // Inputs come before what was computed from them, so each removal finds the one that caused it.
    derived.forEach(
        (place, old) -> {
          if (!pass.wanted().containsKey(place)) {
            RecordId cause =
                old.inputs().stream()
                    .map(endedBy::get)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(trigger);
            endedBy.put(
                old.id(),
                agent.device(place.device()).underive(old.tuple(), old.rule(), List.of(cause)));
          }
        });
    derived = pass.wanted();
    fresh.clear();
    endedBy.clear();
  }

  private Fact want(Pass pass, String device, Tuple tuple, String rule, Fact... from) {
    Place place = new Place(device, tuple.key());
    List<RecordId> inputs = Arrays.stream(from).map(Fact::id).toList();
    Fact fact = derived.get(place);
    if (fact == null || !fact.tuple().equals(tuple) || !fact.inputs().equals(inputs)) {
      RecordId trigger = inputs.stream().filter(fresh::contains).findFirst().orElse(pass.trigger());
      List<RecordId> causes =
          Stream.concat(Stream.of(trigger), inputs.stream()).distinct().toList();
      RecordId id = agent.device(device).derive(tuple, rule, causes);
      fresh.add(id);
      if (fact != null) {
        endedBy.put(fact.id(), id);
      }
      fact = new Fact(tuple, id, rule, inputs);
    }
    pass.wanted().put(place, fact);
    return fact;
  }
}
