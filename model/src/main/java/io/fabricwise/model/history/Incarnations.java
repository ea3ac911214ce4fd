package io.fabricwise.model.history;

import static io.fabricwise.model.Checks.require;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Numbers of one device's incarnations. Every stub repeats them, so only the latest runs stay.
 *
 * @param unlistedBelow any lower number may have been among them; 0 while all are listed
 */
public record Incarnations(ImmutableRangeSet<Long> numbers, long unlistedBelow) {
  public Incarnations(ImmutableRangeSet<Long> numbers) {
    this(numbers, 0);
  }

  static final Incarnations NONE = new Incarnations(ImmutableRangeSet.of());

  private static final int MOST_RUNS = 64;
  private static final String SIGN = "#";
  private static final String BELOW = SIGN + "<";
  private static final Pattern WORD = Pattern.compile(SIGN + "(\\d{1,18})\\+(\\d{1,9})");

  public Incarnations {
    List<Range<Long>> runs = numbers.asRanges().asList();
    if (runs.size() > MOST_RUNS) {
      numbers = ImmutableRangeSet.copyOf(runs.subList(runs.size() - MOST_RUNS, runs.size()));
      unlistedBelow =
          Math.max(unlistedBelow, runs.get(runs.size() - MOST_RUNS - 1).upperEndpoint());
    }
  }

  static Incarnations of(Collection<Long> numbers) {
    return new Incarnations(
        ImmutableRangeSet.unionOf(
            numbers.stream().map(each -> Range.closedOpen(each, each + 1)).toList()));
  }

  public boolean contains(long incarnation) {
    return numbers.contains(incarnation);
  }

  Incarnations plus(Incarnations other) {
    return other.numbers.isEmpty()
        ? this
        : new Incarnations(
            numbers.union(other.numbers), Math.max(unlistedBelow, other.unlistedBelow));
  }

  /** Each is a run's first number and its length, such as {@code #2+5}, or else {@code #<900}. */
  List<String> words() {
    List<String> words = new ArrayList<>();
    if (unlistedBelow > 0) {
      words.add(BELOW + unlistedBelow);
    }
    for (Range<Long> run : numbers.asRanges()) {
      words.add(SIGN + run.lowerEndpoint() + "+" + (run.upperEndpoint() - run.lowerEndpoint()));
    }
    return words;
  }

  static boolean isWord(String word) {
    return word.startsWith(SIGN);
  }

  static Incarnations parse(List<String> words) {
    List<Range<Long>> runs = new ArrayList<>();
    long unlistedBelow = 0;
    for (String word : words) {
      if (word.matches(BELOW + "\\d{1,18}")) {
        unlistedBelow = Long.parseLong(word.substring(BELOW.length()));
        continue;
      }
      Matcher run = WORD.matcher(word);
      require(run.matches(), "'%s' is no run of incarnations", word);
      long first = Long.parseLong(run.group(1));
      runs.add(Range.closedOpen(first, first + Long.parseLong(run.group(2))));
    }
    return new Incarnations(ImmutableRangeSet.unionOf(runs), unlistedBelow);
  }
}
