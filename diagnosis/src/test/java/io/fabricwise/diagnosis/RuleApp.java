package io.fabricwise.diagnosis;

import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.SwitchRelations;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.engine.Engine;
import io.fabricwise.rules.engine.Listener;
import io.fabricwise.rules.lang.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Runs the controller of a {@link TinyFabric} on the engine, beside the routes that it has. */
final class RuleApp implements Listener<RecordId> {
  static final String OUTPUTS =
      """
      output acl(name: text, priority: int, src: prefix, dst: prefix, port: int | action: text).
      output route(table: text, dst: prefix, name: text | action: text, via: text).
      """;

  private record Held(Tuple tuple, String rule, RecordId id) {}

  private final TinyFabric fabric;
  private final String process;
  private final String name;
  private final List<RuleApp> others = new ArrayList<>();
  private final boolean makesStatements;
  private final boolean citesByKey;
  private final Map<Tuple.Key, Held> lines = new LinkedHashMap<>();
  private final Map<Tuple.Key, Integer> numbers = new HashMap<>();
  private final Map<DeviceKey, Held> held = new TreeMap<>();
  private final Set<DeviceKey> outdated = new TreeSet<>();
  private final Map<String, Double> arrivals = new HashMap<>();
  private Engine<RecordId> engine = new Engine<>(this);

  /** The program is that of version 1.0. */
  RuleApp(TinyFabric fabric, String program) {
    this(fabric, program, true, false);
  }

  RuleApp(TinyFabric fabric, String program, boolean makesStatements, boolean citesByKey) {
    process = "app";
    name = "routing";
    this.makesStatements = makesStatements;
    this.citesByKey = citesByKey;
    this.fabric = fabric.at(0);
    // The routes that no rule accounts for become part of the fabric.
    for (String device : List.copyOf(fabric.history.devices())) {
      List.copyOf(fabric.history.export(device)).stream()
          .filter(
              record ->
                  record.op() == Op.DERIVE && SwitchRelations.isWritten(record.tuple().relation()))
          .forEach(record -> fabric.insert(device, record.tuple(), Source.INVENTORY));
    }
    run(new RecordId(process, 1, 1), program);
  }

  private RuleApp(RuleApp first, String name) {
    this.name = name;
    process = name;
    fabric = first.fabric;
    makesStatements = first.makesStatements;
    citesByKey = first.citesByKey;
    lines.putAll(first.lines);
  }

  /** An app that reads the same lines, from its first deploy on. */
  RuleApp another(String app) {
    Tuple listed = Tuple.of("controller", Map.of("device", app), Map.of("app", app));
    fabric.insert("inventory", listed, Source.INVENTORY);
    others.add(new RuleApp(this, app));
    return others.getLast();
  }

  RecordId deploy(double at, String version, String program) {
    RecordId deploy =
        fabric
            .at(at)
            .insert(
                process,
                Tuple.of("deploy", Map.of("app", name), Map.of("version", version)),
                new Source.Deploy(name, version));
    run(deploy, program);
    return deploy;
  }

  /** The new process records what it has, and knows nothing of what the old one had. */
  RecordId restart(double at, String version, String program) {
    fabric.at(at).restart(process, at);
    held.keySet().removeIf(place -> place.device().equals(process));
    RecordId deploy = deploy(at, version, program);
    fabric.add(process, Op.RESTATED, Gaps.RESTATED, null);
    return deploy;
  }

  /** Changes the rules, and records no deploy. */
  void reload(double at, String program) {
    fabric.at(at);
    run(new RecordId(process, 1, 1), program);
  }

