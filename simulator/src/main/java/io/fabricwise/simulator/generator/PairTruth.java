package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.generator.Walk.Way;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Whether one pair belongs in a window's list of losses, and in which changes' lists of impact. */
final class PairTruth {
  /** Silent loss must be found once this many packets should have vanished. */
  private static final double EVIDENT_PACKETS = 200;

  enum Demand {
    UNLISTED,
    EITHER,
    LISTED
  }

  private final Set<String> needed = new HashSet<>();
  private final Set<String> allowed = new HashSet<>();
  private boolean causesUnknown;
  private Demand losses = Demand.UNLISTED;

  /** {@code sent} gives the pair's packets in the whole seconds that a span touches. */
  PairTruth(Oracle oracle, Span window, ToLongFunction<Span> sent) {
    List<Span> spell = new ArrayList<>();
    for (Span state : oracle.reruns().spans(window)) {
      if (oracle.losses(state.from()).isEmpty()) {
        add(oracle, spell, sent);
        spell.clear();
      } else {
        spell.add(state);
      }
    }
    add(oracle, spell, sent);
  }

  private void add(Oracle oracle, List<Span> states, ToLongFunction<Span> sent) {
    if (states.isEmpty()) {
      return;
    }
    var spell = new Span(states.getFirst().from(), states.getLast().to());
    List<String> causes = oracle.find(spell).map(Finding::causes).orElse(List.of());
    boolean scored = !oracle.reruns().isWithinConvergence(spell, causes);
    double vanished = 0;
    for (Span state : states) {
      List<Way> ways = oracle.losses(state.from());
      if (ways.stream().anyMatch(way -> !way.isSilent())) {
        demand(scored ? Demand.LISTED : Demand.EITHER);
        addCauses(oracle, state, scored, state.equals(states.getLast()));
      } else if (sent.applyAsLong(state) > 0) {
        demand(Demand.EITHER);
        double pace = sent.applyAsLong(state) / (Math.ceil(state.to()) - Math.floor(state.from()));
        vanished += pace * state.seconds() * ways.stream().mapToDouble(Way::share).sum();
      }
    }
    if (vanished >= EVIDENT_PACKETS && spell.seconds() >= Kind.EVIDENT_SECONDS) {
      demand(Demand.LISTED);
    }
  }

  /**
   * The causes at a spell's end are needed, as in any answer, and so is a change without which some
   * earlier part of it would not have been.
   */
  private void addCauses(Oracle oracle, Span state, boolean scored, boolean last) {
    Optional<Finding> finding = oracle.find(new Span(Seconds.INITIAL, state.to()));
    boolean converged = oracle.reruns().hasConverged(Math.nextDown(state.to()));
    causesUnknown |= finding.isEmpty() && oracle.isJoined();
    finding.ifPresent(
        found -> {
          allowed.addAll(found.allowed());
          if (scored && (last || (converged && found.cures().getFirst().size() == 1))) {
            needed.addAll(found.truth().causes());
          }
        });
  }

  private void demand(Demand atLeast) {
    losses = atLeast.compareTo(losses) > 0 ? atLeast : losses;
  }

  Demand inLosses() {
    return losses;
  }

  /** {@code changes} are those that go by one name, such as a line and its removal. */
  Demand inImpact(List<String> changes) {
    return changes.stream().anyMatch(needed::contains)
        ? Demand.LISTED
        : causesUnknown || changes.stream().anyMatch(allowed::contains)
            ? Demand.EITHER
            : Demand.UNLISTED;
  }
}
