package io.fabricwise.simulator.control.engines;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.engine.Engine;
import io.fabricwise.rules.engine.Listener;
import io.fabricwise.rules.lang.Program;
import io.fabricwise.simulator.control.devices.DeviceLog;
import io.fabricwise.simulator.control.devices.Fact;
import io.fabricwise.simulator.control.devices.Network;
import io.fabricwise.simulator.control.devices.TableChange;
import io.fabricwise.simulator.fabric.Fabric;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * One rule engine, joined to the network. A firing on an app is recorded at once. Those on switches
 * are collected, so that they can be sent in a safe order. Not thread-safe.
 */
final class RuleRunner implements Listener<RecordId> {
  private final Fabric fabric;
  private final Network network;
  private final IntPredicate serves;
  private final Consumer<Fact> recorded;
  private final Engine<RecordId> engine = new Engine<>(this);
  private final Map<RecordId, RecordId> undeclared = new HashMap<>();
  private List<TableChange> staged = new ArrayList<>();

  /**
   * Firings on switches that it does not serve are left out. {@code recorded} hears of those on
   * apps.
   */
  RuleRunner(Fabric fabric, Network network, IntPredicate serves, Consumer<Fact> recorded) {
    this.fabric = fabric;
    this.network = network;
    this.serves = serves;
    this.recorded = recorded;
  }

  void deploy(String app, Program program, RecordId deploy, Function<String, RecordId> ruleTuples) {
    engine.deploy(
        app,
        program,
        deploy,
        rule -> {
          RecordId declared = ruleTuples.apply(rule.name());
          if (declared.seq() < deploy.seq()) {
            undeclared.put(declared, deploy);
          }
          return declared;
        });
  }

  /** A rule that changed without a new tuple cannot be its firings' trigger; the deploy is. */
  private List<RecordId> withDeploy(List<RecordId> causes) {
    RecordId rule = causes.getLast();
    RecordId deploy = undeclared.isEmpty() ? null : undeclared.get(rule);
    if (deploy == null) {
      return causes;
    }
    List<RecordId> all = new ArrayList<>(List.of(deploy));
    causes.stream().filter(cause -> !cause.equals(rule)).forEach(all::add);
    all.add(rule);
    return all;
  }

  void feed(Fact fact) {
    if (!engine.declares(fact.tuple().relation())) {
      return;
    }
    if (fact.present()) {
      engine.insert(fact.device(), fact.tuple(), fact.id());
    } else {
      engine.delete(fact.device(), fact.tuple(), fact.id());
    }
  }

  /** Runs the rules on what was fed, and returns what the switches are to be sent. */
  List<TableChange> run() {
    engine.commit();
    undeclared.clear();
    List<TableChange> changes = staged;
    staged = new ArrayList<>();
    return changes;
  }

  @Override
  public RecordId derived(
      String owner, String rule, String device, Tuple tuple, List<RecordId> causes) {
    return fired(owner, rule, device, tuple, withDeploy(causes), true);
  }

  @Override
  public RecordId underived(
      String owner, String rule, String device, Tuple tuple, List<RecordId> causes) {
    return fired(owner, rule, device, tuple, withDeploy(causes), false);
  }

  private RecordId fired(
      String owner, String rule, String device, Tuple tuple, List<RecordId> causes, boolean adds) {
    if (!fabric.has(device)) {
      DeviceLog log = network.log(device);
      RecordId id = adds ? log.derive(tuple, rule, causes) : log.underive(tuple, rule, causes);
      recorded.accept(new Fact(device, tuple, id, adds));
      return id;
    }
    int number = fabric.index(device);
    if (serves.test(number)) {
      staged.add(new TableChange(owner, rule, number, tuple, causes, adds));
    }
    // It has no id yet. No rule reads a switch's tables, so its trigger can stand in.
    return causes.getFirst();
  }
}
