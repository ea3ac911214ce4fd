package io.fabricwise.simulator.generator;

import static java.util.regex.Matcher.quoteReplacement;

import java.util.function.DoubleUnaryOperator;
import java.util.regex.Pattern;

/** Edits to a scenario file as {@link Draft} writes it, so that the result is such a file too. */
record ScenarioText(String text) {
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");
  private static final String MOMENTS = "at|until|during|about|duration_s";
  private static final String LENGTHS =
      "history_s|counts_every_s|over_s|rollout_s|converge_ms|app|switch";
  private static final String RATES = "per_s|packets_per_s|asked_pair_pps";

  /** The run's steps are further apart. History and delays stay as they were. */
  ScenarioText slowed(double factor) {
    return mapped(MOMENTS, seconds -> seconds > 0 ? seconds * factor : seconds);
  }

  ScenarioText thinned(double factor) {
    return mapped(RATES, rate -> rate / factor);
  }

  ScenarioText stretched(double factor) {
    return mapped(MOMENTS + "|" + LENGTHS, time -> time * factor).thinned(factor);
  }

  /** Moves the end of the run, and the question, to a second. */
  ScenarioText endingAt(double seconds) {
    String end = Draft.text(seconds);
    return replace("(?m)^(duration_s: |    at: ).*", "$1" + end)
        .replace("(about: \\[.*, ).*]", "$1" + end + "]");
  }

  /** Moves the beginning of history, and of the question's window, to a second. */
  ScenarioText beginningAt(double seconds) {
    return replace("(?m)^history_s: .*", "history_s: " + Draft.text(-seconds))
        .replace("about: \\[.*, ", "about: [" + Draft.text(seconds) + ", ");
  }

  ScenarioText withField(String changeId, String field, double value) {
    return replace("\\{id: " + changeId + ", ", "$0" + field + ": " + Draft.text(value) + ", ");
  }

  /** {@code fields} are those of one more decoy. */
  ScenarioText withDecoy(String fields) {
    return replace("(?m)^  questions:", quoteReplacement("  - {" + fields + "}\n") + "$0");
  }

  ScenarioText withFabricField(String field) {
    return replace("(?m)^fabric:\n", "$0  " + quoteReplacement(field) + "\n");
  }

  ScenarioText withSection(String section) {
    return replace("(?m)^incidents:", quoteReplacement(section) + "\n$0");
  }

  private ScenarioText replace(String pattern, String replacement) {
    return new ScenarioText(text.replaceAll(pattern, replacement));
  }

  /** Changes the number, or the pair of numbers, of each field with one of these names. */
  private ScenarioText mapped(String fields, DoubleUnaryOperator change) {
    return new ScenarioText(
        Pattern.compile("\\b(" + fields + "): (-?[\\d.]+|\\[[^]]*])")
            .matcher(text)
            .replaceAll(
                field ->
                    NUMBER
                        .matcher(field.group())
                        .replaceAll(
                            n -> Draft.text(change.applyAsDouble(Double.parseDouble(n.group()))))));
  }
}
