package io.fabricwise.diagnosis.loss.tables;

import static java.util.Objects.requireNonNullElse;

import io.fabricwise.diagnosis.read.RecordedTables;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.TableSource;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One protocol's failing branches over time. What changes behind another's deny begins no phase.
 */
public final class ProtocolLosses {
  private static final int MAX_TRACES = 2_000;

  private final TreeMap<Long, List<Branch>> failing = new TreeMap<>();
  private final Set<String> others = new TreeSet<>();

  ProtocolLosses(String protocol, FlowClass flow, RecordedTables tables, long since) {
    for (long time = since; ; ) {
      TableSource own = new ProtocolTables(protocol, tables.at(time), others::add);
      failing.put(time, flow.tracer(own).trace().failing());
      var next = tables.changesAfter(time);
      if (next == null) {
        return;
      }
      time = next.getKey();
      if (failing.size() == MAX_TRACES) {
        failing.put(time, List.of()); // From here on it accounts for no loss.
        return;
      }
    }
  }

  /** The other protocols whose denies it passed. */
  Set<String> others() {
    return others;
  }

  /** By when each state began. */
  SortedMap<Long, List<Branch>> states() {
    return failing;
  }

  /** Those of each state in {@code [from, to]}. */
  public Collection<List<Branch>> during(long from, long to) {
    long first = requireNonNullElse(failing.floorKey(from), from);
    return failing.subMap(first, true, Math.max(first, to), true).values();
  }
}
