package io.fabricwise.model;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Checks that stay on in production. */
public final class Checks {
  private Checks() {}

  /** Refuses bad input. */
  @FormatMethod
  public static void require(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new BadInputException(String.format(Locale.ROOT, format, arguments));
    }
  }

  /** Stops on a broken internal invariant. */
  @FormatMethod
  public static void check(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new IllegalStateException(String.format(Locale.ROOT, format, arguments));
    }
  }

  /** Refuses half of a surrogate pair, which has no UTF-8 form and would be stored as "?". */
  public static String wellFormed(String text) {
    require(isWellFormed(text), "text has half of a Unicode surrogate pair");
    return text;
  }

  static boolean isWellFormed(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        return false;
      }
    }
    return true;
  }
}
