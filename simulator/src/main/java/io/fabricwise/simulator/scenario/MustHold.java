package io.fabricwise.simulator.scenario;

import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * What a run must show to pass.
 *
 * @param waitMillis limits by {@code p50}, {@code p99}, {@code p99_one_down}, {@code p99_first},
 *     {@code p99_worst_minute} and {@code max}
 * @param excused spans that are exempt from the recorded share and the waits
 * @param report names of further figures to print
 */
public record MustHold(
    List<Promise> promises,
    OptionalDouble recordedShare,
    Map<String, Double> waitMillis,
    OptionalDouble wallClockSeconds,
    List<Span> excused,
    List<String> report) {

  public static final MustHold PROMISES =
      new MustHold(
          List.of(Promise.values()),
          OptionalDouble.empty(),
          Map.of(),
          OptionalDouble.empty(),
          List.of(),
          List.of());

  public enum Promise {
    DURABLE,
    CLOSED,
    FRESH,
    NO_SILENT_LOSS,
    DETERMINISTIC,
    RIGHT_ANSWERS
  }

  public boolean excuses(double seconds) {
    return excused.stream().anyMatch(span -> span.contains(seconds));
  }
}
