package io.fabricwise.diagnosis.trigger;

import io.fabricwise.diagnosis.loss.tables.Origins;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Ancestry.Link;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.diagnosis.read.Proof;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The changes that an answer would name instead, had an ambiguous record been read otherwise. */
public final class RivalEdits {
  private RivalEdits() {}

  /**
   * @param proof of the causes and the trigger. It need not hold the records that began the spell,
   *     though a change may be named only because they seem to cite it
   */
  public static Known<List<RootCause>> of(
      Ancestry ancestry,
      Proof proof,
      Spell spell,
      List<RootCause> causes,
      Optional<Trigger> trigger) {
    List<RecordId> named =
        Stream.concat(causes.stream(), trigger.stream().map(Trigger::change))
            .map(RootCause::vertex)
            .toList();
    List<StateRecord> records =
        new ArrayList<>(Ancestry.found(ancestry.records(proof.ambiguous().keySet())));
    records.addAll(Triggers.onsets(spell));
    Map<RecordId, Link> origins = Origins.byRecord(ancestry, records);

    List<RootCause> rivals = new ArrayList<>(trigger.map(Trigger::rivals).orElse(List.of()));
    List<MissingEvidence> lacks = new ArrayList<>();
    Set<RecordId> doubted = new HashSet<>();
    for (StateRecord taken : records) {
      if (origins.get(taken.id()) instanceof Link.To(StateRecord origin)
          && named.contains(origin.id())) {
        boolean inProof = proof.ambiguous().containsKey(taken.id());
        if (!inProof && !ancestry.hasRivals()) {
          continue;
        }
        Collection<StateRecord> readings =
            inProof ? proof.ambiguous().get(taken.id()) : List.of(taken);
        for (StateRecord other : Origins.byAnyReading(ancestry, readings)) {
          if (!other.id().equals(origin.id()) && doubted.add(other.id())) {
            // A rival that is named as well leaves the doubt whether the other should be.
            lacks.add(MissingEvidence.of((inProof ? taken : other).device(), Reason.UNRECORDED));
            if (!named.contains(other.id())) {
              rivals.add(Triggers.asCause(other, taken));
            }
          }
        }
      }
    }
    return new Known<>(rivals, lacks);
  }
}
