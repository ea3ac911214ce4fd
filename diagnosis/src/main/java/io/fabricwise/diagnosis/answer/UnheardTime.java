package io.fabricwise.diagnosis.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.diagnosis.read.Proof;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What switches may have done in gaps that were over by the moment which is diagnosed. */
final class UnheardTime {
  /** Restatements are no edits, so more than two of a table's last records are looked at. */
  private static final int LATEST_RECORDS = 64;

  private final Marks history;
  private final Ancestry ancestry;

  UnheardTime(Marks history, Ancestry ancestry) {
    this.history = history;
    this.ancestry = ancestry;
  }

  /**
   * Whether what the loss needs is newer than the loss seems, and may have reached a losing switch
   * in a gap. An entry that came back and went again in it leaves the tables as they were.
   */
  boolean mayHaveComeInAGap(Incident incident, long began, Findings findings, Proof proof) {
    LongStream times = findings.causes().stream().mapToLong(cause -> Times.of(cause.time()));
    long made =
        (findings.relation() == CauseRelation.JOINT ? times.max() : times.min()).orElse(began);
    if (made <= began) {
      return false;
    }
    List<String> losing = losing(incident).toList();
    long shown =
        proof.vertices().stream()
            .filter(vertex -> losing.contains(vertex.device()))
            .mapToLong(vertex -> Times.of(vertex.time()))
            .filter(time -> time >= made)
            .reduce(incident.moment(), Math::min);
    return losing.stream()
        .filter(incident.excusedAsDown().negate())
        .anyMatch(device -> !gaps(device, made, shown).isEmpty());
  }

  /** Whether a switch on any of the paths may have been losing the packets already. */
  boolean mayHaveBegunBefore(Spell spell, long began) {
    long before = began - 1;
    return spell.leaks().stream()
        .map(Leak::path)
        .distinct()
        .flatMap(path -> path.stretchAt(before).stream())
        .anyMatch(
            path ->
                path.switches(before, before).stream().anyMatch(it -> isUnheard(path, it, before)));
  }

  private boolean isUnheard(PathHistory path, String device, long time) {
    return !gaps(device, time, time).isEmpty() && !path.silence(device).contains(time);
  }

  /** For a loss with no cause: the losing switches that were unheard as it began, or since. */
  List<MissingEvidence> hidingTheCause(Incident incident, Spell spell) {
    return losing(incident)
        .filter(incident.excusedAsDown().negate())
        .filter(
            device ->
                spell.outages().stream()
                    .anyMatch(
                        outage -> !gaps(device, outage.from() - 1, incident.moment()).isEmpty()))
        .map(device -> MissingEvidence.of(device, Reason.GAP))
        .toList();
  }

  /** The switches on the way whose removals in a proof may not be their last. */
  List<MissingEvidence> hidingARepeat(Incident incident, Proof proof) {
    return proof.vertices().stream()
        .filter(it -> it.op().removes() && incident.trace().switches().contains(it.device()))
        .filter(removal -> mayHaveBeenRepeated(removal, incident.moment()))
        .map(removal -> MissingEvidence.of(removal.device(), Reason.GAP))
        .toList();
  }

  /**
   * Whether a removed entry may have come back and gone again by a time. Declared rules would say
   * what the changes in a gap did, and without any nothing does.
   */
  boolean mayHaveBeenRepeated(Vertex removal, long until) {
    long removed = Times.of(removal.time());
    List<Coverage.Hole> gaps =
        gaps(removal.device(), removed, until).stream()
            .filter(gap -> gap.from() > removed)
            .toList();
    if (gaps.isEmpty()) {
      return false;
    }
    List<Vertex> ancestors = ancestry.close(List.of(removal.id())).vertices();
    return ancestors.stream()
            .noneMatch(
                it -> it.relation().equals(Relations.RULE) && removal.causes().contains(it.id()))
        && ancestors.stream()
            .anyMatch(it -> gaps.stream().anyMatch(gap -> mayHaveBeenReplaced(it, removed, gap)));
  }

  /** The devices that recorded a cause only as a gap ended, so that it may be dated too late. */
  List<MissingEvidence> hidingDates(Proof proof) {
    return proof.vertices().stream()
        .filter(it -> it.source() != null && followsAGap(it.device(), Times.of(it.time())))
        .map(it -> MissingEvidence.of(it.device(), Reason.GAP))
        .toList();
  }

  private boolean followsAGap(String device, long time) {
    return !gaps(device, time - 1, time - 1).isEmpty();
  }

