package io.fabricwise.model;

/** Patterns for device names: {@code *} is any run of characters, and {@code ?} is one. */
public final class Glob {
  private Glob() {}

  /** Whether the pattern matches only itself. */
  public static boolean isLiteral(String pattern) {
    return pattern.indexOf('*') < 0 && pattern.indexOf('?') < 0;
  }

  /** Goes back only to the last star, so no pattern takes more than quadratic time. */
  public static boolean matches(String pattern, String text) {
    int inPattern = 0;
    int inText = 0;
    int afterStar = -1;
    int starEnd = 0;
    while (inText < text.length()) {
      int wanted = inPattern < pattern.length() ? pattern.charAt(inPattern) : -1;
      if (wanted == '*') {
        afterStar = ++inPattern;
        starEnd = inText;
      } else if (wanted == '?' || wanted == text.charAt(inText)) {
        inPattern++;
        inText = wanted == '?' ? text.offsetByCodePoints(inText, 1) : inText + 1;
      } else if (afterStar >= 0) {
        inPattern = afterStar;
        inText = ++starEnd;
      } else {
        return false;
      }
    }
    while (pattern.startsWith("*", inPattern)) {
      inPattern++;
    }
    return inPattern == pattern.length();
  }
}
