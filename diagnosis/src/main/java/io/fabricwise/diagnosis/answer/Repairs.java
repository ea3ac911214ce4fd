package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.loss.tables.Origins;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Finds the change that undoes a loss's causes, before it has reached all the switches. */
final class Repairs {
  private Repairs() {}

  /** Where all the causes must be undone, that is the last of those changes, and else the first. */
  static Optional<StateRecord> made(
      History history, Ancestry ancestry, Findings findings, long until) {
    return made(findings, cause -> of(history, ancestry, cause, until));
  }

  /**
   * The same for a loss that goes on. A new text for a line counts only if replay has shown that it
   * will help, which is when the findings are of a moment before it.
   */
  static Optional<StateRecord> onItsWay(
      History history, Ancestry ancestry, Findings findings, long until) {
    return made(findings, cause -> of(history, ancestry, cause, findings.moment(), until));
  }

  private static Optional<StateRecord> made(
      Findings findings, Function<RootCause, Optional<StateRecord>> undoing) {
    List<StateRecord> undoings =
        findings.causes().stream().flatMap(cause -> undoing.apply(cause).stream()).toList();
    return findings.relation() == CauseRelation.EACH_SUFFICIENT
        ? undoings.stream()
            .max(StateRecord.ORDER)
            .filter(_ -> undoings.size() == findings.causes().size())
        : undoings.stream().min(StateRecord.ORDER);
  }

  static Optional<StateRecord> of(History history, Ancestry ancestry, RootCause cause, long until) {
    return of(history, ancestry, cause, 0, until);
  }

  private static Optional<StateRecord> of(
      History history, Ancestry ancestry, RootCause cause, long newTextsAfter, long until) {
    return Ancestry.found(ancestry.records(List.of(cause.vertex()))).stream()
        .findFirst()
        .flatMap(record -> undoing(history, ancestry, cause, record, newTextsAfter, until));
  }

  private static Optional<StateRecord> undoing(
      History history,
      Ancestry ancestry,
      RootCause cause,
      StateRecord record,
      long newTextsAfter,
      long until) {
    if (cause instanceof RootCause.Controller app && !app.textBefore().equals(app.textAfter())) {
      // A later version keeps a bug, unless it gives the rule its old text again. Where the text
      // says nothing, only going back to the old version is a repair.
      Tuple.Key rule = Tuple.Key.of(Relations.RULE, Map.of("name", app.rule()));
      return versions(history, record.device(), rule, record.time(), until).stream()
          .filter(
              text -> app.textBefore().equals(text.op().adds() ? text.tuple().text("text") : ""))
          .flatMap(text -> Origins.of(ancestry, List.of(text)).value().stream())
          .filter(deploy -> deploy.time() > record.time())
          .findFirst();
    }
    // If the fault has since been made again, that is another change, with a repair of its own.
    List<StateRecord> versions =
        versions(history, record.device(), record.tuple().key(), record.time() - 1, until);
    Optional<StateRecord> before =
        versions.stream().filter(each -> each.time() < record.time()).findFirst();
    // The first state may give a line several texts with one stamp.
    List<Tuple> replaced =
        versions.stream()
            .takeWhile(each -> !each.id().equals(record.id()))
            .filter(each -> each.op().adds())
            .map(StateRecord::tuple)
            .toList();
    // A line that had no earlier text is undone by any other that stands.
    return versions.stream()
        .filter(later -> later.time() > record.time())
        .filter(
            later ->
                before.isPresent()
                    ? Objects.equals(Fact.heldAfter(later), Fact.heldAfter(before.get()))
                    : !Objects.equals(Fact.heldAfter(later), Fact.heldAfter(record))
                        && (later.op().removes()
                            || later.time() > newTextsAfter
                            || (!replaced.isEmpty() && replaced.getLast().equals(later.tuple())))
                        && !isTakenBack(later, record, versions))
        .findFirst();
  }

  /** Edits that lead back to a faulty text cancel out, and leave the first fault as the cause. */
  private static boolean isTakenBack(
      StateRecord edit, StateRecord fault, List<StateRecord> versions) {
    return versions.stream()
        .dropWhile(each -> !each.equals(edit))
        .takeWhile(each -> each.op().adds())
        .anyMatch(each -> each.tuple().equals(Fact.heldAfter(fault)));
  }

  private static List<StateRecord> versions(
      History history, String device, Tuple.Key key, long since, long until) {
    return history
        .read(
            new Read.Select(
                device, key.relation(), KeyFilter.exactly(key), Math.min(since, until), until))
        .items()
        .stream()
        .filter(each -> each.tuple().key().equals(key))
        .toList();
  }
}
