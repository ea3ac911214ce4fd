package io.fabricwise.diagnosis.causes;

import static io.fabricwise.model.Checks.check;

import java.util.List;

/** What undoing some changes does to the loss, by every guess that the records allow. */
sealed interface UndoResult {
  record Ends() implements UndoResult {}

  record Continues() implements UndoResult {}

  /**
   * It ends by one guess, and continues by another.
   *
   * @param switches where the guesses part
   */
  record Depends(List<String> switches) implements UndoResult {
    public Depends {
      check(!switches.isEmpty(), "name the switches");
      switches = List.copyOf(switches);
    }
  }
}
