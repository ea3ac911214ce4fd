package io.fabricwise.diagnosis.trigger;

import io.fabricwise.diagnosis.loss.tables.Origins;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Suspect;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Lines that no rule reads. Nothing cites them, so only their place and time can point to them. */
final class UnmodelledEdits {
  private UnmodelledEdits() {}

  /**
   * Those that changed on some switches at about a time, the nearest first. A line may be saved
   * before it is typed, or after. Of an edited line, only the new text is given. One that its
   * adapter calls idle, or limits to other peers, is left out.
   */
  static List<RootCause> near(
      History history, Ancestry ancestry, Collection<String> switches, long time, long until) {
    long from = time - Durations.PROMPT_SAVE;
    long to = Math.clamp(until, time, time + Durations.PROMPT_SAVE);
    List<StateRecord> copies =
        history
            .<StateRecord>read(
                switches.stream()
                    .map(
                        name ->
                            new Read.Select(name, Relations.UNMODELLED, KeyFilter.ALL, from, to))
                    .toList())
            .stream()
            .flatMap(result -> result.items().stream())
            .filter(copy -> copy.time() > from && copy.tuple().find(Relations.IDLE) == null)
            .filter(copy -> mayBearOn(copy.tuple(), switches))
            .toList();
    List<StateRecord> lines =
        Origins.of(ancestry, copies).value().stream()
            .filter(origin -> origin.source() instanceof Source.Line)
            .filter(line -> (line.op().adds() ? ancestry.firstStated(line) : line).time() > from)
            .toList();
    return lines.stream()
        .filter(line -> lines.stream().noneMatch(other -> replaces(other, line)))
        .sorted(Comparator.comparingLong(line -> Math.abs(line.time() - time)))
        .map(line -> Triggers.asCause(line, line))
        .toList();
  }

  private static boolean mayBearOn(Tuple line, Collection<String> switches) {
    return line.find(Suspect.PEERS) == null
        || line.list(Suspect.PEERS).stream().map(Value::toString).anyMatch(switches::contains);
  }

  private static boolean replaces(StateRecord added, StateRecord removed) {
    return added.op().adds()
        && removed.op().removes()
        && Triggers.isSameEdit(Triggers.asCause(added, added), Triggers.asCause(removed, removed));
  }
}
