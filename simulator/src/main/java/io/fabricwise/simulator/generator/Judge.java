package io.fabricwise.simulator.generator;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.codec.Json;
import io.fabricwise.simulator.run.RunClock;
import io.fabricwise.simulator.run.check.Proofs;
import io.fabricwise.simulator.run.check.Score;
import io.fabricwise.simulator.run.check.Scorer;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Span;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Holds an answer to all that a scenario's truth demands, and to what else the oracle knows. */
public final class Judge {
  public enum Grade {
    RIGHT,
    /** The right causes, not confirmed although every app declared its true rules. */
    UNCONFIRMED,
    INCOMPLETE,
    /** Stated as complete and not the truth, or an error in place of an answer. */
    WRONG;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public record Ruling(Grade grade, String reason) {}

  private final Scenario scenario;
  private final Oracle oracle;
  private final RunClock clock;
  private final Scorer scorer;

  public Judge(Scenario scenario, Oracle oracle, RunClock clock) {
    this.scenario = scenario;
    this.oracle = oracle;
    this.clock = clock;
    this.scorer = new Scorer(scenario, oracle::blame);
  }

  /** The truth is that of the window which the answer states. */
  public Ruling rule(Question asked, Answer answer) {
    JsonNode json = Json.MAPPER.valueToTree(answer);
    Optional<String> hole = Proofs.hole(json);
    if (hole.isPresent()) {
      return new Ruling(Grade.WRONG, hole.get());
    } else if (!answer.complete()) {
      return new Ruling(Grade.INCOMPLETE, "missing " + json.path("missing"));
    }
    double until = (double) (Times.of(answer.window().until()) - clock.time(0)) / Times.SECOND;
    return rule(asked, new Span(asked.about().from(), until + 1e-6), answer, json);
  }

  /**
   * Loss within the convergence of a failure is not scored: an answer may explain it or pass it
   * over.
   */
  private Ruling rule(Question asked, Span window, Answer answer, JsonNode json) {
    Optional<Finding> finding = oracle.find(window);
    if (finding.isEmpty()) {
      return new Ruling(Grade.WRONG, "the oracle has no truth for " + window);
    }
    Optional<String> mistake =
        mistake(asked, window, finding.get(), json).or(() -> wrongPlace(finding.get(), answer));
    Span spell = finding.get().spell();
    if (mistake.isPresent()
        && finding.get().share() > 0
        && oracle.reruns().isWithinConvergence(spell, finding.get().causes())) {
      Ruling without = rule(asked, new Span(window.from(), spell.from()), answer, json);
      return without.grade() == Grade.WRONG
          ? new Ruling(Grade.WRONG, mistake.get())
          : new Ruling(without.grade(), "passes over loss within convergence");
    }
    return mistake
        .map(why -> new Ruling(Grade.WRONG, why))
        .orElseGet(
            () ->
                answer.causes().isEmpty() || answer.confirmed() || hidesRules()
                    ? new Ruling(Grade.RIGHT, "")
                    : new Ruling(Grade.UNCONFIRMED, "not confirmed"));
  }

  /** Where several sets of causes are equally small, the answer must hold the whole of one. */
  private Optional<String> mistake(Question asked, Span window, Finding finding, JsonNode answer) {
    Question.Truth truth = finding.truth();
    boolean sets = finding.relation().filter("each_sufficient"::equals).isPresent();
    Optional<String> mistake = Optional.empty();
    for (List<String> needed : sets ? finding.cures() : List.of(truth.causes())) {
      var strict =
          new Question.Truth(
              truth.verdict(),
              truth.symptom(),
              truth.relation(),
              truth.where(),
              truth.loss(),
              truth.ended(),
              needed,
              sets ? finding.allowed() : truth.context());
      var question =
          new Question(
              asked.id(),
              asked.at(),
              asked.src(),
              asked.dst(),
              window,
              asked.pairPps(),
              Optional.of(strict),
              Question.Leeway.NONE);
      Score score = scorer.score(question, Question.Leeway.NONE, answer);
      if (score.right()) {
        boolean related = !sets || answer.path("relation").asText().equals("each_sufficient");
        return related ? Optional.empty() : Optional.of("the causes are not each_sufficient");
      }
      mistake = Optional.of(score.reason());
    }
    return mistake;
  }

  private static Optional<String> wrongPlace(Finding finding, Answer answer) {
    Loss loss = answer.loss();
    if (loss == null || finding.symptoms().contains("off")) {
      return Optional.empty();
    } else if (!finding.symptoms().contains(loss.symptom().word())) {
      return Optional.of("symptom is " + loss.symptom() + ", not " + finding.symptoms());
    }
    return finding.places().containsAll(loss.at())
        ? Optional.empty()
        : Optional.of("places the loss at " + loss.at() + ", not " + finding.places());
  }

  private boolean hidesRules() {
    return scenario.changes().stream()
        .anyMatch(
            change ->
                change.action() instanceof Change.Deploy deploy
                    && deploy.bug().filter(bug -> !bug.declared()).isPresent());
  }
}
