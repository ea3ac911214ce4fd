package io.fabricwise.adapters.config;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Follows a value over several lines, whatever their indent, until what its first line left open is
 * closed. If that never happens, a sign within a word was a character of a secret, and one that
 * stands alone opens a value that is still being written.
 */
final class LongValue {
  /** So that a file full of signs that are never closed is still read quickly. */
  private static final int MOST_LINES = 1_000;

  /** What follows a keyword whose value is assigned, also as in {@code password.old += }. */
  static final Pattern ASSIGNS =
      Pattern.compile("[\"']?\\s*+(:=|=>|[+?]=|[:=])\\s*+|[\\w.\\[\\]\"'-]++\\s++[+?]?=\\s++");

  private static final Pattern REST_OF_A_NAME =
      Pattern.compile("(?<=[\\w-])(?![\\w-])[\\w./\\[\\]\"'-]++(?=\\s*+([:+?]?=|:(?![\\w/])))");

  private static final Pattern TAG = Pattern.compile("<([\\w:.-]++)$");
  private static final Pattern HERE_DOCUMENT = Pattern.compile("<<[-~]?\\s*+[\"']?(\\w+)");
  private static final Pattern QUOTE = Pattern.compile("\"\"\"|'''|[\"'`]");
  private static final Pattern QUOTED =
      Pattern.compile("\"\"\".*?\"\"\"|(?<!\")\"(?!\"\")[^\"]*+\"|(?<!')'(?!'')[^']*+'");
  private static final Pattern ESCAPE = Pattern.compile("\\\\.");
  private static final Pattern COMMENT = Pattern.compile("(^|\\s)(#|//).*");
  private static final Pattern CLOSES_ITSELF = Pattern.compile("[^<>]*/>");
  private static final Pattern ENDS_IN_AN_OPENING =
      Pattern.compile("(^|\\s)(<<[-~]?\\s*+[\"']?\\w+[\"']?|\\w?(\"\"\"|''')|[\\[{(\"'`])\\s*+$");
  private static final CharMatcher OPENING = CharMatcher.anyOf("[{(");
  private static final CharMatcher CLOSING = CharMatcher.anyOf("]})");

  private LongValue() {}

  /** Where the name ends that has a keyword up to {@code start}, as {@code password.txt} does. */
  static int nameEnd(String line, int start) {
    Matcher name =
        REST_OF_A_NAME.matcher(line).useTransparentBounds(true).region(start, line.length());
    if (name.lookingAt()) {
      return name.end();
    }
    boolean closesAQuote =
        line.startsWith("\" ", start) && unquoted(line.substring(0, start)).contains("\"");
    return closesAQuote ? start + 1 : start;
  }

  /**
   * The number of the value's last line.
   *
   * @param start where its name ends on the line {@code first}
   */
  static int end(List<String> lines, int first, int start) {
    String rest = lines.get(first).substring(start);
    Matcher tag = TAG.matcher(lines.get(first).substring(0, start));
    Matcher assigns = ASSIGNS.matcher(rest);
    if (tag.find()) {
      String closing = "</" + tag.group(1);
      return rest.contains(closing) || CLOSES_ITSELF.matcher(rest).lookingAt()
          ? first
          : until(lines, first, line -> line.contains(closing)).orElse(lastOf(lines, first));
    }
    boolean assigned = assigns.lookingAt();
    int last = endOf(lines, first, assigned ? rest.substring(assigns.end()) : rest, assigned);
    int next = until(lines, first, line -> !line.isBlank()).orElse(first);
    boolean below = assigns.matches() || (last == first && lines.get(next).strip().equals("{"));
    return below && next > first ? endOf(lines, next, lines.get(next).strip(), true) : last;
  }

  private static int endOf(List<String> lines, int first, String value, boolean assigned) {
    boolean alone = ENDS_IN_AN_OPENING.matcher(value).find();
    int last = closing(lines, first, value, assigned).orElse(alone ? lastOf(lines, first) : first);
    // A list goes on after a quote that its first line left open, also one in a comment.
    return assigned ? Math.max(last, closingBracket(lines, first, value).orElse(first)) : last;
  }

  /** A router's password may hold any character, so only an assignment opens in mid-word. */
  private static OptionalInt closing(
      List<String> lines, int first, String value, boolean assigned) {
    String open = unquoted(value).stripTrailing();
    Matcher here = HERE_DOCUMENT.matcher(value);
    Optional<String> quote = QUOTE.matcher(open).results().map(each -> each.group()).findFirst();
    if (here.find()) {
      return until(lines, first, line -> line.strip().equals(here.group(1)));
    } else if (!assigned && !open.matches("(.*\\s)?\\W")) {
      return OptionalInt.of(first);
    } else if (quote.isPresent()) {
      return until(lines, first, line -> unescaped(line).contains(quote.get()));
    } else if (open.endsWith("\\")) {
      return until(lines, first, line -> !line.stripTrailing().endsWith("\\"));
    }
    return closingBracket(lines, first, value);
  }

  private static OptionalInt closingBracket(List<String> lines, int first, String value) {
    int[] depth = {depth(value)};
    return depth[0] > 0
        ? until(lines, first, line -> (depth[0] += depth(line)) <= 0)
        : OptionalInt.of(first);
  }

  private static String unescaped(String text) {
    return ESCAPE.matcher(text).replaceAll("x");
  }

  private static String unquoted(String text) {
    return QUOTED.matcher(unescaped(text)).replaceAll("x");
  }

  /** How many more brackets it opens than it closes. */
  static int depth(String text) {
    String bare = COMMENT.matcher(unquoted(text)).replaceFirst("");
    return OPENING.countIn(bare) - CLOSING.countIn(bare);
  }

  private static OptionalInt until(List<String> lines, int first, Predicate<String> isLast) {
    return IntStream.rangeClosed(first + 1, lastOf(lines, first))
        .filter(last -> isLast.test(lines.get(last)))
        .findFirst();
  }

  private static int lastOf(List<String> lines, int first) {
    return Math.min(lines.size(), first + MOST_LINES) - 1;
  }
}