  /** Whether a key of which a device has no record may have come and gone by a time. */
  boolean wasEverUnheard(String device, long until) {
    return !gaps(device, 0, until).isEmpty();
  }

  /**
   * If a cause no longer holds as a gap ends, or was itself changed in it, a change of any kind may
   * have taken its place. Otherwise it takes two of its kind: one to bring the entry back, and one
   * to remove it.
   */
  private boolean mayHaveBeenReplaced(Vertex cause, long removed, Coverage.Hole gap) {
    if (cause.source() == null
        || cause.source() instanceof Source.Inventory
        || cause.source() instanceof Source.Clock) {
      return false;
    }
    // An edit may have been on its way as the gap began, or be recorded only after its writer's
    // own.
    long from = Math.max(removed + 1, gap.from() - Durations.TRANSIENT);
    List<Coverage.Hole> ownGaps = gaps(cause.device(), from, Math.min(gap.to(), history.now()));
    long end =
        Math.min(
            ownGaps.stream().mapToLong(Coverage.Hole::to).reduce(gap.to(), Math::max),
            history.now());
    Tuple.Key key = Ancestry.found(ancestry.records(List.of(cause.id()))).getFirst().tuple().key();
    KeyFilter itself = KeyFilter.exactly(key);
    if (!edits(cause, itself, from, end).isEmpty()
        || !held(cause, itself, removed).keySet().equals(held(cause, itself, end).keySet())) {
      return true;
    }
    List<Boolean> adds =
        ownGaps.isEmpty()
            ? edits(cause, KeyFilter.ALL, from, end).stream().map(it -> it.op().adds()).toList()
            : unorderedEdits(cause, from, end);
    // A failure brings back nothing that another failure took.
    Predicate<Boolean> likeTheCause = Predicate.isEqual(cause.op().adds());
    return cause.source() instanceof Source.Event
        ? adds.stream().dropWhile(likeTheCause).anyMatch(likeTheCause)
        : adds.size() >= 2;
  }

  /**
   * Whether each edit across a gap of a cause's own device adds a tuple, with those that could undo
   * the cause first. A writer that comes back does not record what went: it only leaves it out.
   */
  private List<Boolean> unorderedEdits(Vertex cause, long from, long end) {
    List<StateRecord> recorded = edits(cause, KeyFilter.ALL, from, end);
    Map<Tuple.Key, Tuple> before = held(cause, KeyFilter.ALL, from - 1);
    Map<Tuple.Key, Tuple> after = held(cause, KeyFilter.ALL, end);
    Set<Tuple.Key> others = new HashSet<>(Sets.union(before.keySet(), after.keySet()));
    recorded.forEach(edit -> others.remove(edit.tuple().key()));
    others.removeIf(key -> Objects.equals(before.get(key), after.get(key)));
    return Stream.concat(
            recorded.stream().map(it -> it.op().adds()), others.stream().map(after::containsKey))
        .sorted(Comparator.comparing(adds -> adds == cause.op().adds()))
        .toList();
  }

  private Map<Tuple.Key, Tuple> held(Vertex cause, KeyFilter keys, long time) {
    return history
        .read(Read.Select.at(cause.device(), cause.relation(), keys, time))
        .items()
        .stream()
        .filter(it -> it.op().adds())
        .collect(Collectors.toMap(it -> it.tuple().key(), StateRecord::tuple, (_, later) -> later));
  }

  private List<StateRecord> edits(Vertex cause, KeyFilter keys, long from, long end) {
    Read.Select table = new Read.Select(cause.device(), cause.relation(), keys, from - 1, end);
    return history.read(new Read.Latest(table, LATEST_RECORDS)).items().stream()
        .filter(edit -> edit.time() >= from)
        .filter(edit -> edit.op().removes() || ancestry.firstStated(edit).time() >= from)
        .sorted(StateRecord.ORDER)
        .toList();
  }

  private static Stream<String> losing(Incident incident) {
    return incident.trace().failing().stream().map(each -> each.last().device()).distinct();
  }

  /** Those that overlap {@code [from, to]}. */
  private List<Coverage.Hole> gaps(String device, long from, long to) {
    Coverage coverage = requireNonNull(history.including(List.of(device), to).get(device));
    if (coverage.holes().isEmpty()) {
      return List.of();
    }
    return coverage.holes().stream()
        .filter(hole -> hole.reason() == Reason.GAP && hole.from() <= to && from < hole.to())
        .toList();
  }
}
