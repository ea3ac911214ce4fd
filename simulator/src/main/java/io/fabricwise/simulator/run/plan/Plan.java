package io.fabricwise.simulator.run.plan;

import io.fabricwise.model.packet.RackPair;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.run.plan.ExtraIncidents.Extra;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.traffic.ActivePairs;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A scenario with its seeded choices made.
 *
 * @param scenario with the extra incidents among its incidents
 * @param scriptedPairs packets a second for each pair that sends throughout
 * @param questions in order of time
 */
public record Plan(
    Scenario scenario,
    Fabric fabric,
    List<Extra> extras,
    Map<RackPair, Double> scriptedPairs,
    ActivePairs activePairs,
    List<Asking> questions) {

  /** The switches on any healthy path between two racks. */
  public Set<String> switchesBetween(int src, int dst) {
    return Paths.between(fabric, src, dst, (_, _) -> true).stream()
        .mapToObj(fabric::name)
        .collect(Collectors.toSet());
  }

  public static Plan of(Scenario written) {
    Fabric fabric = Fabric.of(written.fabric());
    var random = new SplittableRandom(written.seed());
    List<Extra> extras = ExtraIncidents.draw(written, fabric, random.split());
    Scenario scenario =
        written.withIncidents(
            Stream.concat(written.incidents().stream(), extras.stream().map(Extra::incident))
                .toList());
    Map<RackPair, Double> scripted = new LinkedHashMap<>();
    for (Question question : scenario.questions()) {
      var pair = new RackPair(question.src(), question.dst());
      question.pairPps().ifPresent(pps -> scripted.put(pair, pps));
      scripted.putIfAbsent(pair, scenario.traffic().askedPairPps());
    }
    extras.forEach(
        extra -> scripted.put(new RackPair(extra.src(), extra.dst()), ExtraIncidents.PAIR_PPS));
    var pairs =
        new ActivePairs(scenario.traffic(), fabric.racks(), scripted.keySet(), random.nextLong());
    List<Asking> questions =
        new QuestionSchedule(scenario, fabric, random.split()).draw(extras, pairs);
    return new Plan(
        scenario, fabric, extras, Collections.unmodifiableMap(scripted), pairs, questions);
  }
}
