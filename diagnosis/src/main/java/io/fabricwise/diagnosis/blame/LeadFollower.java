package io.fabricwise.diagnosis.blame;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.replay.App;
import io.fabricwise.diagnosis.replay.Change;
import io.fabricwise.diagnosis.replay.DeclaredRule;
import io.fabricwise.diagnosis.replay.Derivation;
import io.fabricwise.diagnosis.replay.Fact;
import io.fabricwise.diagnosis.replay.Forwarding;
import io.fabricwise.diagnosis.replay.Join;
import io.fabricwise.diagnosis.replay.Past;
import io.fabricwise.diagnosis.replay.Place;
import io.fabricwise.diagnosis.replay.Query;
import io.fabricwise.diagnosis.replay.Rulebook;
import io.fabricwise.diagnosis.replay.World;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows one lead one step. It is thrown away if it has to wait for a read. */
final class LeadFollower implements Join.Observer {
  final Set<Lead> next = new LinkedHashSet<>();
  final List<Reached> changes = new ArrayList<>();
  final List<StateRecord> removals = new ArrayList<>();
  final List<Missing> missing = new ArrayList<>();
  final List<String> unlocated = new ArrayList<>();
  final Set<String> devices = new HashSet<>();
  boolean undeclared;

  private final Past past;
  private final World world;
  private final Bugs bugs;
  private final long recent;
  private boolean deep;
  private boolean needsRemovals;

  /** A change, and the rule through which it was reached if it is a deploy. */
  record Reached(Change change, String rule) {}

  /**
   * @param recent the time from which any removal is of interest
   */
  LeadFollower(Past past, World world, Bugs bugs, long recent) {
    this.past = past;
    this.world = world;
    this.bugs = bugs;
    this.recent = recent;
  }

  void follow(Lead lead) {
    switch (lead) {
      case Lead.Ancestor(RecordId id) -> found(id, past.reads().lookup(id), this::ancestor);
      case Lead.Edited(RecordId id) -> found(id, past.reads().lookup(id), this::edited);
      case Lead.Present present -> {
        deep = present.deep();
        present(present.fact());
      }
      case Lead.Absent absent -> {
        deep = absent.deep();
        past.reads().both(() -> whyNot(absent.query()), () -> removed(absent.query()));
      }
    }
  }

  private void found(Cause cause, Lookup<StateRecord> lookup, Consumer<StateRecord> action) {
    switch (lookup) {
      case Lookup.Found<StateRecord>(StateRecord record) when record.op() != Op.GAP ->
          action.accept(record);
      case Lookup.Found<StateRecord> _ -> missing.add(new Missing(cause.device(), Reason.GAP));
      case Lookup.Missing<StateRecord>(Reason why) -> missing.add(new Missing(cause.device(), why));
    }
  }

  private void ancestor(StateRecord record) {
    if (past.describesApp(record)) {
      ruleText(record);
      return;
    }
    past.reads()
        .<Cause>each(
            record.causes(),
            cause -> {
              if (cause instanceof RecordId id) {
                next.add(new Lead.Ancestor(id));
              } else {
                found(
                    cause,
                    past.reads().resolve(cause, record),
                    cited -> next.add(new Lead.Ancestor(cited.id())));
              }
            });
    Rulebook.Named rule = record.op().isBase() ? null : past.rulebook().ruleOf(record);
    if (rule != null) {
      bugs.behind(record, rule)
          .or(
              () ->
                  past.distrust().fullTables().isEmpty()
                      ? Optional.empty()
                      : bugs.once(record, rule))
          .ifPresent(bug -> changes.add(new Reached(bug.since(), rule.name())));
    }
    boolean explained = record.op().isBase() || rule != null;
    boolean deployed = !explained && unexplained(record);
    if (!deployed && (record.op().isBase() || isUnclaimed(record))) {
      Optional.ofNullable(new Changes(past).of(record))
          .ifPresent(change -> changes.add(new Reached(change, "")));
    }
  }

