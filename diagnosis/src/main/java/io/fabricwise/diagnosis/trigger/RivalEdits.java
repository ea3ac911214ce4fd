package io.fabricwise.diagnosis.trigger;

import io.fabricwise.diagnosis.loss.tables.Origins;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.diagnosis.read.Proof;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The changes that an answer would name instead, had an ambiguous record been read otherwise. */
public final class RivalEdits {
  private RivalEdits() {}

  /**
   * @param proof of the causes and the trigger
   */
  public static Known<List<RootCause>> of(
      Ancestry ancestry, Proof proof, List<RootCause> causes, Optional<Trigger> trigger) {
    List<RecordId> named =
        Stream.concat(causes.stream(), trigger.stream().map(Trigger::change))
            .map(RootCause::vertex)
            .toList();
    List<RootCause> rivals = new ArrayList<>(trigger.map(Trigger::rivals).orElse(List.of()));
    List<Lack> lacks = new ArrayList<>();
    for (StateRecord taken : Ancestry.found(ancestry.records(proof.ambiguous().keySet()))) {
      if (origins(ancestry, List.of(taken)).anyMatch(origin -> named.contains(origin.id()))) {
        for (StateRecord other : origins(ancestry, proof.ambiguous().get(taken.id())).toList()) {
          if (!named.contains(other.id())) {
            rivals.add(Triggers.asCause(other, taken));
            lacks.add(Lack.of(taken.device(), Reason.UNRECORDED));
          }
        }
      }
    }
    return new Known<>(rivals, lacks);
  }

  private static Stream<StateRecord> origins(Ancestry ancestry, Collection<StateRecord> records) {
    return Origins.of(ancestry, records).value().stream();
  }
}
