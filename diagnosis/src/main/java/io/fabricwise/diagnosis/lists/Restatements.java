package io.fabricwise.diagnosis.lists;

import com.google.common.collect.Lists;
import io.fabricwise.diagnosis.control.BaseChanges;
import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Tells which records are one change. A device that restarts records everything again, a line that
 * moves is recorded under its new number, and an edit may be a removal and an insertion. One
 * instance serves one request.
 */
final class Restatements {
  /** For so many keys at once, one read of the whole relation is cheaper. */
  private static final int MANY = 1_024;

  private final History history;
  private final long now;
  private final Consumer<Missing> lacking;
  private final Map<Read.Select, Optional<Set<Tuple.Key>>> repeated = new HashMap<>();
  private final Map<RecordId, List<StateRecord>> changes = new HashMap<>();

  Restatements(History history, Consumer<Missing> lacking) {
    this.history = history;
    this.now = history.now();
    this.lacking = lacking;
  }

  /** Those of the records that only say again what their key already held. */
  Set<RecordId> among(List<StateRecord> records) {
    List<StateRecord> doubtful = new ArrayList<>();
    records.stream()
        .filter(record -> record.op().adds())
        .collect(
            Collectors.groupingBy(
                record ->
                    new Read.Select(
                        record.device(), record.tuple().relation(), KeyFilter.ALL, 0, now)))
        .forEach(
            (relation, group) -> {
              Optional<Set<Tuple.Key>> keys =
                  group.size() < MANY
                      ? Optional.empty()
                      : repeated.computeIfAbsent(relation, this::repeatedKeys);
              group.stream()
                  .filter(each -> keys.isEmpty() || keys.get().contains(each.tuple().key()))
                  .forEach(doubtful::add);
            });
    Set<RecordId> restated = new HashSet<>();
    for (List<StateRecord> batch : Lists.partition(doubtful, MANY)) {
      read(
          batch.getFirst().device(),
          reads -> {
            reads.<StateRecord>each(
                batch,
                record -> {
                  if (!run(reads, record).getFirst().equals(record)) {
                    restated.add(record.id());
                  }
                });
            return List.of();
          });
    }
    return restated;
  }

  private Optional<Set<Tuple.Key>> repeatedKeys(Read.Select relation) {
    Result<StateRecord> all = history.read(relation);
    Set<Tuple.Key> seen = new HashSet<>();
    return Optional.of(all)
        .filter(found -> !found.items().isEmpty())
        .map(
            found ->
                found.items().stream()
                    .map(each -> each.tuple().key())
                    .filter(key -> !seen.add(key))
                    .collect(Collectors.toSet()));
  }

  /** The versions of a record's key, oldest first, less those that say nothing new. */
  List<StateRecord> changesOfKey(StateRecord record) {
    return read(
        record.device(),
        reads -> {
          List<StateRecord> all = versions(reads, record);
          List<StateRecord> news = new ArrayList<>();
          for (int i = 0; i < all.size(); i++) {
            if (i == 0 || !restates(reads, all.get(i - 1), all.get(i))) {
              news.add(all.get(i));
            }
          }
          return news;
        });
  }

  /** Every record of the change that this one belongs to, those that say the same first. */
  List<StateRecord> sameChange(RecordId id) {
    return changes.computeIfAbsent(
        id,
        _ ->
            read(
                id.device(),
                reads -> {
                  Set<StateRecord> all = new LinkedHashSet<>();
                  if (reads.lookup(id) instanceof Lookup.Found<StateRecord>(StateRecord record)) {
                    all.addAll(run(reads, record));
                    StateRecord first = all.iterator().next();
                    for (int step : List.of(-1, 1)) {
                      for (long seq = first.id().seq() + step; seq > 0; seq += step) {
                        StateRecord other = reads.record(first.id().withSeq(seq));
                        if (other == null || !isOneEdit(first, other)) {
                          break;
                        }
                        all.addAll(run(reads, other));
                      }
                    }
                  }
                  return List.copyOf(all);
                }));
  }

  private static boolean isOneEdit(StateRecord a, StateRecord b) {
    return BaseChanges.sameRevision(a, b)
        && a.source() instanceof Source.Line first
        && b.source() instanceof Source.Line second
        && first.file().equals(second.file())
        && first.line() == second.line()
        // A line that is put back as it was is a second change.
        && !a.tuple().equals(b.tuple())
        && (a.op() == b.op()
            ? first.text().equals(second.text())
            : (a.id().seq() < b.id().seq() ? a : b).op() == Op.DELETE);
  }

  private List<StateRecord> read(String device, Function<BatchedReads, List<StateRecord>> work) {
    BatchedReads reads = new BatchedReads(history);
    try {
      return reads.complete(() -> work.apply(reads));
    } catch (BatchedReads.TooLarge _) {
      lacking.accept(new Missing(device, Reason.TOO_LARGE));
      return List.of();
    }
  }

  /** The unbroken run of versions around a record that all say the same, oldest first. */
  private List<StateRecord> run(BatchedReads reads, StateRecord record) {
    List<StateRecord> versions = versions(reads, record);
    int from = versions.indexOf(record);
    if (from < 0) {
      return List.of(record);
    }
    int to = from + 1;
    while (from > 0 && restates(reads, versions.get(from - 1), versions.get(from))) {
      from--;
    }
    while (to < versions.size() && restates(reads, versions.get(to - 1), versions.get(to))) {
      to++;
    }
    return versions.subList(from, to);
  }

  private List<StateRecord> versions(BatchedReads reads, StateRecord record) {
    Result<StateRecord> versions = reads.readVersions(record, Math.max(now, record.time()));
    if (versions.hasOverflowed()) {
      lacking.accept(new Missing(record.device(), Reason.TOO_LARGE));
    } else if (versions.items().isEmpty() && record.op().adds()) {
      lacking.accept(new Missing(record.device(), Reason.UNREACHABLE));
    }
    return versions.items();
  }

  private boolean restates(BatchedReads reads, StateRecord before, StateRecord record) {
    return before.op().adds()
        && record.op().adds()
        && before.tuple().equals(record.tuple())
        && !(record.source() instanceof Source.Deploy && bringsOtherRules(reads, before, record));
  }

  /** A build may keep the version of the one before. */
  private boolean bringsOtherRules(BatchedReads reads, StateRecord before, StateRecord deploy) {
    Map<Tuple.Key, Tuple> held = new HashMap<>();
    for (StateRecord rule :
        reads
            .select(
                new Read.Select(
                    deploy.device(),
                    Relations.RULE,
                    KeyFilter.ALL,
                    before.time(),
                    Math.max(now, deploy.time())))
            .items()) {
      if (rule.causes().contains(deploy.id())) {
        if (rule.op().removes() || !rule.tuple().equals(held.get(rule.tuple().key()))) {
          return true;
        }
      } else if (rule.op().adds()) {
        held.put(rule.tuple().key(), rule.tuple());
      } else {
        held.remove(rule.tuple().key());
      }
    }
    return false;
  }
}