  /** Whether a firing cites nothing, or only keys that no device is known to have held. */
  private boolean isUnclaimed(StateRecord record) {
    return record.causes().stream()
        .allMatch(
            cause ->
                cause instanceof Cause.ByKey
                    && Forwarding.isWritten(record.tuple().relation())
                    && past.reads().resolve(cause, record) instanceof Lookup.Missing<StateRecord>);
  }

  private void edited(StateRecord record) {
    StateRecord before = past.previous(past.restatements(record).getFirst());
    if (before != null && before.op().adds()) {
      next.add(new Lead.Ancestor(record.id()));
    }
  }

  private void ruleText(StateRecord record) {
    String name = Objects.toString(record.tuple().find("name"), "");
    for (App.Text text : requireNonNull(past.rulebook().app(record.device())).texts(name)) {
      if (text.record().id().equals(record.id()) && text.deploy() != null) {
        changes.add(new Reached(text.deploy(), name));
      }
    }
  }

  /** Returns whether a deploy accounts for a firing that no declared rule does. */
  private boolean unexplained(StateRecord record) {
    String relation = record.tuple().relation();
    past.distrust().unexplained(Place.of(record));
    if (Forwarding.RELATIONS.contains(relation) && !Forwarding.isWritten(relation)) {
      return false;
    }
    undeclared |= !record.causes().isEmpty();
    next.add(new Lead.Ancestor(past.restatements(record).getFirst().id()));
    Change deploy = past.deployBehind(record);
    if (deploy != null) {
      StateRecord named = record.rule().isEmpty() ? past.previous(record) : record;
      changes.add(new Reached(deploy, named == null ? "" : named.rule()));
    }
    return deploy != null;
  }

  private void present(Fact fact) {
    String relation = fact.tuple().relation();
    devices.add(fact.device());
    if (fact.id() != null) {
      next.add(new Lead.Ancestor(fact.id()));
    }
    if (past.rulebook().deriving(relation).isEmpty()) {
      return;
    }
    StateRecord record = past.recordOf(fact);
    Rulebook.Named maker = record == null ? null : past.rulebook().ruleOf(record);
    if (fact.id() != null && maker == null) {
      return;
    }
    Predicate<String> owns =
        device ->
            maker == null || !Forwarding.isWritten(relation) || maker.app().device().equals(device);
    changedRules(fact.place().query(), owns);
    if (maker != null && maker.current() != null && maker.current().keeps()) {
      return;
    }
    // The cited witness may be long gone, so the rules are asked for today's.
    List<DeclaredRule> rules =
        world.rules(relation).stream().filter(rule -> owns.test(rule.owner())).toList();
    Derivation derived = past.derive(rules, fact.place(), world, record);
    if (!Derivation.agrees(derived, fact)) {
      disagreement(fact.place());
    }
    if (derived == null) {
      return;
    }
    for (Join.Firing firing : derived.witnesses()) {
      firing.inputs().forEach(this::addPresent);
      firing.absences().forEach(this::addAbsent);
    }
    if (derived.rule().aggregates()) {
      addAbsent(fact.place().query());
    }
  }

  /** Among an app's derived tuples, rules that can be run find all that a removal would. */
  private void removed(Query query) {
    boolean onSwitch = Forwarding.RELATIONS.contains(query.relation());
    if (!onSwitch && !needsRemovals && !world.rules(query.relation()).isEmpty()) {
      return;
    }
    Map<Tuple.Key, StateRecord> latest = new LinkedHashMap<>();
    past.moment()
        .versions(query, deep ? past.time() : recent, deep)
        .forEach(version -> latest.put(version.tuple().key(), version));
    past.reads()
        .<StateRecord>each(
            latest.values(),
            version -> {
              StateRecord record = standing(version);
              if (record != null
                  && record.op().removes()
                  && !(onSwitch && Forwarding.drops(record.tuple()))) {
                next.add(new Lead.Ancestor(record.id()));
                removals.add(record);
              }
            });
  }

  /** A line that is undone uncovers the version before it, which may have been a removal. */
  private @Nullable StateRecord standing(StateRecord latest) {
    StateRecord version = latest;
    while (version != null && version.op().isBase() && world.descends(version)) {
      version = past.previous(version);
    }
    return version;
  }

