package io.fabricwise.adapters.config;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fabricwise.adapters.config.Masking.Shown;
import io.fabricwise.adapters.config.UnifiedDiff.Hunk;
import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a hunk may do that its tuples do not show. They lack the order, the copies, the lines
 * that close sections, and the words that are masked or skipped. Each search gives a line's number.
 */
record HiddenEdits(Hunk hunk, String file, Dialect dialect) {
  /** FRR, like most, takes no other character for a space. */
  private static final CharMatcher SPACE = CharMatcher.anyOf(" \t");

  /**
   * A line of the hunk that is no comment, and closes no section.
   *
   * @param said null if another line takes it back
   */
  private record Written(int line, String words, @Nullable Tuple said) {}

  /**
   * A line whose edit no changed tuple stands for.
   *
   * @param before the statements of the old side, whose lines count from a heading above it
   */
  Optional<Integer> unexplained(List<Shown> before, List<Shown> after, Set<Tuple> changed) {
    Predicate<Written> stays = it -> it.said() == null || !changed.contains(it.said());
    Predicate<Written> isLoose = it -> it.said() != null && dialect.mayStandAnywhere(it.said());
    Function<List<Written>, List<Written>> rest =
        side ->
            Stream.concat(
                    side.stream().filter(stays).filter(isLoose.negate()),
                    lastOfEachKey(side.stream().filter(isLoose))
                        .filter(stays)
                        .sorted(Comparator.comparing(Written::words)))
                .toList();
    List<Written> old = rest.apply(written(hunk.side('-'), before));
    List<Written> fresh = rest.apply(written(hunk.side('+'), after));
    for (int i = 0; i < fresh.size(); i++) {
      if (i == old.size() || !old.get(i).words().equals(fresh.get(i).words())) {
        return Optional.of(Math.max(1, hunk.newStart()) - 1 + fresh.get(i).line());
      }
    }
    return old.stream().skip(fresh.size()).findFirst().map(it -> hunk.firstOld() - 1 + it.line());
  }

  private static Stream<Written> lastOfEachKey(Stream<Written> lines) {
    Map<Tuple.Key, Written> last = new LinkedHashMap<>();
    lines.forEach(it -> last.put(requireNonNull(it.said()).key(), it));
    return last.values().stream();
  }

  private List<Written> written(List<String> lines, List<Shown> statements) {
    Map<Integer, Tuple> said = new HashMap<>();
    statements.forEach(it -> said.put(it.line() - 1, it.tuple()));
    List<Outline.Line> outline = Outline.of(lines);
    return IntStream.range(0, outline.size())
        .filter(at -> !isSpokenFor(outline.subList(at, outline.size()), said))
        .mapToObj(at -> outline.get(at).number())
        .filter(number -> said.containsKey(number) || !closes(lines.get(number - 1)))
        .map(
            number ->
                new Written(
                    number,
                    SPACE.trimAndCollapseFrom(lines.get(number - 1), ' '),
                    said.get(number)))
        .toList();
  }

  /** Whether the first of some lines only names a section, whose statements all have that name. */
  private boolean isSpokenFor(List<Outline.Line> lines, Map<Integer, Tuple> said) {
    return dialect.onlyNamesASection(lines.getFirst().text())
        && lines.stream()
            .skip(1)
            .takeWhile(line -> !closes(line.text()) && !dialect.mayOpenASection(line.text()))
            .map(line -> said.get(line.number()))
            .allMatch(it -> it != null && !it.relation().equals(Outline.RELATION));
  }

  /**
   * A line that the edit leaves where the router may read it otherwise.
   *
   * @param above the recorded lines that the hunk does not show
   */
  Optional<Integer> newlyMisplaced(List<String> above, List<String> below) {
    Multiset<String> were = HashMultiset.create();
    misplaced(above, hunk.side('-'), below).forEach(line -> were.add(line.words()));
    for (Written line : misplaced(above, hunk.side('+'), below)) {
      if (!were.remove(line.words())) {
        return Optional.of(Math.max(1, hunk.newStart() - 1 + line.line()));
      }
    }
    return Optional.empty();
  }

  /** A closing line that has no heading of its own ends some other section, or the whole file. */
  private List<Written> misplaced(List<String> above, List<String> own, List<String> below) {
    List<String> all = Stream.of(above, own, below).flatMap(List::stream).toList();
    List<Written> found = new ArrayList<>();
    dialect
        .misplaced(all)
        .forEach(
            number -> found.add(new Written(number - above.size(), all.get(number - 1), null)));
    List<String> earlier = new ArrayList<>();
    for (Outline.Line line : Outline.of(own)) {
      String text = own.get(line.number() - 1);
      if (closes(text) && !endsASection(earlier, text)) {
        found.add(new Written(line.number(), text, null));
      }
      earlier.add(text);
    }
    return found;
  }

  /**
   * Which section a new closing line ends depends on sections that are not understood. So it is
   * sure only as the end of a new section: a heading, any lines indented below it, and then itself.
   */
  Optional<Integer> strayClosingLine() {
    List<String> added = new ArrayList<>();
    int number = hunk.newStart() - 1;
    for (String line : hunk.lines()) {
      String text = line.substring(1);
      number += line.charAt(0) == '-' ? 0 : 1;
      if (Outline.of(List.of(text)).isEmpty()) {
        continue;
      }
      if (line.charAt(0) != '+') {
        added.clear();
        continue;
      }
      if (closes(text) && !endsASection(added, text)) {
        return Optional.of(number);
      }
      added.add(text);
    }
    return Optional.empty();
  }

  boolean changesAClosingLine() {
    return hunk.lines().stream().anyMatch(it -> it.charAt(0) != ' ' && closes(it.substring(1)));
  }

  private boolean endsASection(List<String> above, String closing) {
    int indent = Outline.indent(closing);
    return above.reversed().stream()
        .dropWhile(it -> Outline.indent(it) > indent)
        .findFirst()
        .filter(heading -> Outline.indent(heading) == indent)
        .filter(heading -> dialect.mayOpenASection(heading.strip()))
        .isPresent();
  }

  private boolean closes(String line) {
    return !Outline.of(List.of(line)).isEmpty() && dialect.read(file, List.of(line)).isEmpty();
  }
}
