package io.fabricwise.diagnosis.spell;

import io.fabricwise.diagnosis.proof.Ancestry;
import io.fabricwise.diagnosis.proof.Ancestry.Link;
import io.fabricwise.diagnosis.replay.App;
import io.fabricwise.diagnosis.replay.Moment;
import io.fabricwise.diagnosis.replay.Reads;
import io.fabricwise.diagnosis.replay.Rulebooks;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the controllers did about one change. Records point only to their causes, so the declared
 * rules say where to look for the effects, and their triggers say which are this change's.
 */
final class Reaction {
  private final History history;
  private final Ancestry ancestry;
  private final List<String> controllers;

  Reaction(History history, Ancestry ancestry, List<String> controllers) {
    this.history = history;
    this.ancestry = ancestry;
    this.controllers = controllers;
  }

  /**
   * When the controllers last acted on a change, up to {@code until}; empty if they never did. The
   * search stops at the first act that is later than {@code enough}.
   */
  OptionalLong lastAct(StateRecord change, long enough, long until) {
    List<App.Text> rules = rules(change.time());
    Set<String> searched = new HashSet<>();
    List<StateRecord> acts = List.of(change);
    long last = Long.MIN_VALUE;
    while (!acts.isEmpty() && last <= enough) {
      List<String> next = derivedFrom(acts, rules).stream().filter(searched::add).toList();
      acts = setOffBy(change, next, until);
      last = acts.stream().mapToLong(StateRecord::time).reduce(last, Math::max);
    }
    return last == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(last);
  }

  /** Whether by some time the controllers had acted on the failure behind a record. */
  boolean hadBegun(StateRecord effect, long time) {
    return Origins.of(ancestry, List.of(effect)).get(effect.id())
            instanceof Link.To(StateRecord failure)
        && failure.time() <= time
        && lastAct(failure, Long.MIN_VALUE, time).isPresent();
  }

  private List<App.Text> rules(long time) {
    Reads reads = new Reads(history);
    return reads
        .complete(() -> new Rulebooks().read(reads, new Moment(reads, time, null), controllers))
        .apps()
        .stream()
        .flatMap(app -> app.texts().values().stream())
        .flatMap(List::stream)
        .toList();
  }

  /** The heads of the rules that mention these records' relations. One too many costs a read. */
  private static List<String> derivedFrom(List<StateRecord> records, List<App.Text> rules) {
    Set<String> relations =
        records.stream().map(record -> record.tuple().relation()).collect(Collectors.toSet());
    return rules.stream()
        .filter(rule -> relations.stream().anyMatch(rule.text()::contains))
        .flatMap(text -> Stream.ofNullable(text.rule()))
        .map(rule -> rule.head().name())
        .toList();
  }

  private List<StateRecord> setOffBy(StateRecord change, List<String> relations, long until) {
    List<Read.Select> selects =
        relations.stream()
            .flatMap(
                relation ->
                    controllers.stream()
                        .map(
                            device ->
                                new Read.Select(
                                    device, relation, KeyFilter.ALL, change.time() - 1, until)))
            .toList();
    List<StateRecord> later =
        history.<StateRecord>read(selects).stream()
            .flatMap(result -> withoutRestatements(result.items()).stream())
            .filter(record -> record.time() >= change.time() && !record.causes().isEmpty())
            .toList();
    Map<RecordId, Link> origins = Origins.of(ancestry, later);
    return later.stream()
        .filter(
            record ->
                origins.get(record.id()) instanceof Link.To(StateRecord origin)
                    && origin.id().equals(change.id()))
        .toList();
  }

  /** A tuple that loses one reason may be recorded again for an older one, which is no new act. */
  private static List<StateRecord> withoutRestatements(List<StateRecord> versions) {
    Map<Tuple.Key, StateRecord> last = new HashMap<>();
    List<StateRecord> changes = new ArrayList<>();
    for (StateRecord version : versions) {
      StateRecord before = last.put(version.tuple().key(), version);
      if (before == null
          || before.op().adds() != version.op().adds()
          || !before.tuple().equals(version.tuple())) {
        changes.add(version);
      }
    }
    return changes;
  }
}