  private void whyNot(Query query) {
    devices.add(requireNonNull(query.device()));
    changedRules(query, _ -> true);
    List<DeclaredRule> rules = world.rules(query.relation());
    if (rules.isEmpty()) {
      return;
    }
    SortedMap<Place, Derivation> derived = new TreeMap<>();
    Map<Place, Fact> held = new HashMap<>();
    past.reads()
        .both(
            () -> derived.putAll(Derivation.all(past.reads(), rules, query, world, this)),
            () -> {
              if (!needsRemovals || !derived.isEmpty()) {
                world.select(query).forEach(fact -> held.put(fact.place(), fact));
              }
            });
    past.reads()
        .<Place>each(
            derived.keySet(),
            place -> {
              if (!Derivation.agrees(derived.get(place), held.get(place))) {
                disagreement(place);
              }
            });
  }

  private void changedRules(Query query, Predicate<String> owns) {
    for (Rulebook.Named rule : past.rulebook().deriving(query.relation())) {
      if (owns.test(rule.app().device())) {
        devices.add(rule.app().device());
        Stream.concat(rule.deploys().stream(), past.distrust().breakersOf(rule).stream())
            .forEach(deploy -> changes.add(new Reached(deploy, rule.name())));
      }
    }
  }

  private void disagreement(Place place) {
    boolean route = place.key().relation().equals(Relations.ROUTE);
    Fact rejection = route ? past.rejection(place) : null;
    if (rejection == null) {
      bugs.at(place).ifPresent(bug -> changes.add(new Reached(bug.since(), bug.rule().name())));
    } else {
      past.distrust().fullTable(place.device());
      addPresent(rejection);
      past.moment()
          .versions(place.query(), past.time(), true)
          .forEach(last -> next.add(new Lead.Ancestor(last.id())));
    }
    if (route && past.distrust().fullTables().contains(place.device())) {
      whyRefused(place);
    }
  }

  /** What filled the table, and whatever has moved the route since. */
  private void whyRefused(Place route) {
    world
        .select(new Query(route.device(), Relations.TABLE_FULL, KeyFilter.ALL))
        .forEach(this::addPresent);
    StateRecord filled = past.filled(route);
    if (filled != null) {
      past.turns(route, filled.time()).forEach(turn -> next.add(new Lead.Ancestor(turn.id())));
      // A failure that was on when the table filled makes the route move at its repair.
      past.moment().versions(route.query(), filled.time(), true).stream()
          .limit(1)
          .forEach(then -> next.add(new Lead.Ancestor(then.id())));
    }
  }

  @Override
  public void lookedUp(Query query, List<Fact> found, boolean unique) {
    // With another value, a premise that is there might have given another result.
    List<Fact> valued =
        found.stream().filter(fact -> !fact.tuple().shape().valueNames().isEmpty()).toList();
    if (!unique || found.isEmpty() || !valued.isEmpty()) {
      addAbsent(query);
    }
    if (!Relations.INVENTORY_DEVICE.equals(query.device())
        && world.rules(query.relation()).isEmpty()) {
      valued.stream()
          .map(Fact::id)
          .filter(Objects::nonNull)
          .forEach(id -> next.add(new Lead.Edited(id)));
    }
  }

  /** A sole premise that went took the rule's own tuple with it, and that can be looked for. */
  @Override
  public void unlocated(DeclaredRule rule, Query premise) {
    if (rule.hasOnePremise()) {
      needsRemovals = true;
    } else {
      unlocated.add(premise.relation());
    }
  }

  @Override
  public void blocked(Fact by) {
    addPresent(by);
  }

  private void addPresent(Fact fact) {
    if (!fact.device().equals(Relations.INVENTORY_DEVICE)) {
      next.add(new Lead.Present(fact, deep));
    }
  }

  private void addAbsent(Query query) {
    if (query.device() != null && !query.device().equals(Relations.INVENTORY_DEVICE)) {
      next.add(new Lead.Absent(query, deep));
    }
  }
}
