package io.fabricwise.model.history;

import static io.fabricwise.model.Checks.require;

import com.google.common.collect.ImmutableSortedMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Some of one device's incarnations. Every stub repeats them, so only the latest stay.
 *
 * @param lengths how many records each had, by its number
 * @param unlistedBelow any lower number may have been among them; 0 while all are listed
 */
public record Incarnations(ImmutableSortedMap<Long, Long> lengths, long unlistedBelow) {
  public static final Incarnations NONE = of(Map.of());

  private static final int MOST_LISTED = 64;
  private static final String SIGN = "#";

  /** A number and its length, the bound, or a run of numbers whose lengths were not kept. */
  private static final Pattern WORD =
      Pattern.compile(SIGN + "(?:<(\\d{1,18})|(\\d{1,18})([:+])(\\d{1,18}))");

  public Incarnations {
    if (lengths.size() > MOST_LISTED) {
      long lastDropped = lengths.keySet().asList().get(lengths.size() - MOST_LISTED - 1);
      lengths = lengths.tailMap(lastDropped, false);
      unlistedBelow = Math.max(unlistedBelow, lastDropped + 1);
    }
  }

  static Incarnations of(Map<Long, Long> lengths) {
    return new Incarnations(ImmutableSortedMap.copyOf(lengths), 0);
  }

  public boolean mayInclude(long incarnation) {
    return incarnation < unlistedBelow || lengths.containsKey(incarnation);
  }

  Incarnations plus(Incarnations other) {
    if (other.equals(NONE) || other.equals(this)) {
      return this;
    }
    Map<Long, Long> both = new HashMap<>(lengths);
    other.lengths.forEach((number, length) -> both.merge(number, length, Math::max));
    return new Incarnations(
        ImmutableSortedMap.copyOf(both), Math.max(unlistedBelow, other.unlistedBelow));
  }

  /** Such as {@code #<900} and {@code #900:12}. */
  List<String> words() {
    List<String> words = new ArrayList<>();
    if (unlistedBelow > 0) {
      words.add(SIGN + "<" + unlistedBelow);
    }
    lengths.forEach((number, length) -> words.add(SIGN + number + ":" + length));
    return words;
  }

  static boolean isWord(String word) {
    return word.startsWith(SIGN);
  }

  static Incarnations parse(List<String> words) {
    Map<Long, Long> lengths = new HashMap<>();
    long unlistedBelow = 0;
    for (String word : words) {
      Matcher parts = WORD.matcher(word);
      require(parts.matches(), "'%s' names no incarnations", word);
      if (parts.group(1) != null) {
        unlistedBelow = Math.max(unlistedBelow, Long.parseLong(parts.group(1)));
        continue;
      }
      long number = Long.parseLong(parts.group(2));
      long count = Long.parseLong(parts.group(4));
      if (parts.group(3).equals(":")) {
        lengths.put(number, count);
      } else {
        unlistedBelow = Math.max(unlistedBelow, number + count);
      }
    }
    return new Incarnations(ImmutableSortedMap.copyOf(lengths), unlistedBelow);
  }
}
