package io.fabricwise.diagnosis.replay;

import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeclaredRule;
import io.fabricwise.diagnosis.control.Derivation;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Join;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Which routes a full table takes in a replay. Where {@link RouteSlotReplay} cannot say, a rejected
 * route is taken if the table would not be full, or if the route had never left and so kept its
 * slot.
 */
final class FullTableReplay {
  private final ControlHistory past;
  private final Counterfactual world;
  private final CitationReplay lineage;
  private final RouteSlotReplay slots;

  FullTableReplay(ControlHistory past, Counterfactual world, CitationReplay lineage) {
    this.past = past;
    this.world = world;
    this.lineage = lineage;
    this.slots = new RouteSlotReplay(world);
  }

  /** Whether the route's fate follows from replaying its history. */
  boolean replays(DeviceKey route) {
    return past.deviations().fullTables().contains(route.device())
        && slots.refuses(route).isPresent();
  }

  private static Tuple as(String relation, Tuple route) {
    return Tuple.of(relation, route.keyFields(), route.valueFields());
  }

  /** Corrects the difference in a switch's routes, or in its rejected routes. */
  void correct(Query query, Map<DeviceKey, Optional<Fact>> delta) {
    past.reads().both(() -> reconsider(query, delta), () -> refuse(query, delta));
  }

  /** Refuses routes that the record shows no rejection for. */
  private void refuse(Query query, Map<DeviceKey, Optional<Fact>> delta) {
    if (!past.deviations().fullTables().contains(query.device())) {
      return;
    }
    Query routes = query.in(Relations.ROUTE);
    Map<DeviceKey, Fact> affected = new TreeMap<>();
    past.state().select(routes).stream()
        .filter(route -> RouteSlotReplay.isHole(route.tuple()))
        .forEach(hole -> affected.put(hole.place(), hole));
    Derivation.all(past.reads(), world.rules(Relations.ROUTE), routes, world, Join.Observer.NONE)
        .forEach((place, derived) -> affected.putIfAbsent(place, derived.fact()));
    past.reads()
        .<Fact>each(
            affected.values(),
            route -> {
              if (past.rejection(route.place()) != null
                  || !slots.refuses(route.place()).orElse(false)) {
                return;
              } else if (query.relation().equals(Relations.ROUTE)) {
                delta.put(
                    route.place(),
                    Optional.of(route).filter(r -> RouteSlotReplay.isHole(r.tuple())));
              } else {
                Fact rejected =
                    new Fact(route.device(), as(Relations.REJECTED, route.tuple()), null);
                delta.put(rejected.place(), Optional.of(rejected));
              }
            });
  }

  /** Takes, or refuses again, the routes that were rejected. */
  private void reconsider(Query query, Map<DeviceKey, Optional<Fact>> delta) {
    past.reads()
        .<Fact>each(
            past.state().select(query.in(Relations.REJECTED)),
            rejected -> {
              Fact route = new Fact(rejected.device(), as(Relations.ROUTE, rejected.tuple()), null);
              StateRecord record = past.recordOf(rejected);
              if (record == null) {
                return;
              }
              boolean admitted =
                  slots
                      .refuses(route.place())
                      .map(refused -> !refused)
                      .orElseGet(() -> hasRoom(record) || keptItsSlot(route.place()));
              if (query.relation().equals(Relations.REJECTED)) {
                if (admitted) {
                  delta.put(rejected.place(), Optional.empty());
                }
              } else if (!admitted) {
                delta.remove(route.place());
              } else {
                delta.put(route.place(), wanted(record, route));
              }
            });
  }

  /** The route as its app would ask for it in this world. */
  private Optional<Fact> wanted(StateRecord rejected, Fact route) {
    List<DeclaredRule> rules = world.rules(Relations.ROUTE);
    if (rules.stream().anyMatch(rule -> rule.name().equals(rejected.rule()))) {
      return Optional.ofNullable(Derivation.at(past.reads(), rules, route.place(), world))
          .map(Derivation::fact);
    }
    return past.reads().causes(rejected).stream()
            .anyMatch(cause -> !isTableFull(cause) && lineage.descends(cause))
        ? Optional.empty()
        : Optional.of(route);
  }

  private boolean hasRoom(StateRecord rejected) {
    for (StateRecord cause : past.reads().causes(rejected)) {
      if (isTableFull(cause)) {
        DeviceKey full = DeviceKey.of(cause);
        return past.state().at(full) != null ? world.at(full) == null : lineage.descends(cause);
      }
    }
    return false;
  }

  private boolean keptItsSlot(DeviceKey route) {
    return past.state().versions(route.query(), past.time(), true).stream()
        .anyMatch(lineage::descends);
  }

  private static boolean isTableFull(StateRecord record) {
    return record.tuple().relation().equals(Relations.TABLE_FULL);
  }
}
