package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.compare.Candidates;
import io.fabricwise.diagnosis.compare.TreeComparison.Divergence;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Paths;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a line that was too narrow from the start. The failing packets never touch it and removing
 * it cures nothing, but on the switch that drops them it saves their neighbours.
 */
final class NarrowMatch {
  private NarrowMatch() {}

  /** For each such line, an undo that widens its entries to the failing headers. */
  static List<Trial.Undo> find(
      ControlHistory past,
      Incident incident,
      BiFunction<Branch, Branch, List<Divergence>> comparison) {
    Trace trace = incident.trace();
    SortedMap<StateRecord, Map<DeviceKey, Optional<Fact>>> lines = new TreeMap<>(StateRecord.ORDER);
    for (Branch branch : trace.failing()) {
      Decision drop = branch.last();
      if (branch.outcome() != Outcome.ACL_DENY && branch.outcome() != Outcome.DISCARD) {
        continue;
      }
      String relation = drop.matched().getLast().tuple().relation();
      List<Entry> saviours =
          saved(incident, drop)
              .flatMap(working -> comparison.apply(branch, working).stream())
              .filter(each -> each.hop().equals(drop) && each.relation().equals(relation))
              .map(Divergence::working)
              .filter(Objects::nonNull)
              .distinct()
              .toList();
      for (Entry saviour : saviours) {
        Tuple widened = widened(saviour.tuple(), drop.part());
        StateRecord line = past.reads().complete(() -> nearestLine(past, saviour.id()));
        if (line != null && !widened.equals(saviour.tuple())) {
          Fact equivalent = new Fact(drop.device(), widened, null);
          lines
              .computeIfAbsent(line, _ -> new TreeMap<>())
              .put(equivalent.place(), Optional.of(equivalent));
        }
      }
    }
    List<Trial.Undo> undos = new ArrayList<>();
    lines.forEach(
        (line, facts) ->
            undos.add(
                new Trial.Undo(
                    new Candidates.Candidate(
                        new Change.Substitute(line, facts), List.of(), List.of(), true),
                    trace.failing().getFirst(),
                    List.of())));
    return undos;
  }

  /**
   * The packets that the dropping entry covers and does not get: others of the pair, and those of a
   * flow that was named, which says that the failing one should fare alike.
   */
  private static Stream<Branch> saved(Incident incident, Decision drop) {
    Tuple dropping = drop.matched().getLast().tuple();
    // Packets that were rewritten to another destination are no neighbours of the dropped ones.
    Prefix asked = incident.headers().dst();
    Stream<Decision> siblings =
        incident.trace().ways().values().stream()
            .flatMap(List::stream)
            .filter(
                other -> asked.contains(other.part().dst()) == asked.contains(drop.part().dst()));
    Stream<Decision> named =
        incident.working().filter(flow -> flow.basis() == Paths.Basis.NAMED).stream()
            .flatMap(flow -> flow.branch().hops().stream());
    return Stream.concat(siblings, named)
        .filter(other -> other.device().equals(drop.device()) && other.outcome() != drop.outcome())
        .filter(other -> covers(dropping, other.part()))
        .map(other -> new Branch(other.part(), List.of(other), Outcome.DELIVERED, 0));
  }

  private static boolean covers(Tuple entry, HeaderSpace part) {
    return entry.prefix("dst").contains(part.dst())
        && (entry.find("src") == null || entry.prefix("src").contains(part.src()));
  }

  private static Tuple widened(Tuple entry, HeaderSpace failing) {
    Map<String, Value> key = entry.keyFields();
    key.computeIfPresent("src", (name, _) -> covering(entry.prefix(name), failing.src()));
    key.computeIfPresent("dst", (name, _) -> covering(entry.prefix(name), failing.dst()));
    return Tuple.of(entry.relation(), key, entry.valueFields());
  }

  private static Prefix covering(Prefix narrow, Prefix other) {
    Prefix wide = narrow;
    while (wide.length() > 0 && !wide.contains(other)) {
      wide = wide.withLength(wide.length() - 1);
    }
    return wide;
  }

  private static @Nullable StateRecord nearestLine(ControlHistory past, @Nullable RecordId entry) {
    StateRecord first = entry == null ? null : past.reads().record(entry);
    Deque<StateRecord> queue = new ArrayDeque<>(first == null ? List.of() : List.of(first));
    Set<RecordId> seen = new HashSet<>();
    while (!queue.isEmpty()) {
      StateRecord record = queue.pop();
      if (record.source() instanceof Source.Line && record.op().adds()) {
        return record;
      }
      past.reads().causes(record).stream()
          .filter(cause -> seen.add(cause.id()))
          .forEach(queue::add);
    }
    return null;
  }
}