  private void run(RecordId deploy, String text) {
    Program program = Program.parse("app.rules", OUTPUTS + text);
    outdated.addAll(held.keySet());
    engine = new Engine<>(this);
    program
        .declarations()
        .forEach((relation, it) -> say(deploy, "declaration", "relation", relation, it.text()));
    engine.deploy(
        process, program, deploy, rule -> say(deploy, "rule", "name", rule.name(), rule.text()));
    lines.values().stream()
        .filter(line -> program.declarations().containsKey(line.tuple().relation()))
        .forEach(line -> engine.insert("config", line.tuple(), line.id()));
    engine.commit();
    for (DeviceKey place : List.copyOf(outdated)) {
      Held gone = held.get(place);
      Held rule =
          held.get(new DeviceKey(process, Tuple.Key.of("rule", Map.of("name", gone.rule()))));
      underived(
          process,
          gone.rule(),
          place.device(),
          gone.tuple(),
          rule == null ? List.of(deploy) : List.of(deploy, rule.id()));
    }
    outdated.clear();
    settle();
  }

  private RecordId say(RecordId deploy, String relation, String key, String name, String text) {
    return derived(
        process,
        "declare",
        process,
        Tuple.of(relation, Map.of(key, name), Map.of("text", text)),
        List.of(deploy));
  }

  /** The next write to a switch arrives only then, and so do the writes after it. */
  void delay(String device, double until) {
    arrivals.put(device, until);
  }

  /** Adds a line, or edits the one with that key. */
  RecordId put(double at, Tuple line) {
    return take(line, write(at, Op.INSERT, line));
  }

  /** One edit of one line that writes several tuples. Returns the first one's id. */
  RecordId putAll(double at, Tuple... tuples) {
    Source line = new Source.Line("net.conf", 99, "r" + at, "ops", "as of " + at);
    List<RecordId> ids =
        Stream.of(tuples).map(tuple -> fabric.at(at).insert("config", tuple, line)).toList();
    for (int i = 0; i < tuples.length; i++) {
      take(tuples[i], ids.get(i));
    }
    return ids.getFirst();
  }

  /** Adds an input that describes the fabric, and so is never a cause. */
  void describe(Tuple fact) {
    take(fact, fabric.insert("config", fact, Source.INVENTORY));
  }

  private RecordId take(Tuple line, RecordId id) {
    lines.put(line.key(), new Held(line, "", id));
    others.forEach(other -> other.take(line, id));
    engine.insert("config", line, id);
    engine.commit();
    settle();
    return id;
  }

  RecordId remove(double at, Tuple line) {
    return drop(line, write(at, Op.DELETE, line));
  }

  private RecordId drop(Tuple line, RecordId id) {
    others.forEach(other -> other.drop(line, id));
    lines.remove(line.key());
    engine.delete("config", line, id);
    engine.commit();
    settle();
    return id;
  }

  private RecordId write(double at, Op op, Tuple line) {
    int number = numbers.computeIfAbsent(line.key(), _ -> 100 + numbers.size());
    return fabric
        .at(at)
        .add(
            "config",
            op,
            line,
            new Source.Line("net.conf", number, "r" + at, "ops", line.toString()));
  }

  private void settle() {
    if (makesStatements) {
      fabric.settle("tor-0", "tor-2", "agg-0-0", "agg-0-1", "spine-0-0");
    }
  }

  private Cause[] cited(List<RecordId> causes) {
    return causes.stream().map(id -> citesByKey ? byKey(id) : id).toArray(Cause[]::new);
  }

  private Cause byKey(RecordId id) {
    StateRecord record =
        fabric.history.export(id.device()).stream()
            .filter(each -> each.id().equals(id))
            .findFirst()
            .orElseThrow();
    return new Cause.ByKey(id.device(), record.tuple().key());
  }

  @Override
  public RecordId derived(
      String owner, String rule, String device, Tuple tuple, List<RecordId> causes) {
    DeviceKey place = new DeviceKey(device, tuple.key());
    if (!outdated.remove(place) || !held.get(place).tuple().equals(tuple)) {
      Optional.ofNullable(arrivals.remove(device)).ifPresent(fabric::at);
      held.put(place, new Held(tuple, rule, fabric.by(rule).derive(device, tuple, cited(causes))));
    }
    return held.get(place).id();
  }

  @Override
  public RecordId underived(
      String owner, String rule, String device, Tuple tuple, List<RecordId> causes) {
    held.remove(new DeviceKey(device, tuple.key()));
    return fabric.by(rule).add(device, Op.UNDERIVE, tuple, null, cited(causes));
  }
}
