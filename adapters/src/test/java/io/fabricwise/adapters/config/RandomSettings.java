package io.fabricwise.adapters.config;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;

/**
 * A seeded jumble of INI, YAML, properties, XML and braces. Some lines hold a word that could be a
 * secret, and no two hold the same.
 */
record RandomSettings(List<String> lines) {
  private static final int LINES = 8;

  private static final List<String> INDENTS = List.of("", "", "", "  ", "  ", "    ", "\t");
  private static final List<String> NAMES =
      List.of(
          "password",
          "tokens",
          "ssl.key.file",
          "jwt.secret.value",
          "API_KEY_PROD",
          "logins",
          "alice",
          "app.site");
  private static final List<String> FORMS =
      List.of(
          "",
          "",
          "NAME=",
          "NAME =",
          "NAME:",
          "NAME:",
          "\"NAME\":",
          "- NAME:",
          "# NAME:",
          "NAME: |",
          "NAME=\\",
          "NAME = it's",
          "NAME = [",
          "]",
          "NAME {",
          "}",
          "<NAME>",
          "</NAME>",
          "[NAME]",
          "[NAME]",
          "[[NAME]]",
          "[NAME (old)]",
          "NAME = WORD",
          "NAME: WORD",
          "bob = WORD",
          "bob = WORD",
          "bob: WORD",
          "- WORD",
          "WORD",
          "switch WORD",
          "hostname = WORD");

  static RandomSettings next(Random random) {
    List<String> lines = new ArrayList<>();
    while (lines.size() < LINES) {
      String form = pick(random, FORMS).replace("NAME", pick(random, NAMES));
      lines.add((pick(random, INDENTS) + form.replace("WORD", word(lines.size()))).stripTrailing());
    }
    return new RandomSettings(lines);
  }

  /** The lines whose word reaches no record. */
  BitSet masked(Masking masking) {
    String stored = masking.read("app", lines, Dialect.LINES).toString();
    BitSet masked = new BitSet();
    for (int i = 0; i < LINES; i++) {
      masked.set(i, lines.get(i).contains(word(i)) && !stored.contains(word(i)));
    }
    return masked;
  }

  private static String word(int line) {
    return "hunter" + line;
  }

  private static String pick(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Override
  public String toString() {
    return String.join("\n", lines);
  }
}
