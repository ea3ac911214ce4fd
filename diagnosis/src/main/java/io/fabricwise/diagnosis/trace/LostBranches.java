package io.fabricwise.diagnosis.trace;

import java.util.List;
import java.util.stream.Stream;

/** A replay's {@link Trace#failing} and {@link Trace#excused}, without the rest of its trace. */
public record LostBranches(List<Branch> failing, List<Branch> excused) {
  public static LostBranches of(Trace trace) {
    return new LostBranches(trace.failing(), trace.excused());
  }

  LostBranches and(LostBranches other) {
    return new LostBranches(
        Stream.concat(failing.stream(), other.failing.stream()).toList(),
        Stream.concat(excused.stream(), other.excused.stream()).toList());
  }
}
