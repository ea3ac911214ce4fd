package io.fabricwise.adapters.config;

import com.google.common.base.CharMatcher;
import io.fabricwise.model.Tuple;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/** A file's lines without blanks and comments, each under the less indented ones above it. */
public final class Outline {
  /** The relation of a line whose meaning is not known. */
  static final String RELATION = "line";

  private static final int MAX_DEPTH = 8;

  /**
   * @param within the lines that it stands under, outermost first
   * @param text with single spaces between its words
   */
  public record Line(int number, List<String> within, String text) {
    /** The statement for a line whose meaning is not known. */
    public Statement statement(String file) {
      return new Statement(
          Tuple.of(RELATION, Map.of("file", file, "within", within, "text", text), Map.of()),
          number);
    }
  }

  private record Heading(int indent, String text) {}

  private Outline() {}

  public static List<Line> of(List<String> lines) {
    List<Line> outline = new ArrayList<>();
    Deque<Heading> headings = new ArrayDeque<>();
    for (int i = 0; i < lines.size(); i++) {
      String text = CharMatcher.whitespace().trimAndCollapseFrom(lines.get(i), ' ');
      if (text.isEmpty() || text.startsWith("!") || text.startsWith("#")) {
        continue;
      }
      int indent = indent(lines.get(i));
      while (!headings.isEmpty() && headings.getLast().indent() >= indent) {
        headings.removeLast();
      }
      outline.add(
          new Line(i + 1, headings.stream().limit(MAX_DEPTH).map(Heading::text).toList(), text));
      headings.add(new Heading(indent, text));
    }
    return outline;
  }

  static int indent(String line) {
    return line.length() - CharMatcher.whitespace().trimLeadingFrom(line).length();
  }
}
