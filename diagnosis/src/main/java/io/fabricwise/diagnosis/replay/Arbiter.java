package io.fabricwise.diagnosis.replay;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Settles what one key holds in a world, where the rules and the record may disagree on it. */
final class Arbiter {
  private final Past past;
  private final Reads reads;
  private final World world;
  private final Set<Change> undone;
  private final State recorded;
  private final State replayed;
  private final Set<Rulebook.Named> toMend;

  private final Map<Rulebook.Named, SortedSet<Place>> countedOn = new LinkedHashMap<>();
  private final Map<Rulebook.Named, Set<Fact>> rivals = new LinkedHashMap<>();
  private boolean mended;

  /**
   * @param toMend the rules that an undone deploy broke without declaring it
   */
  Arbiter(Past past, World world, State recorded, State replayed, Set<Rulebook.Named> toMend) {
    this.past = past;
    this.reads = past.reads();
    this.world = world;
    this.undone = world.undone();
    this.recorded = recorded;
    this.replayed = replayed;
    this.toMend = toMend;
  }

  /** Whether an app was made to follow a rule that it declares and breaks. */
  boolean mended() {
    return mended;
  }

  Map<Rulebook.Named, SortedSet<Place>> countedOn() {
    return countedOn;
  }

  Map<Rulebook.Named, Set<Fact>> rivals() {
    return rivals;
  }

  void noteMended() {
    mended = true;
  }

  void countOn(Rulebook.Named rule, Place place) {
    countedOn.computeIfAbsent(rule, _ -> new TreeSet<>()).add(place);
  }

  /**
   * What a key holds in the world. Where the record and the rules disagree, an undo must not be
   * credited with setting that right, so only what the undo itself alters is taken from the rules.
   */
  @Nullable Fact decide(Place place, Set<App> apps, @Nullable Fact actual) {
    Fact now = byTheRules(place, apps, actual);
    return now == null && actual != null && !Forwarding.RELATIONS.contains(place.key().relation())
        ? uncovered(actual)
        : now;
  }

  private @Nullable Fact byTheRules(Place place, Set<App> apps, @Nullable Fact actual) {
    // Apps share their own relations, but an entry on a switch belongs to one of them.
    List<Rulebook.Named> rules =
        past.rulebook().deriving(place.key().relation()).stream()
            .filter(
                named ->
                    apps.contains(named.app()) || !Forwarding.isWritten(place.key().relation()))
            .toList();
    StateRecord record =
        actual != null && actual.tuple().shape().valueNames().isEmpty()
            ? past.recordOf(actual)
            : null;
    @Nullable Derivation[] both = new Derivation[2];
    reads.both(
        () -> both[0] = past.derive(Rulebook.inForce(rules), place, recorded, record),
        () -> both[1] = past.derive(Rulebook.without(undone, rules), place, replayed, record));
    Derivation was = both[0];
    Derivation derived = reliable(both[1], actual == null ? null : was, rules);
    Fact now = derived == null ? null : derived.fact();
    if (was != null && now == null && actual != null && isHeldByABug(actual)) {
      return actual;
    } else if (Derivation.agrees(was, actual)) {
      mended |= derived != null && toMend.contains(past.rulebook().named(derived.rule()));
      return Derivation.agrees(derived, actual) ? actual : now;
    } else if (isMended(place, derived == null ? was : derived, actual)) {
      mended = true;
      return now;
    } else if (was != null && now == null && isOfOtherRule(actual, was)) {
      return actual;
    } else if (was == null || now == null) {
      return was == null && now == null ? actual : now;
    }
    if (actual != null) {
      return merged(was.fact().tuple(), now.tuple(), actual);
    }
    // What one rule left out, another may derive once the undo lets it fire.
    List<DeclaredRule> other = List.of(requireNonNull(derived).rule());
    return Derivation.at(reads, other, place, recorded) == null ? now : null;
  }

  /** Whether a tuple is the work of a broken rule that stays, though a sound one derives it too. */
  private boolean isHeldByABug(Fact actual) {
    StateRecord record = past.distrust().bugs().isEmpty() ? null : past.recordOf(actual);
    Rulebook.Named maker = record == null ? null : past.rulebook().ruleOf(record);
    return maker != null
        && past.distrust().isBroken(maker)
        && !toMend.contains(maker)
        && Derivation.at(reads, Rulebook.inForce(List.of(maker)), actual.place(), recorded) == null;
  }

