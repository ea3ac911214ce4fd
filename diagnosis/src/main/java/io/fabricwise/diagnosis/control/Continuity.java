package io.fabricwise.diagnosis.control;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a device's incarnations as one history. {@link Read.Select} forgets at a restart what had
 * been removed before it, and nothing records that a key was not restated.
 *
 * <p>Here an earlier removal still stands, and a key that went with a restart gets an
 * <em>implied</em> removal. That exists in no store, so an answer shows {@link #shown its last
 * record} instead.
 */
public final class Continuity {
  /** Added to the sequence of the record that an implied removal ends. No stream gets this far. */
  private static final long IMPLIED = 1L << 62;

  private static final int MAX_DEPTH = 100;

  private final BatchedReads reads;
  private final Map<RecordId, Optional<StateRecord>> removals = new HashMap<>();
  private final Set<RecordId> beingExplained = new HashSet<>();

  /**
   * The restart with which a key went.
   *
   * @param lastSeen when it was last known to be there
   * @param began when the state first lacked it
   * @param restated when it was known to be gone
   * @param certain false if a sweep may have dropped the version that restated it
   */
  private record Restart(long lastSeen, long began, long restated, boolean certain) {}

  Continuity(BatchedReads reads) {
    this.reads = reads;
  }

  public static boolean isImplied(StateRecord record) {
    return record.id().seq() > IMPLIED;
  }

  /** The stored record that stands for this one in a proof. */
  public static RecordId shown(RecordId id) {
    return id.seq() > IMPLIED ? id.withSeq(id.seq() - IMPLIED) : id;
  }

  /** The same record under that id. */
  public static StateRecord shown(StateRecord record) {
    return new StateRecord(
        shown(record.id()),
        record.time(),
        record.op(),
        record.tuple(),
        record.rule(),
        record.causes(),
        record.source());
  }

  /**
   * For each key, its last version at or before {@code since}, and all the later ones. That first
   * one is left out if it is a removal, unless {@code withRemoved}.
   */
  Result<StateRecord> versions(Query query, long since, long until, boolean withRemoved) {
    Result<StateRecord> stored = stored(query, since, until, withRemoved);
    Coverage coverage = stored.coverage();
    long first =
        coverage.incarnationAt(withRemoved ? coverage.began() : Math.max(since, coverage.began()));
    if (first == coverage.incarnationAt(until) || until < coverage.began()) {
      return stored;
    }
    List<StateRecord> all = withRemoved ? stored(query, 0, until, true).items() : stored.items();
    Map<Tuple.Key, List<StateRecord>> byKey = new LinkedHashMap<>();
    all.forEach(
        each -> byKey.computeIfAbsent(each.tuple().key(), _ -> new ArrayList<>()).add(each));
    List<StateRecord> versions = new ArrayList<>();
    reads.<List<StateRecord>>each(
        byKey.values(),
        ofKey -> versions.addAll(from(since, joined(ofKey, coverage, until), coverage)));
    versions.sort(StateRecord.ORDER);
    return new Result<>(versions, coverage);
  }

  private Result<StateRecord> stored(Query query, long since, long until, boolean withRemoved) {
    String device = requireNonNull(query.device());
    Result<StateRecord> result =
        reads.select(
            new Read.Select(device, query.relation(), query.filter(), since, until, withRemoved));
    for (int i = 0; query.whole() && i < result.items().size(); i++) {
      if (result.items().get(i).tuple().shape().keySize() != query.filter().equalities()) {
        return new Result<>(
            result.items().stream().filter(each -> query.matches(device, each.tuple())).toList(),
            result.coverage());
      }
    }
    return result;
  }

  /** What an earlier incarnation held is not part of the state, even before it is known gone. */
  private static List<StateRecord> from(long since, List<StateRecord> versions, Coverage coverage) {
    int later = (int) versions.stream().takeWhile(each -> each.time() <= since).count();
    StateRecord then = later == 0 ? null : versions.get(later - 1);
    boolean stands =
        then != null
            && (then.op().removes() || then.id().incarnation() == coverage.incarnationAt(since));
    return versions.subList(stands ? later - 1 : later, versions.size());
  }

  private List<StateRecord> joined(List<StateRecord> stored, Coverage coverage, long until) {
    List<StateRecord> versions = new ArrayList<>();
    for (int i = 0; i < stored.size(); i++) {
      StateRecord version = stored.get(i);
      versions.add(version);
      if (version.op().adds()) {
        wentWith(version, i + 1 < stored.size() ? stored.get(i + 1) : null, coverage, until)
            .flatMap(restart -> removal(version, restart))
            .ifPresent(versions::add);
      }
    }
    return versions;
  }

