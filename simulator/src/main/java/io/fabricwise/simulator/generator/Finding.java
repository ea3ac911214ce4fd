package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.generator.Walk.Way;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What really happened to a pair in a window: its latest spell of loss, at its last moment there.
 *
 * @param spell open-ended if the loss outlasts the window
 * @param moment the spell's last moment in the window
 * @param lost the ways of the packets that are lost then
 * @param cures the smallest sets of changes whose undoing ends the loss
 * @param optional what an answer may name or not. A line, taken out just before the loss began,
 *     that had kept the packets off the faulty path: that is a repair if the line was a workaround
 *     and a cause if it was not, and nothing recorded tells which. And a change whose undoing ends
 *     the loss by one reading and not by another, even if it is among the cures.
 */
public record Finding(
    String verdict,
    Span spell,
    double moment,
    List<Way> lost,
    List<List<Undo>> cures,
    List<Undo> optional) {
  static final Finding NO_FAULT =
      new Finding("no_fault", new Span(0, 0), 0, List.of(), List.of(), List.of());

  double share() {
    return Way.share(lost);
  }

  Set<String> symptoms() {
    return Way.outcomes(lost);
  }

  boolean isOver() {
    return !lost.isEmpty() && spell.to() < Seconds.NEVER;
  }

  /** Every change that is part of a cure. */
  public List<String> causes() {
    return cures.stream().flatMap(List::stream).map(Undo::id).distinct().toList();
  }

  /** Every change that an answer may name. */
  List<String> allowed() {
    return Stream.concat(causes().stream(), optional.stream().map(Undo::id)).distinct().toList();
  }

  /** Where several sets are equally small, only what they all share must be named. */
  List<String> needed() {
    return causes().stream()
        .filter(
            id ->
                !isUnsure(id)
                    && cures.stream()
                        .allMatch(
                            cure ->
                                cure.size() == 1
                                    || cure.stream().map(Undo::id).anyMatch(id::equals)))
        .toList();
  }

  /** One of several joint causes that may be left out. */
  private boolean isUnsure(String id) {
    return causes().size() > 1
        && cures.stream()
            .filter(cure -> cure.size() == 1 && cure.getFirst().id().equals(id))
            .flatMap(List::stream)
            .anyMatch(optional::contains);
  }

  public Optional<String> relation() {
    return cures.stream()
        .findFirst()
        .map(
            cure -> cure.size() > 1 ? "each_sufficient" : causes().size() > 1 ? "joint" : "single");
  }

  String summary() {
    return lost.isEmpty()
        ? verdict
        : "%s %s%s, %s of %s at %s from %s to %s"
            .formatted(
                verdict,
                cures,
                optional.isEmpty() ? "" : " and maybe " + optional,
                String.join(" and ", symptoms()),
                Draft.text(share()),
                Way.places(lost),
                Draft.text(spell.from()),
                Draft.text(spell.to()));
  }

  /** As a scenario's {@code truth}. */
  String text() {
    List<String> fields = new ArrayList<>(List.of("verdict: " + verdict));
    if (symptoms().size() == 1 && !symptoms().contains("off")) {
      fields.add("symptom: " + symptoms().iterator().next());
    }
    fields.add("where: " + Way.places(lost));
    if (!lost.isEmpty()) {
      fields.add("loss: " + Draft.text(share()));
    }
    if (isOver()) {
      fields.add("ended: " + Draft.text(spell.to()));
    }
    fields.add("causes: " + needed());
    fields.add("context: " + allowed().stream().filter(id -> !needed().contains(id)).toList());
    relation().ifPresent(relation -> fields.add("relation: " + relation));
    return "{" + String.join(", ", fields) + "}";
  }
}
