package io.fabricwise.diagnosis.control;

import io.fabricwise.model.StateRecord;
import java.util.Optional;

/** How a key's record stands to the declared rules. */
public sealed interface Conformance {
  /** It follows them, or too little is known to say. */
  record Follows() implements Conformance {}

  /**
   * It follows them for inputs that have changed since.
   *
   * @param held what its record holds
   * @param due what the present inputs give
   * @param rule the one that has yet to act
   */
  record Late(
      DeviceKey place, Optional<Fact> held, Optional<Fact> due, Rulebook.Named rule, InputView seen)
      implements Conformance {

    /** Whether catching up will add or remove the tuple, or change how it treats packets. */
    public boolean matters() {
      return !SwitchRelations.alike(
          Fact.tupleOf(held.orElse(null)), Fact.tupleOf(due.orElse(null)));
    }
  }

  /** The rules still give what it last held, but its device restarted and did not restate that. */
  record NotRestated(StateRecord last) implements Conformance {}

  record Broken(Deviations.Bug bug) implements Conformance {}
}
