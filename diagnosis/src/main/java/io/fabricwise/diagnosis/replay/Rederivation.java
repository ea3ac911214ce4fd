package io.fabricwise.diagnosis.replay;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.plan.Pattern;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out by the declared rules which tuples under a query differ in a world.
 *
 * <p>Most differences are tiny, so a rule is joined from each differing input to the keys that it
 * touches, and only those are derived again. A rule whose text differs, or that has many differing
 * inputs, is evaluated whole under the query instead.
 */
final class Rederivation {
  private static final int FEW_INPUTS = 4;

  /** Beyond this, a changed rule's difference is not listed, but asked for piece by piece. */
  private static final int MAX_LOOKUPS = 2_000;

  private final Past past;
  private final Reads reads;
  private final World world;
  private final Set<Change> undone;
  private final State recorded;
  private final State replayed;
  private final Arbiter arbiter;

  private final Set<Rulebook.Named> rolledBack = new HashSet<>();
  private final Set<Rulebook.Named> toMend = new HashSet<>();
  private final Set<String> revived = new HashSet<>();
  private final Set<String> rerouted = new HashSet<>();
  private final Set<String> roots = new HashSet<>();
  private final Set<String> unlisted = new HashSet<>();
  private final Map<Query, List<Affected>> affected = new HashMap<>();
  private final Set<Rulebook.Named> differing = new HashSet<>();

  /** How many listings of a premise's difference are under way, one inside another. */
  private int listings;

