package io.fabricwise.adapters.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.fabricwise.adapters.Caveats;
import io.fabricwise.model.Tuple;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A file's lines without blanks and comments, each under the less indented ones above it. */
public final class Outline {
  /** The relation of a line whose meaning is not known. */
  static final String RELATION = "line";

  private static final int MAX_DEPTH = 8;
  private static final int MAX_REST = 512;

  /**
   * @param within the lines that it stands under, outermost first
   * @param text with single spaces between its words
   */
  public record Line(int number, List<String> within, String text) {
    /** The statement for a line whose meaning is not known. */
    public Statement statement(String file) {
      return new Statement(
          Tuple.of(RELATION, Map.of("file", file, "within", headings(), "text", text), Map.of()),
          number);
    }

    /** Keeps a record within its size limit: the innermost of very many headings become one. */
    List<String> headings() {
      if (within.size() <= MAX_DEPTH) {
        return within;
      }
      String rest = String.join(" > ", within.subList(MAX_DEPTH, within.size()));
      String last =
          rest.length() <= MAX_REST
              ? rest
              : Caveats.shortened(rest, MAX_REST)
                  + " "
                  + Hashing.murmur3_128().hashString(rest, UTF_8);
      return Stream.concat(within.stream().limit(MAX_DEPTH), Stream.of(last)).toList();
    }
  }

  private record Heading(int indent, String text) {}

  private Outline() {}

  public static List<Line> of(List<String> lines) {
    List<Line> outline = new ArrayList<>();
    Deque<Heading> headings = new ArrayDeque<>();
    for (int i = 0; i < lines.size(); i++) {
      String text = CharMatcher.whitespace().trimAndCollapseFrom(lines.get(i), ' ');
      if (text.isEmpty() || isComment(text)) {
        continue;
      }
      int indent = indent(lines.get(i));
      while (!headings.isEmpty() && headings.getLast().indent() >= indent) {
        headings.removeLast();
      }
      outline.add(new Line(i + 1, headings.stream().map(Heading::text).toList(), text));
      headings.add(new Heading(indent, text));
    }
    return outline;
  }

  /** A line ends at a line feed, or at a carriage return that is not next to one. */
  static List<String> lines(String text) {
    return byLineFeed(text).stream().flatMap(List::stream).toList();
  }

  /** The {@link #lines} within each of git's, which end only at line feeds. */
  static List<List<String>> byLineFeed(String text) {
    CharMatcher returns = CharMatcher.is('\r');
    List<List<String>> all = new ArrayList<>();
    for (String fed : Splitter.on('\n').split(text.replace("\uFEFF", ""))) {
      String own = all.isEmpty() ? fed : returns.trimLeadingFrom(fed);
      all.add(Splitter.on(returns).splitToList(own.stripTrailing()));
    }
    return all;
  }

  static int indent(String line) {
    return line.length() - CharMatcher.whitespace().trimLeadingFrom(line).length();
  }

  static boolean isComment(String text) {
    return text.startsWith("!") || text.startsWith("#");
  }
}
