package io.fabricwise.adapters.config;

import static io.fabricwise.adapters.config.Secrets.MASK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.Resources;
import io.fabricwise.model.Prefix;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What may be kept of a line whose syntax is unknown. Any argument could be a secret, so a line is
 * kept only as far as it is made of network words, their numbers and names. Beyond the first other
 * word, only addresses are kept. No word is kept for its looks, since a secret can look like any.
 *
 * <p>A name or a long number is known to be harmless only by where it stands: after its word in a
 * command, or as the value of a listed setting, and in either case under headings that are known.
 */
final class Vocabulary {
  private static final Splitter WORDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
  private static final Splitter PARTS =
      Splitter.onPattern("[,;=\"'{}\\[\\]()]|:$|^-+").omitEmptyStrings();

  private static final List<String> LISTED = listed("vocabulary.txt");
  private static final Set<String> COMMANDS = Set.copyOf(listed("commands.txt"));
  private static final Set<String> SETTINGS = Set.copyOf(listed("settings.txt"));
  private static final Set<String> BEFORE_A_NUMBER = Set.copyOf(listed("numbered.txt"));

  /** These assign to the next word, which may be a label that someone chose. */
  private static final Set<String> ASSIGNING = Set.of("set", "export");

  private static final Set<String> KNOWN =
      LISTED.stream().filter(word -> !word.equals("NAME")).collect(Collectors.toSet());
  private static final Set<String> BEFORE_A_NAME =
      IntStream.range(1, LISTED.size())
          .filter(i -> LISTED.get(i).equals("NAME"))
          .mapToObj(i -> LISTED.get(i - 1))
          .collect(Collectors.toSet());

  /** A colon may number a part of a port. Elsewhere it joins several values. */
  private static final Pattern NAME = Pattern.compile("[\\w./-]{1,64}(:\\d{1,3}(\\.\\d{1,4})?)?");

  private static final Pattern TAG = Pattern.compile("<(/?)([\\w:.-]++)[^<>]*+(?<!/)>");
  private static final Pattern NUMBER = Pattern.compile("\\d{1,10}([:.-]\\d{1,10})?");

  /** A distance or a timer. A longer number that no word introduces could be a PIN. */
  private static final Pattern SMALL_NUMBER = Pattern.compile("\\d{1,3}");

  private static final Pattern FIRST_WORD = Pattern.compile("([\\w.-]++)(=|:?(?=\\s|$))");

  /** What stands between a command's word and its argument. */
  private static final Pattern IN_A_COMMAND = Pattern.compile("\\s+[\"'\\[]?\\s*");

  /** What stands between a setting and its value, and not between two columns of a table. */
  private static final Pattern ASSIGNED = Pattern.compile("[\"']?\\s*+[:=][\\s\"'\\[]*+");

  private static final Pattern TABLE_ROW = Pattern.compile("\\S++\\t\\S.*");

  /** The lines below are this line's argument. */
  private static final Pattern OPENS_TEXT =
      Pattern.compile("[:=] ?([&!]\\S*+ )*+[|>][-+\\d]{0,2}( #.*)?$");

  /** Where a line stands. Each keeps less of it than the one before. */
  private enum Place {
    KNOWN,
    UNKNOWN,
    ARGUMENT
  }

  private Vocabulary() {}

  /**
   * The same number of lines, with the same indents. Comments become blank.
   *
   * @param marked the written lines, after {@link Secrets#mask}
   */
  static List<String> keep(List<String> written, List<String> marked) {
    // A line that was masked whole may have been a heading, so the file is also read with it.
    List<String> restored =
        IntStream.range(0, marked.size())
            .mapToObj(i -> (marked.get(i).strip().equals(MASK) ? written : marked).get(i))
            .toList();
    List<Place> asMarked = places(marked);
    List<Place> asRestored = restored.equals(marked) ? asMarked : places(restored);
    List<String> kept = new ArrayList<>(Collections.nCopies(marked.size(), ""));
    for (Outline.Line line : Outline.of(marked)) {
      int i = line.number() - 1;
      String indent = marked.get(i).substring(0, Outline.indent(marked.get(i)));
      kept.set(i, indent + keep(line.text(), Comparators.max(asMarked.get(i), asRestored.get(i))));
    }
    return kept;
  }

