package io.fabricwise.simulator.generator;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.generator.ControlRun.State;
import io.fabricwise.simulator.generator.PlainNetwork.Arrival;
import io.fabricwise.simulator.generator.PlainNetwork.Tables;
import io.fabricwise.simulator.generator.PlainNetwork.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Full tables in a rerun that has been put on the real timetable. At its own pace a rerun may have
 * slipped a route in, because the route's next hops came in another order. If at the real time the
 * switch is asked for the same, and holds the same, it refuses the route as it really did.
 */
final class RepeatedRefusals {
  private record Route(String device, Tuple.Key key) {}

  private final ControlRun actual;
  private final ControlRun rerun;

  /** Each with its real rejection. */
  private final Map<Route, Tuple> refused = new HashMap<>();

  RepeatedRefusals(ControlRun actual, ControlRun rerun) {
    this.actual = actual;
    this.rerun = rerun;
  }

  /** What a switch with these tables makes of the rerun's next write. */
  List<Write> inPlaceOf(Write write, Tables tables) {
    Arrival arrival = write.arrival();
    Tuple.Key key = arrival.entry();
    if (key == null || !key.relation().equals(Relations.ROUTE)) {
      return List.of(write);
    }
    Tuple rejection =
        refused.computeIfAbsent(
            new Route(arrival.device(), key), _ -> realRejection(write, tables).orElse(null));
    return rejection == null
        ? List.of(write)
        : List.of(
            setting(write, key, null),
            setting(write, rejection.key(), write.tuple() == null ? null : rejection));
  }

  private static Write setting(Write write, Tuple.Key key, @Nullable Tuple tuple) {
    var arrival = new Arrival(write.arrival().device(), key, write.arrival().origin());
    return new Write(arrival, write.seconds(), tuple, write.isOn());
  }

  private Optional<Tuple> realRejection(Write write, Tables tables) {
    Tuple route = write.tuple();
    if (route == null || !route.text("action").equals("group")) {
      return Optional.empty();
    }
    String device = write.arrival().device();
    var key = Tuple.Key.of(Relations.REJECTED, route.keyFields());
    var refusal = new Arrival(device, key, write.arrival().origin());
    return actual
        .when(refusal)
        .filter(
            at ->
                holdAlike(tables, tables(actual.states().lowerEntry(at).getValue(), device), route))
        .filter(_ -> staysFull(device, write.seconds()))
        .flatMap(
            at ->
                requireNonNull(actual.states().get(at)).writes().stream()
                    .filter(real -> real.arrival().equals(refusal))
                    .findFirst())
        .map(Write::tuple)
        .filter(rejection -> rejection.text("via").equals(route.text("via")));
  }

  /** Whether two switches have the same next hops for a route, before and after it moves. */
  private static boolean holdAlike(Tables one, Tables other, Tuple route) {
    return one.members(route.text("via")).equals(other.members(route.text("via")))
        && nextHops(one, route.key()).equals(nextHops(other, route.key()));
  }

  private static Optional<List<String>> nextHops(Tables tables, Tuple.Key route) {
    return tables.all(Relations.ROUTE).stream()
        .filter(installed -> installed.key().equals(route))
        .findFirst()
        .map(installed -> tables.members(installed.text("via")));
  }

  private boolean staysFull(String device, double from) {
    return rerun.states().tailMap(from).values().stream()
        .noneMatch(state -> tables(state, device).all(Relations.TABLE_FULL).isEmpty());
  }

  private static Tables tables(State state, String device) {
    return requireNonNull(state.walk().switches().get(device));
  }
}
