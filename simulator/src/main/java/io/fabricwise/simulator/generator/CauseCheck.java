package io.fabricwise.simulator.generator;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.codec.Json;
import io.fabricwise.simulator.control.Blame;
import io.fabricwise.simulator.run.check.Scorer;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Holds an answer's causes to a finding's. */
record CauseCheck(Oracle oracle, Finding finding, Judge judge) {
  Optional<String> mistake(Answer answer) {
    Set<String> named = new HashSet<>();
    for (RootCause cause : answer.causes()) {
      List<Undo> meant = meant(cause);
      List<String> fair = meant.stream().filter(this::mayBeNamed).map(Undo::id).toList();
      if (fair.isEmpty()) {
        return Optional.of(
            "blames %s, where the causes are %s"
                .formatted(meant.isEmpty() ? cause.vertex() : meant.getFirst(), finding.cures()));
      }
      named.addAll(fair);
    }
    boolean sets = finding.cures().stream().anyMatch(cure -> cure.size() > 1);
    // Where several sets are equally small, the answer must hold the whole of one.
    boolean enough =
        sets
            ? finding.cures().stream()
                .anyMatch(cure -> cure.stream().map(Undo::id).allMatch(named::contains))
            : named.containsAll(finding.needed())
                && (finding.cures().isEmpty() || !Collections.disjoint(named, finding.causes()));
    if (!enough) {
      return Optional.of("does not name all of " + finding.cures());
    }
    CauseRelation relation =
        sets
            ? CauseRelation.EACH_SUFFICIENT
            : answer.causes().size() > 1 ? CauseRelation.JOINT : CauseRelation.SINGLE;
    // An optional cause may be needed only together with another.
    boolean comparable = !named.isEmpty() && (sets || finding.causes().containsAll(named));
    return comparable && answer.relation() != relation
        ? Optional.of("their relation is " + answer.relation() + ", not " + relation)
        : Optional.empty();
  }

  /** A repair is never a cause. A removal that is one is among the cures, or optional. */
  private boolean mayBeNamed(Undo step) {
    return Stream.concat(
            finding.cures().stream().flatMap(List::stream), finding.optional().stream())
        .anyMatch(step::equals);
  }

  /** The steps that a cause may stand for. Its time tells apart those of one line or link. */
  List<Undo> meant(RootCause cause) {
    JsonNode json = Json.MAPPER.valueToTree(cause);
    List<Undo> steps = new ArrayList<>();
    for (Change change : oracle.reruns().scenario().changes()) {
      for (Blame blame : oracle.blame(change.id())) {
        Stream.of(new Undo(change, false), new Undo(change, true))
            .filter(step -> step.at() < Double.POSITIVE_INFINITY && names(json, blame, step))
            .forEach(steps::add);
      }
    }
    double seconds = judge.seconds(cause.time());
    List<Undo> then = steps.stream().filter(step -> judge.isAt(seconds, step.at())).toList();
    return then.isEmpty() ? steps : then;
  }

  /** Of all undoings, only that of a line can be a cause. */
  private static boolean names(JsonNode cause, Blame blame, Undo step) {
    return blame instanceof Blame.Line line
        ? Scorer.names(
            cause, new Blame.Line(line.file(), line.line(), leavesBlank(line, step)), false)
        : !step.ofRemoval() && Scorer.names(cause, blame, false);
  }

  /** An announcement's line goes back to the text that it had. */
  private static boolean leavesBlank(Blame.Line line, Undo step) {
    boolean announces =
        step.change().action() instanceof Change.WriteLine(_, _, Statement.Announce _);
    return step.ofRemoval() ? !line.removed() && !announces : line.removed();
  }
}
