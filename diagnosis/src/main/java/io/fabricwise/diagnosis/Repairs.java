package io.fabricwise.diagnosis;

import io.fabricwise.diagnosis.proof.Ancestry;
import io.fabricwise.diagnosis.proof.Citation;
import io.fabricwise.diagnosis.spell.Leak;
import io.fabricwise.diagnosis.spell.Spell;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Tells two repairs in quick succession from one. A fault is diagnosed a little before its repair,
 * since changes that are made together are not recorded at one instant. Revisions say more than
 * times do: a line that another revision undid first was no cause of the loss that remained.
 */
final class Repairs {
  private Repairs() {}

  /** The spell to diagnose instead, if some of the causes were undone before its last repair. */
  static Optional<Spell> afterEarlierOne(
      History history, Ancestry ancestry, Spell spell, long moment, List<RootCause> causes) {
    List<RecordId> lines =
        causes.stream().filter(RootCause.Config.class::isInstance).map(RootCause::vertex).toList();
    if (lines.size() < 2 || spell.ended() == Leak.OPEN || spell.repairBegan() <= moment + 1) {
      return Optional.empty();
    }
    List<Read.Select> selects = new ArrayList<>();
    for (Ancestry.Link link : ancestry.records(lines)) {
      if (link instanceof Ancestry.Link.To(StateRecord line)) {
        var key = new Cause.ByKey(line.device(), line.tuple().key());
        selects.add(new Citation(key, moment, false).through(spell.repairBegan()));
      }
    }
    List<StateRecord> undoings =
        history.<StateRecord>read(selects).stream()
            .flatMap(result -> result.items().stream())
            .filter(record -> record.time() > moment && !revision(record).isEmpty())
            .sorted(StateRecord.ORDER)
            .toList();
    boolean apart =
        !undoings.isEmpty()
            && undoings.getLast().time() == spell.repairBegan()
            && undoings.stream().noneMatch(each -> isEarlierPartOf(each, undoings.getLast()))
            && undoings.getFirst().time() < spell.repairBegan();
    return apart ? spell.upToItsRepair() : Optional.empty();
  }

  private static boolean isEarlierPartOf(StateRecord undoing, StateRecord repair) {
    return undoing.time() < repair.time() && revision(undoing).equals(revision(repair));
  }

  private static String revision(StateRecord record) {
    return record.source() instanceof Source.Line line ? line.revision() : "";
  }
}
