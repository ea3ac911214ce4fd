package io.fabricwise.simulator.control.engines;

import static java.util.Objects.requireNonNull;

import io.fabricwise.rules.lang.Program;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.simulator.control.config.BackgroundLine;
import io.fabricwise.simulator.control.config.ConfigRepository;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.control.devices.Fact;
import io.fabricwise.simulator.control.devices.MakeBeforeBreak;
import io.fabricwise.simulator.control.devices.MakeBeforeBreak.Phase;
import io.fabricwise.simulator.control.devices.Network;
import io.fabricwise.simulator.control.devices.Switches;
import io.fabricwise.simulator.control.devices.TableChange;
import io.fabricwise.simulator.fabric.Fabric;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * Runs the rules for some slices. The tenant rules share nothing with those for the fabric's own
 * addresses, and have an engine of their own, so that a long step does not hold them up.
 */
final class Worker {
  private final Fabric fabric;
  private final Switches switches;
  private final ConfigRepository config;
  private final RuleRunner main;

  /** Its own lock. */
  private final RuleRunner tenants;

  /** Guards {@link #main}. A step has it until its last phase is out, which other threads send. */
  private final Semaphore turn = new Semaphore(1, true);

  private final List<TableChange> held = new ArrayList<>();
  private Map<Phase, List<TableChange>> unsent = Map.of();

  Worker(
      Fabric fabric, Network network, Switches switches, BitSet served, ConfigRepository config) {
    this.fabric = fabric;
    this.switches = switches;
    this.config = config;
    main = new RuleRunner(fabric, network, served::get, _ -> {});
    tenants = new RuleRunner(fabric, network, served::get, _ -> {});
  }

  ConfigRepository config() {
    return config;
  }

  private static boolean isTenants(Rule rule) {
    return rule.reads().stream().anyMatch(read -> read.atom().relation().startsWith("tenant_"));
  }

  static boolean isTenants(Fact fact) {
    return fact.tuple().find("slice") != null;
  }

  /** Returns the phases that wait to be {@linkplain #release released}. */
  List<Phase> take(Step step) {
    synchronized (tenants) {
      for (Step.Deploy deploy : step.deploys()) {
        Program program = Schema.program(deploy.only(Worker::isTenants).rules());
        tenants.deploy(deploy.app(), program, deploy.id(), deploy::tupleOf);
      }
      step.facts().stream().filter(Worker::isTenants).forEach(tenants::feed);
      switches.send(tenants.run(), step.mode() != Step.Mode.LIVE);
    }
    turn.acquireUninterruptibly();
    try {
      for (Step.Deploy deploy : step.deploys()) {
        Program program = Schema.whole(deploy.only(rule -> !isTenants(rule)).rules());
        main.deploy(deploy.app(), program, deploy.id(), deploy::tupleOf);
      }
      step.facts().stream().filter(fact -> !isTenants(fact)).forEach(main::feed);
      List<TableChange> changes = main.run();
      switch (step.mode()) {
        case HOLD -> held.addAll(inOrder(changes));
        case FILL -> {
          switches.send(held, true);
          held.clear();
          switches.send(changes, true);
        }
        case LIVE -> unsent = MakeBeforeBreak.phases(fabric, changes);
      }
      return List.copyOf(unsent.keySet());
    } finally {
      if (unsent.isEmpty()) {
        turn.release();
      }
    }
  }

  /** Returns once the switches have made the phase's changes. */
  void release(Phase phase) {
    List<TableChange> changes = requireNonNull(unsent.remove(phase));
    switches.send(changes, false);
    if (unsent.isEmpty()) {
      turn.release();
    }
    switches.flush(changes);
  }

  private List<TableChange> inOrder(List<TableChange> changes) {
    return MakeBeforeBreak.phases(fabric, changes).values().stream().flatMap(List::stream).toList();
  }

  /** Commits a harmless line's new text. Returns the number of switch-table changes. */
  int edit(BackgroundLine line) {
    List<Fact> facts = config.write(line.app(), line.number(), line.text());
    if (!line.inUse()) {
      synchronized (tenants) {
        return run(tenants, facts);
      }
    }
    turn.acquireUninterruptibly();
    try {
      return run(main, facts);
    } finally {
      turn.release();
    }
  }

  private int run(RuleRunner runner, List<Fact> facts) {
    facts.forEach(runner::feed);
    List<TableChange> changes = inOrder(runner.run());
    switches.send(changes, false);
    return changes.size();
  }
}
