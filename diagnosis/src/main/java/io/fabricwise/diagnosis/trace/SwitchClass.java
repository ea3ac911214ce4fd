package io.fabricwise.diagnosis.trace;

import static java.util.Objects.requireNonNull;

import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Those among some switches that hold what a model does under some looks, as the spines of a plane
 * do. Immutable.
 */
public final class SwitchClass {
  private final Counterparts model;
  private final List<String> switches;
  private final List<@Nullable List<List<Entry>>> held;

  /**
   * @param held for each of the switches, what each look finds there; null if it is no member
   */
  public SwitchClass(
      Counterparts model, List<String> switches, List<@Nullable List<List<Entry>>> held) {
    this.model = model;
    this.switches = switches;
    this.held = held;
  }

  /** Whether the switch with this place in the list is a member. */
  boolean has(int place) {
    return held.get(place) != null;
  }

  /** The members that pass a test, which is made in order. */
  public SwitchClass where(Predicate<String> test) {
    List<@Nullable List<List<Entry>>> left = new ArrayList<>(held);
    for (int i = 0; i < left.size(); i++) {
      if (has(i) && !test.test(switches.get(i))) {
        left.set(i, null);
      }
    }
    return new SwitchClass(model, switches, left);
  }

  /** A member's decisions, with its own entries in them. */
  List<Decision> decisionsOf(int place, List<Decision> ofTheModel) {
    List<List<Entry>> own = requireNonNull(held.get(place));
    List<Decision> decisions = new ArrayList<>(ofTheModel.size());
    for (Decision way : ofTheModel) {
      decisions.add(
          way.on(switches.get(place), model.of(way.matched(), own), model.of(way.choices(), own)));
    }
    return decisions;
  }
}
