package io.fabricwise.simulator.control.apps;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.lang.Declaration;
import io.fabricwise.rules.lang.Program;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.control.devices.Fact;
import io.fabricwise.simulator.control.devices.Network;
import io.fabricwise.simulator.control.engines.Engines;
import io.fabricwise.simulator.control.engines.Step;
import io.fabricwise.simulator.scenario.Bug;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Seconds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One running app: its versions, what it declares, and how it really behaves. */
public final class App {
  private static final String FIRST_VERSION = "1.0";

  private record Declared(Tuple tuple, RecordId id) {}

  private final String name;
  private final AppRules rules;
  private final Network network;
  private final Engines engines;
  private final List<Change> deployed = new ArrayList<>();
  private final Map<Tuple.Key, Declared> declared = new HashMap<>();
  private final Map<String, RecordId> ruleTuples = new HashMap<>();
  private final Map<String, RecordId> deploys = new HashMap<>();
  private int failovers;

  public App(String name, AppRules rules, Network network, Engines engines) {
    this.name = name;
    this.rules = rules;
    this.network = network;
    this.engines = engines;
  }

  public AppRules rules() {
    return rules;
  }

  public void start() {
    run(List.of(recordVersion()), Seconds.INITIAL);
  }

  /** Returns the record of the deploy. */
  public RecordId deploy(Change change) {
    deployed.add(change);
    bugOf(change).filter(BugRules.Planted::timed).ifPresent(bug -> schedule(bug, change.at()));
    RecordId id = recordVersion();
    deploys.put(change.id(), id);
    run(List.of(id), change.at());
    return id;
  }

  public void rollBack(Change change) {
    deployed.remove(change);
    run(List.of(recordVersion()), change.until());
  }

  /** The window of a deploy's bug opens or closes. */
  public void reachEdge(Change change, double now) {
    if (deployed.contains(change)) {
      RecordId edge = schedule(bugOf(change).orElseThrow(), now);
      run(List.of(requireNonNull(deploys.get(change.id())), edge), now);
    }
  }

  public void failOver() {
    failovers++;
    engines.apply(List.of(Fact.insert(network, Schema.device(name), failover(), failoverEvent())));
  }

  public void skipFailover() {
    failovers++;
  }

  public void failBack() {
    engines.apply(List.of(Fact.delete(network, Schema.device(name), failover(), failoverEvent())));
  }

  private Tuple failover() {
    return Tuple.of(Relations.FAILOVER, Map.of("app", name), Map.of("count", failovers));
  }

  private Source failoverEvent() {
    return new Source.Event(Source.Event.APP_FAILOVER, List.of(), name);
  }

  private Optional<BugRules.Planted> bugOf(Change change) {
    return rules.planted().stream().filter(bug -> bug.change().equals(change)).findFirst();
  }

  private RecordId schedule(BugRules.Planted bug, double now) {
    Tuple window =
        Tuple.of(
            "schedule",
            Map.of("name", bug.window()),
            Map.of("open", bug.bug().during().contains(now)));
    Fact fact = Fact.insert(network, Schema.device(name), window, Source.CLOCK);
    engines.apply(List.of(fact));
    return fact.id();
  }

  private RecordId recordVersion() {
    String version =
        deployed.isEmpty()
            ? FIRST_VERSION
            : ((Change.Deploy) deployed.getLast().action()).version();
    Tuple tuple = Tuple.of(Relations.DEPLOY, Map.of("app", name), Map.of("version", version));
    return network.log(Schema.device(name)).insert(tuple, new Source.Deploy(name, version));
  }

  /** Declares and runs the rules as they now stand. The first cause is a deploy. */
  private void run(List<RecordId> causes, double now) {
    // A rewritten rule cannot read its window, so it is swapped in and out instead.
    List<BugRules.Planted> bugs =
        deployed.stream()
            .flatMap(change -> bugOf(change).stream())
            .filter(
                each ->
                    !(each.bug().effect() instanceof Bug.Rewrite)
                        || each.bug().during().contains(now))
            .toList();
    Program told =
        Schema.program(rules.with(bugs.stream().filter(each -> each.bug().declared()).toList()));
    for (Declaration declaration : told.declarations().values()) {
      declare(
          Relations.DECLARATION,
          Map.of("relation", declaration.name()),
          declaration.text(),
          causes);
    }
    for (Rule rule : told.rules()) {
      ruleTuples.put(
          rule.name(), declare(Relations.RULE, Map.of("name", rule.name()), rule.text(), causes));
    }
    engines.deploy(
        new Step.Deploy(name, rules.with(bugs), causes.getFirst(), Map.copyOf(ruleTuples)));
  }

  /**
   * Records a text only if it is new, so that it goes on citing the deploy that first brought it.
   */
  private RecordId declare(
      String relation, Map<String, String> key, String text, List<RecordId> causes) {
    Tuple tuple = Tuple.of(relation, key, Map.of("text", text));
    Declared known = declared.get(tuple.key());
    if (known == null || !known.tuple().equals(tuple)) {
      known = new Declared(tuple, network.log(Schema.device(name)).derive(tuple, "deploy", causes));
      declared.put(tuple.key(), known);
    }
    return known.id();
  }
}
