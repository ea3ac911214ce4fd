package io.fabricwise.client;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How long a node keeps each tier, and in how much disk: a part of its {@link Config}. */
public final class Retention {
  private static final Pattern AGE = Pattern.compile("(\\d{1,9}(\\.\\d+)?(ms|s|m|h|d)){1,5}");
  private static final Pattern BUDGET =
      Pattern.compile("(\\d{1,15}(?:\\.\\d+)?) ?(%|B|KiB|MiB|GiB|TiB)");
  private static final List<String> UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");

  private final UnaryOperator<String> settings;

  Retention(UnaryOperator<String> settings) {
    this.settings = settings;
  }

  static void check(String name, String value) {
    if (name.endsWith(".budget")) {
      require(
          BUDGET.matcher(value).matches()
              && bytes(value, 1L << 40) > 0
              && (!value.endsWith("%") || bytes(value, 1000) <= 1000),
          "'%s' is not a budget, such as 16GiB or 10%%",
          value);
    } else {
      require(
          AGE.matcher(value).matches() && (name.equals("min_stay") || micros(value) > 0),
          "'%s' is not an age, such as 6h or 30d",
          value);
    }
  }

  void checkAges() {
    for (StreamKind kind : StreamKind.values()) {
      require(
          ageMicros(kind) <= ageMicros(StreamKind.STATE),
          "%s.age is more than changes.age, but %s are explained by the changes of their time",
          tier(kind),
          tier(kind));
    }
  }

  public long ageMicros(StreamKind kind) {
    return micros(settings.apply(tier(kind) + ".age"));
  }

  /** How long an entry must have been on a node before its date can make it expire. */
  public long stayMicros(StreamKind kind) {
    return Math.min(ageMicros(kind), micros(settings.apply("min_stay")));
  }

  public long budgetBytes(StreamKind kind, long diskBytes) {
    return Math.max(1, bytes(settings.apply(tier(kind) + ".budget"), diskBytes));
  }

  private static String tier(StreamKind kind) {
    return switch (kind) {
      case STATE -> "changes";
      case COUNTS -> "counts";
      case PACKETS -> "packets";
    };
  }

  private static long micros(String age) {
    long far = Long.MAX_VALUE / 16;
    return far - Times.parseOrAge(age, far);
  }

  private static long bytes(String budget, long diskBytes) {
    Matcher parts = BUDGET.matcher(budget);
    require(parts.matches(), "'%s' is not a budget", budget);
    double unit =
        parts.group(2).equals("%")
            ? diskBytes / 100.0
            : Math.pow(1024, UNITS.indexOf(parts.group(2)));
    return Math.round(Double.parseDouble(parts.group(1)) * unit);
  }
}
