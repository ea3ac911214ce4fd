package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.BaseChanges;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lines that say of themselves that they only connect things, as a session or an address does.
 * Undoing any on the way to a faulty switch ends the loss there, so a fault would have dozens.
 */
final class Plumbing {
  private final long recordingBegan;
  private final Set<Change> cleared = new HashSet<>();

  Plumbing(long recordingBegan) {
    this.recordingBegan = recordingBegan;
  }

  /** A fabric has thousands of these, so they are tried only if no later change is a cause. */
  boolean isOriginal(Change change) {
    return isPlumbing(change) && !isLater(change);
  }

  boolean isLater(Change change) {
    return change.time() > recordingBegan;
  }

  /**
   * Whether the trial's last undo only closes the way to where the packets were lost. A line that
   * draws a rack's packets to one of its several switches is plumbing too.
   */
  static boolean closesTheWay(Trial trial) {
    Branch lost = trial.last().branch();
    Change change = trial.last().change();
    return (isPlumbing(change)
            || Stream.concat(Stream.of(lost.last().device()), names(change))
                .anyMatch(trial.trace().reached()::takesAnotherExitThan))
        && !Steering.reaches(trial.trace(), lost);
  }

  /** A line says which switch it is for in one of its fields, whatever that is called. */
  private static Stream<String> names(Change change) {
    Tuple line = change.record().tuple();
    return IntStream.range(0, line.shape().size()).mapToObj(line::get).map(Value::toString);
  }

  /** Notes the lines that end the loss alone and were not named, so that no set brings them in. */
  void clear(List<Trial> alone, List<Trial> named) {
    cleared.clear();
    alone.stream()
        .filter(trial -> trial.delivered() && !named.contains(trial))
        .map(trial -> trial.last().change())
        .filter(Plumbing::isPlumbing)
        .forEach(cleared::add);
  }

  /** Drops the lines whose undoing opens the same paths as that of a later cause. */
  List<Trial> withoutConduits(List<Trial> causes) {
    return causes.stream()
        .filter(trial -> trial.undone().size() == 1 || !cleared.contains(trial.last().change()))
        .filter(trial -> causes.stream().noneMatch(later -> isConduit(trial, later)))
        .toList();
  }

  private static boolean isConduit(Trial trial, Trial later) {
    Change change = trial.last().change();
    return isPlumbing(change)
        && change.time() < later.last().change().time()
        && !BaseChanges.sameRevision(change.record(), later.last().change().record())
        && links(trial).equals(links(later));
  }

  private static Set<String> links(Trial trial) {
    return trial.trace().ways().values().stream()
        .flatMap(List::stream)
        .map(hop -> hop.device() + "/" + hop.next())
        .collect(Collectors.toSet());
  }

  private static boolean isPlumbing(Change change) {
    StateRecord record = change.record();
    return record.op().adds() && Value.of(true).equals(record.tuple().find(Relations.PLUMBING));
  }
}