  /** An incarnation that ended before it had restated everything shows nothing. */
  private static Optional<Restart> wentWith(
      StateRecord held, @Nullable StateRecord next, Coverage coverage, long until) {
    long incarnation = held.id().incarnation();
    Coverage.Life successor =
        coverage.lives().stream()
            .filter(life -> life.incarnation() > incarnation)
            .findFirst()
            .orElse(null);
    if (successor == null) {
      return Optional.empty();
    }
    long lastSeen = successor.began() - 1;
    long restated = successor.began();
    for (Coverage.Hole hole : coverage.holes()) {
      if (hole.reason() == Reason.GAP
          && hole.from() <= restated
          && successor.began() <= hole.to()) {
        lastSeen = Math.min(lastSeen, hole.from() - 1);
        restated = Math.max(restated, hole.to());
      }
    }
    if (restated > until || (next != null && next.time() <= restated)) {
      return Optional.empty();
    }
    // Of the versions that say the same again, a sweep keeps only the last one below its floor.
    boolean certain =
        next == null
            || next.time() > coverage.expiredBefore()
            || Forgotten.sparesEveryVersion(held.tuple().relation(), held.source());
    return Optional.of(
        new Restart(Math.max(lastSeen, held.time()), successor.began(), restated, certain));
  }

  private Optional<StateRecord> removal(StateRecord held, Restart restart) {
    reads.spend(1);
    Optional<StateRecord> known = removals.get(held.id());
    if (known != null) {
      return known;
    } else if (beingExplained.size() == MAX_DEPTH) {
      throw new BatchedReads.TooLarge();
    } else if (!beingExplained.add(held.id())) {
      // Keys that cite each other would each ask why the other went.
      return Optional.empty();
    }
    try {
      known = explained(held, restart);
    } finally {
      beingExplained.remove(held.id());
    }
    removals.put(held.id(), known);
    return known;
  }

  private Optional<StateRecord> explained(StateRecord held, Restart restart) {
    List<StateRecord> cited = reads.causes(held);
    List<StateRecord> reasons = reasons(held, cited, restart);
    if (!restart.certain() && reasons.stream().noneMatch(each -> each.op().removes())) {
      // All that it rested on was still there.
      return Optional.empty();
    }
    List<Cause> causes = new ArrayList<>(reasons.stream().map(StateRecord::id).toList());
    if (endsInARule(cited)) {
      if (reasons.isEmpty()) {
        // The rule can be asked why, and a removal without it would pass for nobody's work.
        return Optional.empty();
      }
      causes.add(cited.getLast().id());
    }
    StateRecord removal =
        new StateRecord(
            held.id().withSeq(held.id().seq() + IMPLIED),
            reasons.stream().mapToLong(StateRecord::time).reduce(restart.began(), Math::max),
            held.op().isBase() ? Op.DELETE : Op.UNDERIVE,
            held.tuple(),
            held.rule(),
            causes,
            held.source() instanceof Source.Line line
                ? new Source.Line(line.file(), line.line(), "", "", line.text())
                : held.source());
    reads.remember(removal);
    return Optional.of(removal);
  }

  /** The inputs that changed while the device was not heard, or else its app's new version. */
  private List<StateRecord> reasons(StateRecord held, List<StateRecord> cited, Restart restart) {
    List<StateRecord> changed = new ArrayList<>();
    List<StateRecord> inputs =
        cited.stream()
            .filter(input -> input.op().adds() && !DeviceKey.of(input).equals(DeviceKey.of(held)))
            .filter(input -> !Rulebooks.RELATIONS.contains(input.tuple().relation()))
            .toList();
    reads.<StateRecord>each(
        inputs, input -> change(DeviceKey.of(input).query(), restart).ifPresent(changed::add));
    // An earlier change may still have been on its way, and only a rule could tell if it mattered.
    if (changed.isEmpty()
        && !held.op().isBase()
        && (endsInARule(cited)
            || reads.filter(inputs, input -> !holdsAt(input, restart.restated())).isEmpty())) {
      reads.<String>each(
          Stream.concat(Stream.of(held), cited.stream())
              .map(StateRecord::device)
              .distinct()
              .toList(),
          device ->
              change(new Query(device, Relations.DEPLOY, KeyFilter.ALL), restart)
                  .ifPresent(changed::add));
    }
    return changed;
  }

  private static boolean endsInARule(List<StateRecord> cited) {
    return !cited.isEmpty() && cited.getLast().tuple().relation().equals(Relations.RULE);
  }

  private boolean holdsAt(StateRecord input, long time) {
    return versions(DeviceKey.of(input).query(), time, time, false).items().stream()
        .anyMatch(version -> ControlHistory.saySame(version, input));
  }

  /** The version that left a key otherwise after a restart than it was before. */
  private Optional<StateRecord> change(Query key, Restart restart) {
    List<StateRecord> versions =
        versions(key, restart.lastSeen(), restart.restated(), false).items();
    return versions.isEmpty()
            || (versions.getFirst().time() <= restart.lastSeen()
                && ControlHistory.saySame(versions.getFirst(), versions.getLast()))
        ? Optional.empty()
        : Optional.of(versions.getLast());
  }
}
