package io.fabricwise.adapters.config;

import static io.fabricwise.adapters.config.Secrets.MASK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.fabricwise.model.Prefix;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What may be kept of a line whose syntax is unknown. Any argument could be a secret, so a line is
 * kept only as far as it is made of network words, their numbers and names. Beyond the first other
 * word, only addresses are kept. No word is kept for its looks, since a secret can look like any.
 */
final class Vocabulary {
  private static final Splitter WORDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
  private static final Splitter PARTS =
      Splitter.onPattern("[,;=\"'{}\\[\\]()]|:$|^-+").omitEmptyStrings();

  private static final List<String> LISTED = listed("vocabulary.txt");
  private static final Set<String> COMMANDS = Set.copyOf(listed("commands.txt"));
  private static final Set<String> KNOWN =
      LISTED.stream().filter(word -> !word.equals("NAME")).collect(Collectors.toSet());
  private static final Set<String> BEFORE_A_NAME =
      IntStream.range(1, LISTED.size())
          .filter(i -> LISTED.get(i).equals("NAME"))
          .mapToObj(i -> LISTED.get(i - 1))
          .collect(Collectors.toSet());

  private static final Pattern NAME = Pattern.compile("[\\w./:-]{1,64}");
  private static final Pattern NUMBER = Pattern.compile("\\d{1,10}([:.-]\\d{1,10})?");

  /** A distance or a timer. A longer number that no word introduces could be a PIN. */
  private static final Pattern SMALL_NUMBER = Pattern.compile("\\d{1,3}");

  private static final Pattern FIRST_WORD = Pattern.compile("([\\w.-]++)(=|:?(?=\\s|$))");

  /** As in {@code dev: X} or {@code - dev = X}. */
  private static final Pattern SETTING =
      Pattern.compile("(?:- )?[\"']?([\\w-]++)[\"']? ?[:=] ?(?=\\S)");

  /** The lines below are this line's argument. */
  private static final Pattern OPENS_TEXT =
      Pattern.compile("[:=] ?([&!]\\S*+ )*+[|>][-+\\d]{0,2}( #.*)?$");

  private Vocabulary() {}

  /** The same number of lines, with the same indents. Comments become blank. */
  static List<String> keep(List<String> lines) {
    List<String> kept = new ArrayList<>(Collections.nCopies(lines.size(), ""));
    boolean continued = false;
    for (Outline.Line line : Outline.of(lines)) {
      String whole = lines.get(line.number() - 1);
      boolean isArgument = continued || line.within().stream().anyMatch(OPENS_TEXT.asPredicate());
      String text = isArgument ? addressesOf(line.text()) : keep(line);
      kept.set(line.number() - 1, whole.substring(0, Outline.indent(whole)) + text);
      continued = line.text().endsWith("\\");
    }
    return kept;
  }

  /** Under an unknown heading such as {@code logins:}, a setting may only be called "switch". */
  private static String keep(Outline.Line line) {
    Matcher setting = SETTING.matcher(line.text());
    boolean mayBeNoName =
        setting.lookingAt()
            && BEFORE_A_NAME.contains(setting.group(1).toLowerCase(Locale.ROOT))
            && line.within().stream().anyMatch(heading -> keep(heading).contains(MASK));
    return mayBeNoName
        ? setting.group() + keep(line.text().substring(setting.end()))
        : keep(line.text());
  }

  private static String keep(String text) {
    List<String> words = WORDS.splitToList(text);
    String previous = "";
    int count = 0;
    for (String word : words) {
      for (String part : PARTS.split(word)) {
        if (!isPlain(previous, part)) {
          return count == 0
              ? commandOf(text)
              : String.join(" ", words.subList(0, count))
                  + " "
                  + addressesOf(String.join(" ", words.subList(count, words.size())));
        }
        previous = part.toLowerCase(Locale.ROOT);
      }
      count++;
    }
    return text;
  }

  private static boolean isPlain(String previous, String part) {
    return KNOWN.contains(part.toLowerCase(Locale.ROOT))
        || isAddress(part)
        || (BEFORE_A_NAME.contains(previous) && NAME.matcher(part).matches())
        || (KNOWN.contains(previous) ? NUMBER : SMALL_NUMBER).matcher(part).matches();
  }

  private static String commandOf(String text) {
    Matcher command = FIRST_WORD.matcher(text);
    return command.lookingAt() && isCommand(command.group(1).toLowerCase(Locale.ROOT))
        ? (command.group() + " " + addressesOf(text.substring(command.end()))).strip()
        : addressesOf(text);
  }

  private static boolean isCommand(String word) {
    return COMMANDS.contains(word) || KNOWN.contains(word);
  }

  /** One mask stands for any run of words, so that not even their number is told. */
  static String addressesOf(String text) {
    List<String> kept = new ArrayList<>();
    for (String word : WORDS.split(text)) {
      List<String> parts = PARTS.splitToList(word);
      if (!parts.isEmpty() && parts.stream().allMatch(Vocabulary::isAddress)) {
        kept.add(word);
      } else if (kept.isEmpty() || !kept.getLast().equals(MASK)) {
        kept.add(MASK);
      }
    }
    return String.join(" ", kept);
  }

  private static boolean isAddress(String part) {
    return Prefix.tryParse(part).isPresent();
  }

  private static List<String> listed(String file) {
    try {
      return Resources.readLines(Resources.getResource(Vocabulary.class, file), UTF_8).stream()
          .filter(line -> !line.startsWith("#"))
          .flatMap(WORDS::splitToStream)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
