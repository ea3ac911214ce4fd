package io.fabricwise.diagnosis.blame;

import io.fabricwise.diagnosis.replay.Change;
import io.fabricwise.diagnosis.replay.Past;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Lines that say of themselves that they only connect things, as a session or an address does.
 * Undoing any on the way to a faulty switch ends the loss there, so a fault would have dozens.
 */
final class Plumbing {
  private final Set<Change> cleared = new HashSet<>();

  /** Whether the trial's last undo only closes the way to where the packets were lost. */
  static boolean closesTheWay(Trial trial) {
    return isPlumbing(trial) && !Steering.reaches(trial.trace(), trial.last().branch());
  }

  /** Notes the lines that end the loss alone and were not named, so that no set brings them in. */
  void clear(List<Trial> alone, List<Trial> named) {
    cleared.clear();
    alone.stream()
        .filter(trial -> trial.delivered() && isPlumbing(trial) && !named.contains(trial))
        .forEach(trial -> cleared.add(trial.last().change()));
  }

  /**
   * Drops the lines that were there before the latest cause.
   *
   * @param causes trials that end the loss, oldest change first
   */
  List<Trial> withoutOlder(List<Trial> causes) {
    return causes.stream()
        .filter(trial -> trial.undone().size() == 1 || !cleared.contains(trial.last().change()))
        .filter(
            trial -> !isPlumbing(trial) || time(trial) >= time(causes.getLast()) - Past.CONVERGENCE)
        .toList();
  }

  private static boolean isPlumbing(Trial trial) {
    return Value.of(true).equals(trial.last().change().record().tuple().find(Relations.PLUMBING));
  }

  private static long time(Trial trial) {
    return trial.last().change().time();
  }
}
