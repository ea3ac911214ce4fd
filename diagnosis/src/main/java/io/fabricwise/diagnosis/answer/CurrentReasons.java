package io.fabricwise.diagnosis.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.DeclaredRule;
import io.fabricwise.diagnosis.control.Derivation;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.RecordedState;
import io.fabricwise.diagnosis.control.Rulebook;
import io.fabricwise.diagnosis.control.Rulebooks;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Inventory;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.rules.lang.RuleException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A tuple is not recorded again when only its reason changes, so its record may go back to a line
 * or rule that is long gone. This finds what ended that, and what holds the tuple at a later time.
 */
final class CurrentReasons {
  private final Marks history;
  private final Ancestry ancestry;
  private final long time;
  private final long due;
  private final BatchedReads reads;
  private final RecordedState state;
  private final Supplier<Rulebook> rulebook = Suppliers.memoize(this::readRules);
  private final Map<RecordId, Optional<StateRecord>> current = new HashMap<>();
  private final Set<MissingEvidence> lacks = new LinkedHashSet<>();

  /**
   * @param due how far a device's records must reach for it not to count as behind
   */
  CurrentReasons(Marks history, Ancestry ancestry, long time, long due) {
    this.due = due;
    this.history = history;
    this.ancestry = ancestry;
    this.time = time;
    reads = new BatchedReads(history);
    state = new RecordedState(reads, time, null);
  }

  /** None while every ancestor of a key's current version still stands. */
  Known<List<RecordId>> of(StateRecord version) {
    if (!version.op().adds()) {
      return Known.fully(List.of());
    }
    List<StateRecord> changes =
        Ancestry.found(
            ancestry.records(
                ancestry.close(List.of(version.id())).vertices().stream()
                    // A rule outlives the version that brought it.
                    .filter(each -> !(each.source() instanceof Source.Deploy))
                    .filter(each -> each.op().adds() && !each.id().equals(version.id()))
                    .map(Vertex::id)
                    .toList()));
    read(changes);
    List<StateRecord> gone = changes.stream().filter(change -> !stands(change)).toList();
    Set<RecordId> found = new LinkedHashSet<>();
    gone.forEach(change -> now(change).map(StateRecord::id).ifPresent(found::add));
    try {
      found.addAll(gone.isEmpty() ? List.of() : holding(version));
    } catch (BatchedReads.TooLarge | RuleException _) {
      lacks.add(MissingEvidence.of(version.device(), Reason.TOO_LARGE));
    }
    List<String> read = List.copyOf(state.devicesRead());
    Map<String, Coverage> coverage = history.including(read, time);
    read.forEach(device -> noteLack(device, requireNonNull(coverage.get(device))));
    found.remove(version.id());
    return new Known<>(List.copyOf(found), List.copyOf(lacks));
  }

  private void noteLack(String device, Coverage coverage) {
    coverage
        .unknownDuring(time, time)
        .filter(reason -> reason != Reason.LAGGING || coverage.completeThrough() < due)
        .ifPresent(reason -> lacks.add(MissingEvidence.of(device, reason)));
  }

  /** Follows the tuples that are held, and gives those that no record on the way cites. */
  private List<RecordId> holding(StateRecord version) {
    List<RecordId> uncited = new ArrayList<>();
    Set<RecordId> seen = new HashSet<>();
    for (List<StateRecord> level = List.of(version); !level.isEmpty(); ) {
      List<List<StateRecord>> cited = ancestry.causes(level).stream().map(Ancestry::found).toList();
      read(cited.stream().flatMap(List::stream).toList());
      List<StateRecord> next = new ArrayList<>();
      for (int i = 0; i < level.size(); i++) {
        for (StateRecord input : inputsNow(level.get(i), cited.get(i))) {
          if (seen.add(input.id())) {
            next.add(input);
            if (!cited.get(i).contains(input)) {
              uncited.add(input.id());
            }
          }
        }
      }
      if (seen.size() > Ancestry.MAX_VERTICES) {
        throw new BatchedReads.TooLarge();
      }
      level = next;
    }
    return uncited;
  }

  /** The current versions of what it cites. If one is gone, only declared rules can name others. */
  private List<StateRecord> inputsNow(StateRecord record, List<StateRecord> cited) {
    List<StateRecord> inputs = cited.stream().filter(each -> each.op().adds()).toList();
    Derivation derived = inputs.stream().allMatch(this::stands) ? null : derive(record);
    if (derived == null || !Derivation.agrees(derived, Fact.of(record))) {
      return inputs.stream().filter(this::stands).flatMap(each -> now(each).stream()).toList();
    }
    List<StateRecord> witnesses =
        new ArrayList<>(
            Ancestry.found(
                ancestry.records(
                    derived.witnesses().stream()
                        .flatMap(firing -> firing.inputs().stream())
                        .map(Fact::id)
                        .filter(Objects::nonNull)
                        .toList())));
    witnesses.add(rulebook.get().named(derived.rule()).texts().getLast().said());
    return witnesses;
  }

  private @Nullable Derivation derive(StateRecord record) {
    List<DeclaredRule> rules = Rulebook.inForce(rulebook.get().deriving(record.tuple().relation()));
    return reads
        .complete(
            () -> Optional.ofNullable(Derivation.at(reads, rules, DeviceKey.of(record), state)))
        .orElse(null);
  }

  private Rulebook readRules() {
    Map<String, String> apps =
        Inventory.apps(
            new Inventory(new Marks(history), time, time, List.of()).controllersDuring(time, time));
    Rulebooks rulebooks = new Rulebooks();
    return reads.complete(() -> rulebooks.read(reads, state, apps));
  }

  private boolean stands(StateRecord record) {
    return now(record)
        .filter(each -> each.op().adds() && each.tuple().equals(record.tuple()))
        .isPresent();
  }

  /** The version of a record's key at this time, which may be its removal. */
  private Optional<StateRecord> now(StateRecord record) {
    return requireNonNull(current.get(record.id()));
  }

  private void read(List<StateRecord> records) {
    List<StateRecord> unread =
        records.stream().filter(each -> !current.containsKey(each.id())).distinct().toList();
    Iterator<Result<StateRecord>> results =
        history
            .<StateRecord>read(
                unread.stream()
                    .map(
                        each ->
                            // Where clocks differ, a cause may be dated after this time.
                            Ancestry.select(
                                new Cause.ByKey(each.device(), each.tuple().key()),
                                Math.max(time, each.time())))
                    .toList())
            .iterator();
    for (StateRecord record : unread) {
      Tuple.Key key = record.tuple().key();
      Result<StateRecord> result = results.next();
      if (record.time() <= time) {
        noteLack(record.device(), result.coverage());
      }
      current.put(
          record.id(),
          result.items().stream().filter(each -> each.tuple().key().equals(key)).findFirst());
    }
  }
}
