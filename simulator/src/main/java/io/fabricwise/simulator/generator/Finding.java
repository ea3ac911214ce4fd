package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.scenario.Names;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Span;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What really happened to a pair in a window: its latest spell of loss, at its last moment there.
 *
 * @param spell open-ended if the loss outlasts the window
 * @param cures the smallest sets of changes whose undoing ends the loss
 * @param steering lines, taken out just before the loss began, that had kept the packets off the
 *     faulty path. Each is a repair if the line was a workaround and a cause if it was not, and
 *     nothing recorded tells which, so an answer may name them or not.
 */
public record Finding(
    String verdict,
    Span spell,
    double share,
    Set<String> symptoms,
    Set<String> places,
    List<List<String>> cures,
    List<String> steering) {
  static final Finding NO_FAULT =
      new Finding("no_fault", new Span(0, 0), 0, Set.of(), Set.of(), List.of(), List.of());

  /** Every change that is part of a cure. */
  public List<String> causes() {
    return cures.stream().flatMap(List::stream).distinct().toList();
  }

  /** Every change that an answer may name. */
  List<String> allowed() {
    return Stream.concat(causes().stream(), steering.stream()).distinct().toList();
  }

  public Optional<String> relation() {
    return cures.stream()
        .findFirst()
        .map(cure -> cure.size() > 1 ? "each_sufficient" : cures.size() > 1 ? "joint" : "single");
  }

  /** Where several sets are equally small, only what they all share must be named. */
  Question.Truth truth() {
    List<String> needed =
        causes().stream()
            .filter(id -> cures.stream().allMatch(cure -> cure.size() == 1 || cure.contains(id)))
            .toList();
    return new Question.Truth(
        Optional.of(verdict),
        symptoms.stream().findFirst().filter(one -> symptoms.size() == 1 && !one.equals("off")),
        relation(),
        new Names(List.copyOf(places)),
        share == 0 ? OptionalDouble.empty() : OptionalDouble.of(share),
        share == 0 || Double.isInfinite(spell.to())
            ? OptionalDouble.empty()
            : OptionalDouble.of(spell.to()),
        needed,
        allowed().stream().filter(id -> !needed.contains(id)).toList());
  }
}
