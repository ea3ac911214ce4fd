package io.fabricwise.simulator.run;

import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The scripted steps and agents' faults that were taken late. Questions are asked by the clock, so
 * one about such a step may be answered rightly and still miss its truth. Thread-safe.
 */
final class LateSteps {
  /** Answers are scored with more leeway than this. */
  private static final double ON_TIME_SECONDS = 0.25;

  private static final int MOST_KEPT = 1_000;

  /** Each from when steps were due until they were taken. Those that overlap are one. */
  private final List<Span> late = new ArrayList<>();

  private double mostSeconds;

  synchronized void onTaken(double dueAt, double takenAt) {
    mostSeconds = Math.max(mostSeconds, takenAt - dueAt);
    if (takenAt - dueAt <= ON_TIME_SECONDS) {
      return;
    }
    var span = new Span(dueAt, takenAt);
    if (!late.isEmpty() && (late.getLast().overlaps(span) || late.size() == MOST_KEPT)) {
      Span last = late.removeLast();
      span = new Span(Math.min(last.from(), dueAt), Math.max(last.to(), takenAt));
    }
    late.add(span);
  }

  synchronized double mostSeconds() {
    return mostSeconds;
  }

  synchronized List<Span> spans() {
    return List.copyOf(late);
  }

  /** Says so, if an answer that missed may have done so because of one of these. */
  static Optional<String> doubt(List<Span> late, Question missed) {
    var concerned = new Span(missed.about().from(), Math.max(missed.about().to(), missed.at()));
    return late.stream()
        .filter(concerned::overlaps)
        .max(Comparator.comparingDouble(Span::seconds))
        .map(
            span ->
                String.format(
                    Locale.ROOT,
                    "the simulator's steps from %.2f s were not all taken until %.2f s, so question %s may be scored against the wrong times",
                    span.from(),
                    span.to(),
                    missed.id()));
  }
}
