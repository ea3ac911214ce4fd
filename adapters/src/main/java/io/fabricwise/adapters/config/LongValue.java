package io.fabricwise.adapters.config;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Follows a value over several lines by its quotes, brackets or tags, whatever its indent. */
final class LongValue {
  private static final Pattern ASSIGNED = Pattern.compile("[\"']?\\s*+[:=]\\s*+(.*)");
  private static final Pattern HERE_DOCUMENT = Pattern.compile("<<[-~]?\\s*+[\"']?(\\w+)");
  private static final Pattern QUOTE = Pattern.compile("\"\"\"|'''|[\"'`]");
  private static final CharMatcher OPENING = CharMatcher.anyOf("[{(");
  private static final CharMatcher CLOSING = CharMatcher.anyOf("]})");

  private LongValue() {}

  /**
   * The number of the value's last line.
   *
   * @param rest what follows the keyword on the line {@code first}
   */
  static int end(List<String> lines, int first, String rest) {
    Matcher assigned = ASSIGNED.matcher(rest);
    if (assigned.matches() && assigned.group(1).isBlank()) {
      int next = until(lines, first, line -> !line.isBlank());
      return next < lines.size() ? endOf(lines, next, lines.get(next).strip()) : first;
    } else if (assigned.matches()) {
      return endOf(lines, first, assigned.group(1).strip());
    } else if (rest.strip().equals(">")) {
      return until(lines, first, line -> line.contains("</"));
    }
    // With no sign of assignment, a secret may itself begin with a bracket or a quote.
    return rest.strip().length() == 1 || rest.endsWith(" \\")
        ? endOf(lines, first, rest.strip())
        : first;
  }

  private static int endOf(List<String> lines, int first, String value) {
    Matcher here = HERE_DOCUMENT.matcher(value);
    Matcher quote = QUOTE.matcher(value);
    if (here.lookingAt()) {
      return until(lines, first, line -> line.strip().equals(here.group(1)));
    } else if (quote.lookingAt() && !value.substring(quote.end()).contains(quote.group())) {
      int last = until(lines, first, line -> line.contains(quote.group()));
      return last < lines.size() ? last : first;
    } else if (value.endsWith("\\")) {
      return until(lines, first, line -> !line.stripTrailing().endsWith("\\"));
    }
    int last = first;
    int depth = OPENING.indexIn(value) == 0 ? depth(value) : 0;
    while (depth > 0 && ++last < lines.size()) {
      depth += depth(lines.get(last));
    }
    return last;
  }

  private static int depth(String text) {
    return OPENING.countIn(text) - CLOSING.countIn(text);
  }

  private static int until(List<String> lines, int first, Predicate<String> isLast) {
    int last = first + 1;
    while (last < lines.size() && !isLast.test(lines.get(last))) {
      last++;
    }
    return last;
  }
}
