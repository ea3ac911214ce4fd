package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.generator.PlainNetwork.Arrival;
import io.fabricwise.simulator.generator.PlainNetwork.Write;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One play of the controllers, until nothing is left to do, with every state that it went through.
 */
final class ControlRun {
  /** {@code writes} are how it differs from the state before. */
  record State(Walk walk, List<Write> writes) {
    List<Arrival> changed() {
      return writes.stream().map(Write::arrival).toList();
    }
  }

  private final List<Change> changes;
  private final NavigableMap<Double, State> states;
  private final Map<Double, Span> applied = new HashMap<>();
  private final Map<Arrival, Double> arrived = new HashMap<>();
  private final Map<Double, Double> heard;

  /** {@code changes} are those that the controllers make. */
  ControlRun(Controllers controllers, PlainNetwork network, List<Change> changes) {
    this(changes, play(controllers, network), network.heard());
  }

  private ControlRun(
      List<Change> changes, NavigableMap<Double, State> states, Map<Double, Double> heard) {
    this.changes = changes;
    this.states = states;
    this.heard = heard;
    states.forEach(
        (now, state) -> {
          for (Write write : state.writes()) {
            Arrival arrival = write.arrival();
            // Nothing records when a dead switch would have got a change.
            if (write.isOn() || arrival.entry() == null) {
              arrived.put(arrival, now);
            }
            applied.merge(
                arrival.origin(), new Span(now, now), (a, b) -> new Span(a.from(), b.to()));
          }
        });
  }

  private static NavigableMap<Double, State> play(Controllers controllers, PlainNetwork network) {
    NavigableMap<Double, State> states = new TreeMap<>();
    controllers.load();
    for (double now = Seconds.INITIAL; now < Seconds.NEVER; now = controllers.nextStepSeconds()) {
      network.advanceTo(now);
      controllers.advanceTo(now);
      List<Write> changed = network.takeChanged();
      if (!changed.isEmpty()) {
        states.put(now, new State(new Walk(network), changed));
      }
    }
    return states;
  }

  ControlRun withStates(NavigableMap<Double, State> others) {
    return new ControlRun(changes, others, heard);
  }

  List<Change> changes() {
    return changes;
  }

  /** By the second at which each begins. */
  NavigableMap<Double, State> states() {
    return states;
  }

  /** All but those of the first state, in order. */
  List<Write> laterWrites() {
    return states.values().stream().skip(1).flatMap(state -> state.writes().stream()).toList();
  }

  /** When an app first acted on the step made at a second. */
  Optional<Double> heard(double origin) {
    return Optional.ofNullable(heard.get(origin));
  }

  /** From the first to the last change that the step made to any switch's forwarding. */
  Optional<Span> applied(double origin) {
    return Optional.ofNullable(applied.get(origin));
  }

  /** When that entry changed for that step, if it did. */
  Optional<Double> when(Arrival arrival) {
    return Optional.ofNullable(arrived.get(arrival));
  }

  /** When the step and all before it had done all that they would to the switches. */
  double allSettled(double origin) {
    return applied.keySet().stream()
        .filter(each -> each <= origin)
        .mapToDouble(this::settled)
        .reduce(origin, Math::max);
  }

  /** When the step had done all that it would to the switches. */
  double settled(double origin) {
    return applied(origin).map(Span::to).orElse(origin);
  }
}