  /** A listing leaves open the key from which a rule finds a premise's device. */
  private static final class Unlocated extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unlocated() {
      super(null, null, false, false);
    }
  }

  /** A differing tuple in one atom, through which the rule may fire in the world or the record. */
  private record Input(int atom, Fact fact, boolean inWorld) {}

  /** A rule that may derive something else; {@code inputs} is null if it must be run whole. */
  private record Affected(Rulebook.Named named, @Nullable List<Input> inputs) {
    boolean hasManyInputs() {
      return inputs != null && inputs.size() > FEW_INPUTS;
    }
  }

  Rederivation(Past past, World world, Set<Change> undone) {
    this.past = past;
    this.reads = past.reads();
    this.world = world;
    this.undone = undone;
    recorded = consulting(past.moment());
    replayed = consulting(world);
    for (Change change : undone) {
      toMend.addAll(past.distrust().brokenBy(change));
      rolledBack.addAll(past.rulebook().changedBy(change));
      Tuple tuple = change.record().tuple();
      if (tuple.relation().equals(Relations.SWITCH_DOWN) && tuple.find("device") != null) {
        revived.add(tuple.text("device"));
        roots.addAll(Forwarding.RELATIONS);
      }
    }
    Stream.concat(toMend.stream(), rolledBack.stream())
        .flatMap(named -> named.texts().stream())
        .map(App.Text::rule)
        .filter(Objects::nonNull)
        .forEach(rule -> roots.add(rule.head().name()));
    arbiter = new Arbiter(past, world, recorded, replayed, toMend);
  }

  private State consulting(State state) {
    return query -> {
      if (query.device() == null) {
        if (listings > 0) {
          throw new Unlocated();
        }
        past.distrust().unlocated(query);
      }
      world.consult(query);
      return state.select(query);
    };
  }

  /** The relations whose own rules differ. */
  Set<String> relations() {
    return roots;
  }

  Arbiter arbiter() {
    return arbiter;
  }

  boolean revives(String device) {
    return revived.contains(device);
  }

  boolean reachesRoutesOf(String device) {
    return rerouted.contains(device);
  }

  boolean differsBy(Rulebook.Named rule) {
    return differing.contains(rule);
  }

  List<DeclaredRule> rules(String relation) {
    return Rulebook.without(undone, past.rulebook().deriving(relation));
  }

  void undo(Query query, Map<Place, Optional<Fact>> delta) {
    List<Rulebook.Named> rules = past.rulebook().deriving(query.relation());
    if (rules.isEmpty()) {
      return;
    } else if (revived.contains(query.device())) {
      restate(query, rules, delta);
      return;
    } else if (past.rulebook().isRecursive(query.relation())) {
      undoRecursive(query, delta);
      return;
    }
    List<Affected> touched = affected(query.anywhere());
    if (touched.isEmpty()) {
      return;
    }
    SortedMap<Place, Set<App>> keys = new TreeMap<>();
    SortedMap<Place, Fact> fresh = new TreeMap<>();
    reads.<Affected>each(
        touched,
        rule -> {
          List<Input> inputs = rule.inputs();
          if (inputs == null || (rule.hasManyInputs() && isOnSwitch(query))) {
            runWhole(rule.named(), query, keys, fresh);
          } else {
            reads.<Input>each(inputs, input -> follow(rule.named(), input, query, keys, fresh));
          }
        });
    // A rule that is run whole notes only the keys that come out otherwise.
    if (query.relation().equals(Relations.ROUTE)
        && query.device() != null
        && (!keys.isEmpty() || touched.stream().anyMatch(Affected::hasManyInputs))) {
      rerouted.add(query.device());
    }
    reads.<Place>each(
        keys.keySet(),
        place -> {
          Fact actual = world.recordedAt(place, isOnSwitch(query) ? query : place.query());
          Fact now = fresh.get(place);
          if (now == null || !isSettled(now, actual, touched.size())) {
            now = arbiter.decide(place, requireNonNull(keys.get(place)), actual);
          }
          if (!Objects.equals(Fact.tupleOf(now), Fact.tupleOf(actual))) {
            delta.put(place, Optional.ofNullable(now));
          }
        });
  }

  /**
   * Whether a tuple that a rule newly derives can be taken as it is: no rival can give it another
   * value, and no broken rule explains why the record lacks it.
   */
  private boolean isSettled(Fact fresh, @Nullable Fact actual, int touchedRules) {
    return actual == null
        && (touchedRules == 1 || fresh.tuple().shape().valueNames().isEmpty())
        && !past.distrust().relations().contains(fresh.tuple().relation());
  }

  private static boolean isOnSwitch(Query query) {
    return query.device() != null && Forwarding.RELATIONS.contains(query.relation());
  }

  /** The same for all the switches that a trace asks about, so it is worked out once. */
  private List<Affected> affected(Query query) {
    List<Affected> known = affected.get(query);
    if (known != null) {
      return known;
    }
    List<Affected> found = new ArrayList<>();
    reads.<Rulebook.Named>each(
        past.rulebook().deriving(query.relation()),
        named -> {
          DeclaredRule rule = named.current();
          if (rolledBack.contains(named) || toMend.contains(named)) {
            found.add(new Affected(named, null));
          } else if (rule != null && !rule.keeps()) {
            List<Input> inputs = inputs(rule, query);
            if (inputs == null || !inputs.isEmpty()) {
              found.add(new Affected(named, inputs));
            }
          }
        });
    affected.put(query, found);
    return found;
  }

  private @Nullable List<Input> inputs(DeclaredRule rule, Query query) {
    Join join = Join.of(reads, rule, query);
    List<Pattern> atoms = rule.compiled().atoms();
    if (join == null) {
      return List.of();
    } else if (atoms.stream().anyMatch(atom -> unlisted.contains(atom.declaration().name()))) {
      return null;
    }
    List<Input> inputs = new ArrayList<>();
    reads.<Integer>each(
        IntStream.range(0, atoms.size())
            .filter(atom -> world.isTainted(atoms.get(atom).declaration().name()))
            .boxed()
            .toList(),
        atom -> {
          if (unlisted.contains(atoms.get(atom).declaration().name())) {
            throw reads.again();
          }
          SortedMap<Place, Optional<Fact>> delta = list(join.atom(atom));
          boolean negated = rule.negates(atom);
          reads.<Place>each(
              delta.keySet(),
              place -> {
                Fact old = past.moment().at(place);
                if (old != null) {
                  inputs.add(new Input(atom, old, negated));
                }
                requireNonNull(delta.get(place))
                    .ifPresent(now -> inputs.add(new Input(atom, now, !negated)));
              });
        });
    inputs.removeIf(input -> join.through(input.atom(), input.fact()) == null);
    return inputs;
  }

  /**
   * A premise's difference. If it cannot be listed, the rules that read it are run whole instead,
   * and their other atoms supply the keys.
   */
  private SortedMap<Place, Optional<Fact>> list(Query premise) {
    listings++;
    try {
      return world.delta(premise);
    } catch (Unlocated _) {
      throw stopListing(premise.relation());
    } finally {
      listings--;
    }
  }

  private RuntimeException stopListing(String relation) {
    unlisted.add(relation);
    unlisted.addAll(past.rulebook().downstream(relation));
    return reads.again();
  }

  private void follow(
      Rulebook.Named named,
      Input input,
      Query query,
      Map<Place, Set<App>> keys,
      Map<Place, Fact> fresh) {
    DeclaredRule rule = requireNonNull(named.current());
    Join join = Join.of(reads, rule, query);
    Join through = join == null ? null : join.through(input.atom(), input.fact());
    if (through == null) {
      return;
    }
    for (Join.Firing firing : through.firings(input.inWorld() ? replayed : recorded)) {
      Fact head = firing.head();
      note(keys, head.place(), named);
      if (input.inWorld() && rule.head().value().isEmpty()) {
        fresh.put(head.place(), head);
        arbiter.countOn(named, head.place());
      }
    }
  }

  /**
   * @param fresh takes the tuples that the rule newly derives
   */
  private void runWhole(
      Rulebook.Named named, Query query, Map<Place, Set<App>> keys, Map<Place, Fact> fresh) {
    Map<Place, Tuple> was = new HashMap<>();
    Map<Place, Derivation> now = new HashMap<>();
    int[] lookups = {0};
    reads.both(
        () -> {
          if (toMend.contains(named)) {
            past.moment().select(query).forEach(fact -> was.put(fact.place(), fact.tuple()));
          } else {
            derive(Rulebook.inForce(List.of(named)), query, limited(recorded, query, lookups))
                .forEach((place, derived) -> was.put(place, derived.fact().tuple()));
          }
        },
        () ->
            now.putAll(
                derive(
                    Rulebook.without(undone, List.of(named)),
                    query,
                    limited(replayed, query, lookups))));
    now.forEach(
        (place, derived) -> {
          Tuple old = was.remove(place);
          if (!derived.fact().tuple().equals(old)) {
            note(keys, place, named);
          }
          if (old == null && !toMend.contains(named)) {
            fresh.put(place, derived.fact());
            arbiter.countOn(named, place);
          }
        });
    was.keySet().forEach(place -> note(keys, place, named));
  }

  /** Gives up on listing a relation's difference when that takes too many lookups. */
  private State limited(State state, Query query, int[] lookups) {
    String relation = query.relation();
    if (unlisted.contains(relation) || isOnSwitch(query)) {
      return state;
    }
    return lookup -> {
      if (++lookups[0] > MAX_LOOKUPS) {
        throw stopListing(relation);
      }
      return state.select(lookup);
    };
  }

  private SortedMap<Place, Derivation> derive(List<DeclaredRule> rules, Query query, State state) {
    return Derivation.all(reads, rules, query, state, Join.Observer.NONE);
  }

  private void note(Map<Place, Set<App>> keys, Place place, Rulebook.Named named) {
    world.consult(named.app().device());
    differing.add(named);
    keys.computeIfAbsent(place, _ -> new HashSet<>()).add(named.app());
  }

  /**
   * A dead switch reported nothing, so its recorded tables are stale and only the rules can say.
   */
  private void restate(Query query, List<Rulebook.Named> rules, Map<Place, Optional<Fact>> delta) {
    reads.both(
        () -> past.moment().select(query),
        () -> derive(Rulebook.without(undone, rules), query, replayed));
    SortedMap<Place, Derivation> now = derive(Rulebook.without(undone, rules), query, replayed);
    now.values().removeIf(derived -> !arbiter.isReliable(derived));
    reads.<Fact>each(
        past.moment().select(query),
        fact -> {
          StateRecord record = past.recordOf(fact);
          if (Derivation.agrees(now.get(fact.place()), fact)) {
            now.remove(fact.place());
          } else if (record != null && past.rulebook().ruleOf(record) != null) {
            delta.put(fact.place(), Optional.empty());
          }
        });
    now.forEach((place, derived) -> delta.put(place, Optional.of(derived.fact())));
  }

  /** Recorded tuples may hold each other up in a cycle, so a recursion is derived from nothing. */
  private void undoRecursive(Query query, Map<Place, Optional<Fact>> delta) {
    Rulebook rulebook = past.rulebook();
    Set<Fact> now = Fixpoint.of(past, query, this::rules, replayed);
    boolean mends = rulebook.deriving(query.relation()).stream().anyMatch(toMend::contains);
    Set<Fact> was =
        mends
            ? past.moment().select(query).stream()
                .map(fact -> new Fact(fact.device(), fact.tuple(), null))
                .collect(Collectors.toSet())
            : Fixpoint.of(
                past, query, relation -> Rulebook.inForce(rulebook.deriving(relation)), recorded);
    if (mends && !was.equals(now)) {
      arbiter.noteMended();
    }
    was.stream()
        .filter(fact -> !now.contains(fact))
        .forEach(fact -> delta.put(fact.place(), Optional.empty()));
    now.stream()
        .filter(fact -> !was.contains(fact))
        .forEach(fact -> delta.put(fact.place(), Optional.of(fact)));
  }
}
