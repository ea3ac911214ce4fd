package io.fabricwise.diagnosis.fabric;

import io.fabricwise.diagnosis.read.Slice;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fills switches' empty tables from slices. A slice's entries are placed once, and what they made
 * of one switch's tables is copied to the next that has the same. Not thread-safe.
 */
final class FirstTables {
  /** In entries. Switches that share nothing would otherwise all be held twice. */
  private static final int MOST_KEPT = 1 << 21;

  private interface Writer {
    void writeTo(SwitchTables at);
  }

  private final FabricTables fabric;
  private final Map<Slice, Writer> writers = new HashMap<>();
  private int kept;

  FirstTables(FabricTables fabric) {
    this.fabric = fabric;
  }

  /** Returns false, having written nothing, if a slice cannot be listed. */
  boolean load(String device, List<Slice> slices) {
    if (kept > MOST_KEPT) {
      writers.clear();
      kept = 0;
    }
    List<Writer> all = new ArrayList<>(slices.size());
    for (Slice slice : slices) {
      Writer writer = writers.computeIfAbsent(slice, this::writerOf);
      if (writer == null) {
        return false;
      }
      all.add(writer);
    }
    SwitchTables at = fabric.named(device);
    all.forEach(writer -> writer.writeTo(at));
    at.settle();
    return true;
  }

  private @Nullable Writer writerOf(Slice slice) {
    List<Tuple> tuples = slice.entries();
    if (tuples == null) {
      return null;
    }
    kept += 1 + tuples.size();
    List<Placed> ofOneEnd = new ArrayList<>();
    Map<SwitchTables.Part, List<Placed>> parts = new HashMap<>();
    List<Placed> others = new ArrayList<>(0);
    for (Tuple tuple : tuples) {
      Placed entry = fabric.place(tuple);
      boolean isUsual = entry.readable() && !entry.doubtful();
      if (isUsual && entry.dst() == null) {
        parts
            .computeIfAbsent(
                SwitchTables.Part.of(tuple.relation(), tuple::find), _ -> new ArrayList<>())
            .add(entry);
      } else if (isUsual && entry.ends().length == 1 && entry.from() == entry.to()) {
        ofOneEnd.add(entry);
      } else if (!tuple.relation().equals(Relations.SWITCH_DOWN)) {
        others.add(entry);
      }
    }
    List<Writer> all = new ArrayList<>();
    parts.forEach((part, entries) -> all.add(writerOf(part, entries)));
    if (!ofOneEnd.isEmpty()) {
      all.add(new ByDestination(ofOneEnd));
    }
    others.forEach(entry -> all.add(at -> at.write(entry, true)));
    return all.size() == 1 ? all.getFirst() : at -> all.forEach(each -> each.writeTo(at));
  }

  private Writer writerOf(SwitchTables.Part part, List<Placed> entries) {
    entries.sort(Comparator.comparing(Placed::key));
    Rows rows = fabric.rows(entries.stream().map(Placed::entry).toList());
    return at -> {
      if (!at.fill(part, rows)) {
        entries.forEach(entry -> at.write(entry, true));
      }
    };
  }

  /** For each entry, the number of what the last switch held before it, and after. */
  private static final class ByDestination implements Writer {
    private final List<Placed> entries;
    private final int[] ends;
    private final char[] before;
    private final char[] after;

    ByDestination(List<Placed> entries) {
      this.entries = entries;
      ends = entries.stream().mapToInt(entry -> entry.ends()[0]).toArray();
      before = new char[ends.length];
      after = new char[ends.length];
    }

    @Override
    public void writeTo(SwitchTables at) {
      char[] held = at.held;
      for (int i = 0; i < ends.length; i++) {
        if (after[i] == Holdings.NOTHING || held[ends[i]] != before[i]) {
          before[i] = held[ends[i]];
          at.write(entries.get(i), true);
          after[i] = held[ends[i]];
        }
        held[ends[i]] = after[i];
      }
    }
  }
}
