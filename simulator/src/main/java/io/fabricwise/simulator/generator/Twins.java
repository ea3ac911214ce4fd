package io.fabricwise.simulator.generator;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.simulator.scenario.Bug;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Incident;
import io.fabricwise.simulator.scenario.Match;
import io.fabricwise.simulator.scenario.Scenario;
import java.util.List;
import java.util.Optional;

/**
 * Incidents in which one undeclared bug does no harm. If one has left the same records as the
 * original, no diagnosis can tell the two apart.
 */
final class Twins {
  private static final Match NOTHING = new Match.NamedSet("empty");

  private Twins() {}

  static boolean isHidden(Change change) {
    return change.action() instanceof Change.Deploy deploy
        && deploy.bug().filter(bug -> !bug.declared()).isPresent();
  }

  static List<Scenario> of(Generated incident) {
    Scenario scenario = incident.scenario();
    Incident plot = scenario.incidents().getFirst();
    return scenario.changes().stream()
        .filter(Twins::isHidden)
        .map(
            hidden ->
                new Incident(
                    plot.id(),
                    replace(plot.changes(), hidden, incident),
                    replace(plot.decoys(), hidden, incident),
                    plot.questions()))
        .map(twin -> scenario.withIncidents(List.of(twin)))
        .toList();
  }

  private static List<Change> replace(List<Change> changes, Change hidden, Generated incident) {
    return changes.stream()
        .map(each -> each.equals(hidden) ? harmless(each, incident) : each)
        .toList();
  }

  private static Change harmless(Change change, Generated incident) {
    var deploy = (Change.Deploy) change.action();
    Bug bug = deploy.bug().orElseThrow();
    Bug.Effect effect =
        switch (bug.effect()) {
          case Bug.OmitsRoute omits -> new Bug.OmitsRoute(omits.devices(), NOTHING);
          case Bug.WrongNextHop wrong ->
              new Bug.WrongNextHop(wrong.devices(), NOTHING, wrong.via());
          case Bug.Rewrite rewrite ->
              incident.oracle().controllers().firstRules(deploy.app()).stream()
                  .filter(rule -> rule.name().equals(bug.rule()))
                  .map(Rule::text)
                  .map(Bug.Rewrite::new)
                  .findFirst()
                  .orElse(rewrite);
          // These show in the app's own tuples as soon as they do anything.
          case Bug.KeepsDeadMember _, Bug.WidensMatch _, Bug.ReplaysRemovedLine _ -> bug.effect();
        };
    var mended = new Bug(bug.rule(), effect, false, bug.during());
    return new Change(
        change.id(),
        change.at(),
        change.until(),
        new Change.Deploy(deploy.app(), deploy.version(), Optional.of(mended)));
  }

  /** Whether every device has the same state records up to a time. */
  static boolean recordAlike(MemoryHistory one, MemoryHistory other, long until) {
    return one.devices().equals(other.devices())
        && one.devices().stream()
            .allMatch(device -> upTo(one, device, until).equals(upTo(other, device, until)));
  }

  private static List<StateRecord> upTo(MemoryHistory history, String device, long until) {
    return history.export(device).stream().filter(record -> record.time() <= until).toList();
  }
}
