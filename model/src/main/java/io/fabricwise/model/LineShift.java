package io.fabricwise.model;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The config lines of a span of one incarnation's records now stand so much further down their file
 * than those records say. One that has left the file is shifted to line 0.
 */
public record LineShift(long firstSeq, long lastSeq, long lines) {
  /** Keeps a record within its size limit. */
  private static final int PER_TUPLE = 1_000;

  /** All of a file's shifts, so that none depends on an earlier version, which may expire. */
  public static List<Tuple> tuples(String file, List<LineShift> shifts) {
    List<Tuple> tuples = new ArrayList<>();
    for (List<LineShift> part : Lists.partition(shifts, PER_TUPLE)) {
      tuples.add(
          Tuple.of(
              Relations.LINE_SHIFTS,
              Map.of("file", file, "part", tuples.size() + 1),
              Map.of("shifts", Value.of(Lists.transform(part, LineShift::value)))));
    }
    return tuples;
  }

  /** Leaves out whatever has another form, as in a program's own relation of this name. */
  public static List<LineShift> in(Tuple tuple) {
    List<LineShift> shifts = new ArrayList<>();
    if (tuple.find("shifts") instanceof Value.Items all) {
      for (Value each : all.items()) {
        if (each instanceof Value.Items shift
            && shift.items().size() == 3
            && shift.items().get(0) instanceof Value.Int first
            && shift.items().get(1) instanceof Value.Int last
            && shift.items().get(2) instanceof Value.Int lines
            && first.number() > 0
            && first.number() <= last.number()) {
          shifts.add(new LineShift(first.number(), last.number(), lines.number()));
        }
      }
    }
    return shifts;
  }

  private Value value() {
    return Value.of(List.of(Value.of(firstSeq), Value.of(lastSeq), Value.of(lines)));
  }
}
