package io.fabricwise.simulator.run.plan;

import io.fabricwise.model.packet.RackPair;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.run.plan.ExtraIncidents.Extra;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Incident;
import io.fabricwise.simulator.scenario.Names;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Question.Truth;
import io.fabricwise.simulator.scenario.QuestionLoad;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioException;
import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.traffic.ActivePairs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws the scripted questions, the question load and its storms into one schedule. */
final class QuestionSchedule {
  private static final double FAULT_AGE_SECONDS = 6;
  private static final double HEALTHY_WINDOW_SECONDS = 10;
  private static final int PAIRS_TRIED = 1000;

  private final Scenario scenario;
  private final StormPairs stormPairs;
  private final Footprints footprints;
  private final RandomGenerator random;
  private final List<Asking> schedule = new ArrayList<>();

  QuestionSchedule(Scenario scenario, Fabric fabric, RandomGenerator random) {
    this.scenario = scenario;
    this.footprints = new Footprints(scenario, fabric);
    this.random = random;
    stormPairs = new StormPairs(fabric, footprints, random);
  }

  List<Asking> draw(List<Extra> extras, ActivePairs pairs) {
    for (Incident incident : scenario.incidents()) {
      for (Question asked : incident.questions()) {
        schedule.add(new Asking(asked, Asking.Origin.SCRIPTED, true, ids(incident), asked.about()));
      }
    }
    QuestionLoad load = scenario.questionLoad();
    double at = Math.max(0, load.between().from());
    double end = Math.min(load.between().to(), scenario.durationSeconds());
    while (load.perSecond() > 0 && (at += random.nextExponential() / load.perSecond()) < end) {
      boolean isLong = load.longWindowShare() > 0 && random.nextDouble() < load.longWindowShare();
      List<Extra> old = askableAt(at, extras, isLong);
      if (random.nextDouble() < load.faultyShare() && !old.isEmpty()) {
        Extra extra = old.get(random.nextInt(old.size()));
        // Windows differ a little, so that no answer can be served from a cache of answers.
        var window =
            new Span(extra.at() - random.nextDouble(3, 5), extra.at() + random.nextDouble(3, 5));
        add(
            at,
            new RackPair(extra.src(), extra.dst()),
            window,
            Optional.of(extra.truth()),
            ids(extra.incident()),
            window,
            isLong);
      } else {
        addHealthy(at, pairs, isLong);
      }
    }
    load.storms().forEach(this::addStorm);
    schedule.sort(Comparator.comparingDouble(asking -> asking.question().at()));
    return List.copyOf(schedule);
  }

  private List<Extra> askableAt(double at, List<Extra> extras, boolean evenExpired) {
    return extras.stream()
        .filter(extra -> extra.at() <= at - FAULT_AGE_SECONDS)
        .filter(extra -> evenExpired || scenario.keeps(extra.at() - FAULT_AGE_SECONDS, at))
        .toList();
  }

  private void addHealthy(double at, ActivePairs pairs, boolean isLong) {
    var window = new Span(at - HEALTHY_WINDOW_SECONDS, at);
    for (int tried = 1; ; tried++) {
      RackPair pair = pairs.any(at, random);
      boolean healthy = footprints.healthy(pair.src(), pair.dst());
      if (healthy || tried == PAIRS_TRIED) {
        add(
            at,
            pair,
            window,
            Optional.of(Truth.NO_FAULT).filter(_ -> healthy),
            List.of(),
            window,
            isLong);
        return;
      }
    }
  }

  private static List<String> ids(Incident incident) {
    return incident.changes().stream().map(Change::id).toList();
  }

  private void addStorm(QuestionLoad.Storm storm) {
    Incident incident =
        scenario.incidents().stream()
            .filter(i -> i.id().equals(storm.incident()))
            .findFirst()
            .orElseThrow();
    Question model =
        Stream.concat(
                incident.questions().reversed().stream()
                    .filter(q -> q.about().to() <= storm.at() && blames(q)),
                incident.questions().stream())
            .findFirst()
            .orElseThrow(
                () ->
                    new ScenarioException(
                        "a storm needs incident '" + incident.id() + "' to have a question"));
    // The model's truth holds for its own window, so that is the one asked about once it is over.
    var window =
        new Span(
            Math.min(model.about().from(), storm.at()), Math.min(model.about().to(), storm.at()));
    Optional<Truth> truth =
        model
            .truth()
            .map(
                t ->
                    new Truth(
                        t.verdict(),
                        t.symptom(),
                        t.relation(),
                        Names.NONE,
                        OptionalDouble.empty(),
                        t.ended(),
                        t.causes(),
                        t.context()));
    List<RackPair> hit = stormPairs.draw(incident, model, storm.questions());
    for (int i = 0; i < storm.questions(); i++) {
      RackPair pair = hit.get(i % hit.size());
      add(
          storm.at() + random.nextDouble() * storm.overSeconds(),
          pair,
          window,
          truth,
          ids(incident),
          model.about(),
          false);
    }
  }

  private static boolean blames(Question question) {
    return question.truth().filter(truth -> !truth.causes().isEmpty()).isPresent();
  }

  private void add(
      double at,
      RackPair pair,
      Span window,
      Optional<Truth> truth,
      List<String> changes,
      Span truthWindow,
      boolean isLong) {
    double share = scenario.questionLoad().defaultWindowShare();
    boolean givesWindow = isLong || share == 0 || random.nextDouble() >= share;
    Span about =
        isLong
            ? new Span(-scenario.historySeconds(), at)
            : givesWindow ? window : new Span(at - Asking.DEFAULT_WINDOW_SECONDS, at);
    // A fault that began within the age needs nothing older, however long the window is.
    boolean needsExpired =
        !scenario.keeps(about.from(), at)
            && (changes.isEmpty() || !scenario.keeps(truthWindow.from(), at));
    var question =
        new Question(
            "load#" + schedule.size(),
            at,
            pair.src(),
            pair.dst(),
            about,
            OptionalDouble.empty(),
            truth,
            needsExpired ? Question.Leeway.EXPIRED : Question.Leeway.NONE);
    schedule.add(new Asking(question, Asking.Origin.LOAD, givesWindow, changes, truthWindow));
  }
}
