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
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws the scripted questions, the question load and its storms into one schedule. */
final class QuestionSchedule {
  private static final double FAULT_AGE_SECONDS = 6;
  private static final double HEALTHY_WINDOW_SECONDS = 10;
  private static final int PAIRS_TRIED = 1000;
  private static final Truth NO_FAULT =
      new Truth(
          Optional.of("no_fault"),
          Optional.empty(),
          Optional.empty(),
          Names.NONE,
          OptionalDouble.empty(),
          OptionalDouble.empty(),
          List.of(),
          List.of());

  private final Scenario scenario;
  private final Fabric fabric;
  private final Footprints footprints;
  private final RandomGenerator random;
  private final List<Asking> schedule = new ArrayList<>();

  QuestionSchedule(Scenario scenario, Fabric fabric, RandomGenerator random) {
    this.scenario = scenario;
    this.fabric = fabric;
    this.footprints = new Footprints(scenario, fabric);
    this.random = random;
  }

  List<Asking> draw(List<Extra> extras, ActivePairs pairs) {
    scenario.questions().forEach(asked -> schedule.add(new Asking(asked, Asking.Origin.SCRIPTED)));
    QuestionLoad load = scenario.questionLoad();
    double at = Math.max(0, load.between().from());
    double end = Math.min(load.between().to(), scenario.durationSeconds());
    while (load.perSecond() > 0 && (at += random.nextExponential() / load.perSecond()) < end) {
      List<Extra> old = askableAt(at, extras);
      if (random.nextDouble() < load.faultyShare() && !old.isEmpty()) {
        Extra extra = old.get(random.nextInt(old.size()));
        // Windows differ a little, so that no answer can be served from a cache of answers.
        var window =
            new Span(extra.at() - random.nextDouble(3, 5), extra.at() + random.nextDouble(3, 5));
        add(at, extra.src(), extra.dst(), window, foreseen(window, extra.truth()));
      } else {
        addHealthy(at, pairs);
      }
    }
    load.storms().forEach(this::addStorm);
    schedule.sort(Comparator.comparingDouble(asking -> asking.question().at()));
    return List.copyOf(schedule);
  }

  private List<Extra> askableAt(double at, List<Extra> extras) {
    return extras.stream()
        .filter(extra -> extra.at() <= at - FAULT_AGE_SECONDS)
        .filter(extra -> scenario.keeps(extra.at() - FAULT_AGE_SECONDS, at))
        .toList();
  }

  private void addHealthy(double at, ActivePairs pairs) {
    var window = new Span(at - HEALTHY_WINDOW_SECONDS, at);
    for (int tried = 1; ; tried++) {
      RackPair pair = pairs.any(at, random);
      boolean healthy = footprints.healthy(pair.src(), pair.dst());
      if (healthy || tried == PAIRS_TRIED) {
        add(
            at,
            pair.src(),
            pair.dst(),
            window,
            healthy ? foreseen(window, NO_FAULT) : Optional.empty());
        return;
      }
    }
  }

  private Optional<Truth> foreseen(Span window, Truth truth) {
    return footprints.foreseeable(window) ? Optional.of(truth) : Optional.empty();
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
            .filter(_ -> window.equals(model.about()) || settled(model, storm.at()))
            .map(
                t ->
                    new Truth(
                        t.verdict(),
                        t.symptom(),
                        t.relation(),
                        Names.NONE,
                        OptionalDouble.empty(),
                        window.equals(model.about()) ? t.ended() : OptionalDouble.empty(),
                        t.causes(),
                        t.context()));
    List<RackPair> hit = hitLike(model, incident, storm.questions());
    for (int i = 0; i < storm.questions(); i++) {
      RackPair pair = hit.get(i % hit.size());
      add(
          storm.at() + random.nextDouble() * storm.overSeconds(),
          pair.src(),
          pair.dst(),
          window,
          truth);
    }
  }

  private static boolean blames(Question question) {
    return question.truth().filter(truth -> !truth.causes().isEmpty()).isPresent();
  }

  private boolean settled(Question model, double at) {
    return blames(model)
        && model.truth().orElseThrow().causes().stream()
            .allMatch(id -> scenario.change(id).at() + FAULT_AGE_SECONDS <= at);
  }

  /** The model's pair, and others that its causes meet in the same way and nothing else touches. */
  private List<RackPair> hitLike(Question model, Incident incident, int wanted) {
    var asked = new RackPair(model.src(), model.dst());
    if (!blames(model)) {
      return List.of(asked);
    }
    Set<String> own = incident.changes().stream().map(Change::id).collect(Collectors.toSet());
    Set<String> decoys = incident.decoys().stream().map(Change::id).collect(Collectors.toSet());
    List<String> causes = model.truth().orElseThrow().causes();
    // One cause need only be met. Several depend on one another, so the places must be the same.
    boolean anywhere =
        own.size() == 1 && model.truth().orElseThrow().symptom().filter("loop"::equals).isEmpty();
    List<BitSet> places =
        own.stream().map(id -> footprints.meetings(id, asked.src(), asked.dst())).toList();
    if (!own.containsAll(causes) || places.stream().allMatch(BitSet::isEmpty)) {
      return List.of(asked);
    }
    List<Integer> racks = new ArrayList<>(IntStream.range(0, fabric.racks()).boxed().toList());
    Collections.shuffle(racks, random);
    Stream<RackPair> others =
        Stream.concat(
                racks.stream().map(src -> new RackPair(src, asked.dst())),
                racks.stream().map(dst -> new RackPair(asked.src(), dst)))
            .filter(pair -> !pair.equals(asked))
            .filter(
                pair -> {
                  List<BitSet> met =
                      own.stream()
                          .map(id -> footprints.meetings(id, pair.src(), pair.dst()))
                          .toList();
                  return (anywhere && pair.dst() == asked.dst())
                      ? met.getFirst().intersects(places.getFirst())
                      : met.equals(places);
                })
            .filter(
                pair ->
                    footprints.healthyApartFrom(
                        pair.src(), pair.dst(), id -> own.contains(id) || decoys.contains(id)));
    return Stream.concat(Stream.of(asked), others).limit(Math.max(1, wanted)).toList();
  }

  private void add(double at, int src, int dst, Span window, Optional<Truth> truth) {
    var question =
        new Question(
            "load#" + schedule.size(),
            at,
            src,
            dst,
            window,
            OptionalDouble.empty(),
            truth,
            Question.Leeway.NONE);
    schedule.add(new Asking(question, Asking.Origin.LOAD));
  }
}
