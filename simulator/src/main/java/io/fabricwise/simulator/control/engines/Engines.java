package io.fabricwise.simulator.control.engines;

import com.google.common.collect.Lists;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.lang.Program;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.simulator.control.config.Division;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.control.devices.Fact;
import io.fabricwise.simulator.control.devices.Network;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Runs all the apps' rules, on the share that leads. With one worker, that has them all. With
 * several, an engine here derives what the whole fabric shares, and each worker is passed the
 * tuples that it needs. Not thread-safe.
 */
public final class Engines {
  /** What makes the rules fill the tables. Fed last and in parts, to bound the size of one step. */
  private static final Set<String> FED_LAST =
      Set.of("pod_agg", "pod_prefix", "announce_line", "rack");

  private final Network network;
  private final Division division;
  private final Workers workers;
  private final Audience audience;
  private final RuleRunner central;
  private final Map<Tuple.Key, Fact> heldFacts = new LinkedHashMap<>();
  private final Map<Integer, List<Fact>> untold = new TreeMap<>();
  private Step.Mode mode = Step.Mode.HOLD;

  public Engines(
      Scenario scenario, Fabric fabric, Network network, Division division, Workers workers) {
    this.network = network;
    this.division = division;
    this.workers = workers;
    audience = new Audience(scenario, fabric, division);
    central = new RuleRunner(fabric, network, _ -> false, this::tell);
  }

  public void deploy(Step.Deploy deploy) {
    if (!division.divided()) {
      step(List.of(deploy));
      return;
    }
    Program program = Schema.whole(deploy.only(rule -> !Division.isWorkers(rule)).rules());
    central.deploy(deploy.app(), program, deploy.id(), deploy::tupleOf);
    List<Rule> theirs =
        deploy.only(Division::isWorkers).rules().stream().map(audience::runs).toList();
    step(List.of(new Step.Deploy(deploy.app(), theirs, deploy.id(), deploy.ruleTuples())));
  }

  /** Feeds the facts as one step, and returns once the switches have its changes. */
  public void apply(List<Fact> facts) {
    for (Fact fact : facts) {
      String relation = fact.tuple().relation();
      if (mode == Step.Mode.HOLD && FED_LAST.contains(relation)) {
        heldFacts.compute(fact.tuple().key(), (_, _) -> fact.present() ? fact : null);
      } else if (division.divided()) {
        central.feed(fact);
        tell(fact);
      } else {
        untold(0).add(fact);
      }
    }
    step(List.of());
  }

  private void tell(Fact fact) {
    audience.tell(fact, (told, worker) -> untold(worker).add(told));
  }

  private List<Fact> untold(int worker) {
    return untold.computeIfAbsent(worker, _ -> new ArrayList<>());
  }

  private void step(List<Step.Deploy> deploys) {
    central.run();
    long now = network.now();
    List<Step> steps =
        IntStream.range(0, division.workers())
            .filter(worker -> untold.containsKey(worker) || !deploys.isEmpty())
            .mapToObj(worker -> new Step(worker, mode, deploys, untold(worker), now))
            .toList();
    untold.clear();
    if (mode == Step.Mode.FILL) {
      workers.fill(steps);
    } else {
      workers.take(steps);
    }
  }

  /** Ends the load. Until now nothing was sent, so every initial change precedes every route. */
  public void fillTables() {
    mode = Step.Mode.FILL;
    // A rack after its announcement, or the rules would first cut a hole for it.
    List<Fact> facts =
        heldFacts.values().stream()
            .sorted(Comparator.comparing(fact -> fact.tuple().relation().equals(Relations.RACK)))
            .toList();
    heldFacts.clear();
    Lists.partition(facts, Workers.FACTS_PER_LOAD_STEP).forEach(this::apply);
    workers.fillTenants();
    mode = Step.Mode.LIVE;
  }
}