  private static List<Place> places(List<String> lines) {
    List<Place> places = new ArrayList<>(Collections.nCopies(lines.size(), Place.KNOWN));
    boolean continued = false;
    // The brackets that are open in a block with an unknown heading, which needs no indent.
    int unknownDepth = 0;
    // So are the tags that are open. What stands inside one is a value, and no command.
    Multiset<String> openTags = HashMultiset.create();
    Set<String> closed =
        lines.stream()
            .flatMap(line -> TAG.matcher(line).results())
            .filter(tag -> !tag.group(1).isEmpty())
            .map(tag -> tag.group(2))
            .collect(Collectors.toSet());
    LoadingCache<String, Boolean> isKnown =
        CacheBuilder.newBuilder()
            .build(CacheLoader.from(text -> !keep(text, Place.KNOWN).contains(MASK)));
    for (Outline.Line line : Outline.of(nested(lines))) {
      String whole = lines.get(line.number() - 1);
      boolean isArgument = continued || line.within().stream().anyMatch(OPENS_TEXT.asPredicate());
      boolean inKnownPlace =
          unknownDepth == 0
              && openTags.isEmpty()
              && !TABLE_ROW.matcher(whole).matches()
              && line.within().stream().allMatch(isKnown::getUnchecked);
      Place place = isArgument ? Place.ARGUMENT : inKnownPlace ? Place.KNOWN : Place.UNKNOWN;
      if (unknownDepth > 0
          || (line.text().endsWith("{") && keep(line.text(), place).contains(MASK))) {
        unknownDepth = Math.max(0, unknownDepth + LongValue.depth(line.text()));
      }
      for (MatchResult tag : TAG.matcher(line.text()).results().toList()) {
        if (!tag.group(1).isEmpty()) {
          openTags.remove(tag.group(2));
        } else if (closed.contains(tag.group(2))
            || (tag.start() == 0 && !tag.group().equals(MASK))) {
          openTags.add(tag.group(2));
        }
      }
      places.set(line.number() - 1, place);
      continued = line.text().endsWith("\\");
    }
    return places;
  }

  /** Indents what stands under a heading without an indent: a section's lines, a list's items. */
  private static List<String> nested(List<String> lines) {
    List<String> nested = new ArrayList<>();
    String inSection = "";
    for (String line : lines) {
      String text = line.strip();
      if (Secrets.SECTION.matcher(text).matches()
          || (Secrets.PERHAPS_SECTION.matcher(line).matches()
              && keep(text, Place.KNOWN).contains(MASK))) {
        inSection = " ";
        nested.add(text);
      } else {
        int indent = 2 * Outline.indent(line) + (text.startsWith("- ") ? 1 : 0);
        nested.add(inSection + " ".repeat(indent) + text);
      }
    }
    return nested;
  }

  private static String keep(String text, Place place) {
    if (place == Place.ARGUMENT) {
      return addressesOf(text);
    }
    List<String> words = WORDS.splitToList(text);
    String previous = "";
    boolean isLabel = false;
    int end = 0;
    int count = 0;
    for (String word : words) {
      for (String part : PARTS.split(word)) {
        int start = text.indexOf(part, end);
        boolean inCommand = IN_A_COMMAND.matcher(text).region(end, start).matches();
        boolean assigned = ASSIGNED.matcher(text).region(end, start).matches();
        boolean introduced =
            place == Place.KNOWN
                && (SETTINGS.contains(previous) ? inCommand || assigned : inCommand && !isLabel);
        if (!isPlain(introduced ? previous : "", part)) {
          return count == 0
              ? commandOf(text)
              : String.join(" ", words.subList(0, count))
                  + " "
                  + addressesOf(String.join(" ", words.subList(count, words.size())));
        }
        String lower = part.toLowerCase(Locale.ROOT);
        isLabel = ASSIGNING.contains(previous) || !part.equals(lower);
        previous = lower;
        end = start + part.length();
      }
      count++;
    }
    return text;
  }

  private static boolean isPlain(String previous, String part) {
    return KNOWN.contains(part.toLowerCase(Locale.ROOT))
        || isAddress(part)
        || (BEFORE_A_NAME.contains(previous) && NAME.matcher(part).matches())
        || (SETTINGS.contains(previous) || BEFORE_A_NUMBER.contains(previous)
                ? NUMBER
                : SMALL_NUMBER)
            .matcher(part)
            .matches();
  }

  private static String commandOf(String text) {
    Matcher command = FIRST_WORD.matcher(text);
    return command.lookingAt() && isCommand(command.group(1).toLowerCase(Locale.ROOT))
        ? (command.group() + " " + addressesOf(text.substring(command.end()))).strip()
        : addressesOf(text);
  }

  static boolean takesAName(String word) {
    return BEFORE_A_NAME.contains(word);
  }

  static boolean isCommand(String word) {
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