  private boolean isOfOtherRule(@Nullable Fact actual, Derivation derived) {
    StateRecord record = past.recordOf(actual);
    return record != null
        && !past.rulebook().named(derived.rule()).equals(past.rulebook().ruleOf(record));
  }

  /** The derivation, or the next best if the app would leave that one out. */
  private @Nullable Derivation reliable(
      @Nullable Derivation derived, @Nullable Derivation was, List<Rulebook.Named> rules) {
    if (derived == null
        || (was != null && was.rule().equals(derived.rule()) && was.fact().equals(derived.fact()))
        || isReliable(derived)) {
      return derived;
    }
    List<Rulebook.Named> others = new ArrayList<>(rules);
    // Not by its name, which the texts of two rules may share.
    others.removeIf(named -> derived.rule().equals(named.without(undone)));
    List<DeclaredRule> texts = Rulebook.without(undone, others);
    return reliable(Derivation.at(reads, texts, derived.fact().place(), replayed), was, others);
  }

  /** Whether the app can be expected to derive what its rule's text does. */
  boolean isReliable(Derivation derived) {
    Rulebook.Named rule = past.rulebook().named(derived.rule());
    if (past.distrust().mayOmit(rule, derived.fact(), undone)) {
      return false;
    }
    countOn(rule, derived.fact().place());
    return true;
  }

  private boolean isMended(Place place, @Nullable Derivation derived, @Nullable Fact actual) {
    if (toMend.isEmpty()
        || past.distrust().blamesOther(place, undone)
        || (place.key().relation().equals(Relations.ROUTE) && past.rejection(place) != null)) {
      return false;
    }
    StateRecord record = past.recordOf(actual);
    return (record != null && toMend.contains(past.rulebook().ruleOf(record)))
        || (derived != null && toMend.contains(past.rulebook().named(derived.rule())));
  }

  /** The recorded tuple, with the undo's effect on those fields in which it followed the rule. */
  private static Fact merged(Tuple was, Tuple now, Fact actual) {
    Map<String, Value> fields = actual.tuple().valueFields();
    fields.replaceAll((name, value) -> value.equals(was.find(name)) ? now.get(name) : value);
    Tuple tuple = Tuple.of(now.relation(), actual.tuple().keyFields(), fields);
    return tuple.equals(actual.tuple()) ? actual : new Fact(actual.device(), tuple, null);
  }

  /** What a broken rule had put on a key before an undone deploy took the key over. */
  private @Nullable Fact uncovered(Fact gone) {
    Place place = gone.place();
    List<Rulebook.Named> all = past.rulebook().deriving(place.key().relation());
    if (all.stream().noneMatch(this::isUndone)) {
      return null;
    }
    List<Rulebook.Named> others =
        all.stream()
            .filter(named -> !isUndone(named))
            .filter(
                named ->
                    Rulebook.inForce(List.of(named)).stream()
                        .anyMatch(rule -> Join.of(reads, rule, place.query()) != null))
            .toList();
    others.forEach(named -> rivals.computeIfAbsent(named, _ -> new LinkedHashSet<>()).add(gone));
    StateRecord record =
        others.stream().anyMatch(past.distrust()::isBroken) ? past.recordOf(gone) : null;
    StateRecord displaced = record == null ? null : past.previous(record);
    if (displaced == null || displaced.op().removes() || world.descends(displaced)) {
      return null;
    }
    Rulebook.Named rule = past.rulebook().ruleOf(displaced);
    boolean stands =
        rule != null
            && others.contains(rule)
            && past.distrust().breakersOf(rule).stream().anyMatch(rule.app()::stillRuns)
            && Collections.disjoint(past.distrust().breakersOf(rule), undone);
    return stands ? Fact.of(displaced) : null;
  }

  private boolean isUndone(Rulebook.Named rule) {
    return toMend.contains(rule) || !Collections.disjoint(rule.deploys(), undone);
  }
}
