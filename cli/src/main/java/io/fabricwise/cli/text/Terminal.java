package io.fabricwise.cli.text;

import com.google.common.base.CharMatcher;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Keeps recorded text from acting on a terminal. */
public final class Terminal {
  /** Controls, line separators, and the marks that reorder text. */
  private static final Pattern ACTIVE =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

  private static final CharMatcher PLAIN = CharMatcher.inRange(' ', '~');

  private Terminal() {}

  /** One line. The escapes are JSON's, so compact JSON keeps its meaning. */
  public static String inert(String line) {
    // The pattern would be most of an export's work.
    if (PLAIN.matchesAllOf(line)) {
      return line;
    }
    return ACTIVE
        .matcher(line)
        .replaceAll(found -> "\\\\u" + HexFormat.of().toHexDigits(found.group().charAt(0)));
  }
}
