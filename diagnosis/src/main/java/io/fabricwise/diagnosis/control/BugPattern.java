package io.fabricwise.diagnosis.control;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Value;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which of the tuples that a broken rule's text derives the app has left out, and which it has
 * kept. The real rule is in no record, so a new tuple is judged by which of the two it resembles.
 */
public final class BugPattern {
  private static final int MAX_EXAMPLES = 24;

  enum Forecast {
    DERIVED,
    UNKNOWN,
    OMITTED
  }

  /** A field's value. The device is the field with no name. */
  private record Trait(String field, Value value) {}

  private final Set<Trait> ofAnyOmitted = new HashSet<>();
  private final Set<Trait> ofAllOmitted = new HashSet<>();
  private final Set<Trait> ofAnyKept = new HashSet<>();

  private final Set<Fact> omitted = new LinkedHashSet<>();
  private final Set<Fact> kept = new LinkedHashSet<>();
  private final Set<Fact> added = new LinkedHashSet<>();

  BugPattern() {}

  public List<Fact> someOmitted() {
    return omitted.stream().limit(MAX_EXAMPLES).toList();
  }

  public List<Fact> someKept() {
    return kept.stream().limit(MAX_EXAMPLES).toList();
  }

  /** Whether the app has also derived a tuple that the text does not. */
  public boolean adds() {
    return !added.isEmpty();
  }

  /**
   * Whether the tuples that the app added surround this one: the same for the same addresses on
   * another switch, say, or for several other addresses here.
   */
  public boolean mayAdd(Fact fact) {
    if (fact.tuple().keyFields().size() < 2) {
      return false;
    }
    int otherAddresses = 0;
    for (Fact other : added) {
      Set<Trait> apart = traits(fact);
      apart.removeAll(traits(other));
      boolean elsewhere = apart.size() == 1 && !isAddress(apart.iterator().next());
      // Of two values for one key the least wins, so a hidden one may be any other.
      apart.removeIf(trait -> fact.tuple().valueFields().containsKey(trait.field()));
      boolean here = apart.size() == 1 && isAddress(apart.iterator().next());
      if (elsewhere || (here && ++otherAddresses > 1)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether this is the first. */
  boolean added(Fact fact) {
    return added.add(fact) && added.size() == 1;
  }

  /** Returns whether this is news. */
  boolean omitted(Fact fact) {
    omitted.add(fact);
    Set<Trait> traits = traits(fact);
    if (ofAnyOmitted.isEmpty()) {
      ofAllOmitted.addAll(traits);
      noteTraits(kept);
    }
    ofAllOmitted.retainAll(traits);
    return ofAnyOmitted.addAll(traits);
  }

  /** Returns whether this is news. */
  boolean kept(Collection<Fact> facts) {
    kept.addAll(facts);
    // Their traits tell nothing until a tuple has been left out, and mostly none ever is.
    return !omitted.isEmpty() && noteTraits(facts);
  }

  private boolean noteTraits(Collection<Fact> ofKept) {
    int known = ofAnyKept.size();
    ofKept.forEach(fact -> ofAnyKept.addAll(traits(fact)));
    return ofAnyKept.size() > known;
  }

  /** A rule that adds tuples of its own may also spoil one that it does not leave out. */
  Forecast of(Fact fact) {
    Forecast forecast = byLikeness(fact);
    return adds() && forecast == Forecast.DERIVED ? Forecast.UNKNOWN : forecast;
  }

  private Forecast byLikeness(Fact fact) {
    if (ofAnyOmitted.isEmpty()) {
      return Forecast.DERIVED;
    }
    Set<Trait> traits = traits(fact);
    Set<Trait> telling = new HashSet<>(ofAllOmitted);
    telling.removeAll(ofAnyKept);
    if (ofAnyKept.isEmpty()) {
      return traits.containsAll(telling) ? Forecast.OMITTED : Forecast.UNKNOWN;
    } else if (telling.isEmpty()) {
      // No one value marks them all, as when the rule skips a list of switches.
      traits.removeAll(ofAnyKept);
      return Collections.disjoint(traits, ofAnyOmitted) ? Forecast.DERIVED : Forecast.UNKNOWN;
    } else if (traits.containsAll(telling)) {
      return Forecast.OMITTED;
    }
    return Collections.disjoint(traits, telling) ? Forecast.DERIVED : Forecast.UNKNOWN;
  }

  private static boolean isAddress(Trait trait) {
    return trait.value() instanceof Prefix;
  }

  private static Set<Trait> traits(Fact fact) {
    Set<Trait> traits = new HashSet<>(Set.of(new Trait("", new Value.Text(fact.device()))));
    for (Map<String, Value> fields :
        List.of(fact.tuple().keyFields(), fact.tuple().valueFields())) {
      fields.forEach((name, value) -> traits.add(new Trait(name, value)));
    }
    return traits;
  }
}
