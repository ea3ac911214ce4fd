package io.fabricwise.diagnosis.trigger;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.RootCause;
import java.util.List;

/**
 * The change at which a loss began.
 *
 * @param change equal to one of the loss's causes, if it is the same change
 * @param proof what an answer's proof needs for it besides the causes' records
 * @param rivals other lines that may have been the trigger, where only its time points to it
 */
public record Trigger(RootCause change, List<RecordId> proof, List<RootCause> rivals) {
  public Trigger {
    proof = List.copyOf(proof);
    rivals = List.copyOf(rivals);
  }

  static Trigger of(RootCause cause) {
    return new Trigger(cause, List.of(), List.of());
  }
}
