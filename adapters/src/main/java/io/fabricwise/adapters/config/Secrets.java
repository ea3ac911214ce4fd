package io.fabricwise.adapters.config;

import static java.util.regex.Pattern.CASE_INSENSITIVE;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Masks what is marked as a secret, before any dialect sees it. Vendors put type numbers and
 * options between a keyword and its secret, so everything after the keyword goes. Secrets without
 * such a mark are left to {@link Vocabulary}.
 *
 * <p>A line may be taken for a part of a value by mistake. So what a line begins never depends on
 * the lines above it. Only what it ends does.
 */
public final class Secrets {
  public static final String MASK = "<masked>";

  private static final Pattern WORD = Pattern.compile("[A-Za-z0-9_-]+");
  private static final Pattern PART = Pattern.compile("[A-Z]?[a-z]++|[A-Z]+(?![a-z])");
  private static final Pattern KEYWORD =
      Pattern.compile(
          "passw(or)?d|passphrase|secret|credential|key-?string|communit(y|ies)|webhook|securityname"
              + "|(key|psk|token|pwd|(?<!by)pass)s?$|^authentication-(mode|text|string)$"
              + "|(^|[-_])(pw|pin|auth|priv|md5|authentication|authorization|bearer|cipher|encryption)$"
              + "|^(sshpass|com2sec6?|trap2?sink|informsink|trapsess|createuser|trap-group)$");

  /**
   * BGP communities are policy, and no secret. SNMP has the same words, so it takes BGP's command
   * before them, or its values after them.
   */
  private static final Pattern BGP_COMMUNITY =
      Pattern.compile(
          "\\S* (send-|large-|ext)community|(ip|bgp|match|policy) community-list\\s|match community\\s"
              + "|set community\\s++(\\(?\\s*+(\\d++:\\d|(none|internet|no-export|no-advertise|no-peer|local-as"
              + "|blackhole|graceful-shutdown|accept-own)(?![^\\s,)]))|\\S++\\s++(members|additive)\\b)",
          CASE_INSENSITIVE);

  /** After these words comes a name that someone chose, which may look like a keyword. */
  private static final Set<String> BEFORE_A_NAME =
      Set.of("prefix-list", "route-map", "access-list", "peer-group", "interface", "hostname");

  /** Secrets that are known by their place or their looks. Each ends where the secret begins. */
  private static final Pattern UNNAMED =
      Pattern.compile(
          "snmp(-server)?\\s++(host|trap-?destination)\\s++\\S++\\s|://(?=[^/\\s]*@)|://[^/@:\\s]*+:(?=\\S*@)"
              + "|(?=\\$[0-9a-z]{1,2}\\$)|\\s(-u|--user)[ =](?=\\S*:)"
              + "|\\bsnmp(bulk)?(get|walk|set|trap)\\s|://hooks\\.",
          CASE_INSENSITIVE);

  /** A long run of hex or base64, as keys and tokens are. */
  private static final Pattern RANDOM =
      Pattern.compile(
          "(?<![A-Za-z0-9+/])(?:[0-9a-fA-F]{32}"
              + "|(?=[a-z0-9+/]*+[A-Z])(?=[A-Z0-9+/]*+[a-z])(?=[A-Za-z+/]*+[0-9])[A-Za-z0-9+/]{32})");

  private static final Pattern SECRET_FILE =
      Pattern.compile(
          "(^|[-_./])(secrets?|(ht)?passw(or)?ds?|credentials?|shadow|psk|tokens?|(api|private)?keys?|pem"
              + "|(pg|vault)?pass(phrases?)?|pwd?)(\\.\\w++)*+$|(^|/)(secrets?|private)/"
              + "|(^|[-_./])(secrets|(ht)?passw(or)?ds?|credentials|tokens|keys)[-_./]",
          CASE_INSENSITIVE);

  /** A word of a file's name, or a sign that parts its folders or extensions. */
  private static final Pattern IN_A_FILE_NAME = Pattern.compile(PART.pattern() + "|[./]");

  private static final Pattern BEGIN_KEY =
      Pattern.compile(
          "-----BEGIN ([A-Z0-9 ]*KEY|OpenVPN [\\w -]*key)|---- BEGIN SSH2 [A-Z ]*KEY ----");
  private static final Pattern END_KEY =
      Pattern.compile("-----END (?!.*-----BEGIN )|---- END SSH2 ");

  /** A heading of an INI or TOML file, whose lines are not indented. */
  static final Pattern SECTION =
      Pattern.compile("\\[\\[? *+([A-Za-z][\\w .:/\"-]*+)]]?\\s*+([#;].*)?");

  /** A heading with any other name, or else a list. It may hide what follows, and never show it. */
  static final Pattern PERHAPS_SECTION = Pattern.compile("\\[\\[?([^]]++)]]?\\s*+([#;].*)?");

  /** Where a label begins that is not assigned to: a tag, an option, or a variable's name. */
  private static final Pattern LABEL =
      Pattern.compile("(?<=<|[(\\[][\"']|env\\s)|--", CASE_INSENSITIVE);

  private static final Pattern ITEM = Pattern.compile("-(\\s|$)");

  /** What follows a keyword whose value is on the lines below, apart from a comment. */
  private static final Pattern OPENS_BLOCK =
      Pattern.compile("[\"']?\\s*+[:=]\\s*+[|>\\[{]?[-+]?\\s*+|\\s*+[>{\\\\]\\s*+");

  /** The rest of a name of several words, as in {@code Password of the database:}. */
  private static final Pattern WORDS_AND_A_COLON = Pattern.compile("[\\w .\"'()-]++:(\\s|$)");

  private static final Pattern CLOSES = Pattern.compile("[\\s\\]}),;]*+");

  private static final Pattern COMMENT = Pattern.compile("\\s(#|//|/\\*).*");

  private static final Pattern LONE_VALUE = Pattern.compile("\\s*+[^\\s\\[]\\S*+\\s*+");

  /** How readily a word is taken for a keyword. */
  private enum Reading {
    /** Not where a command may have a name. */
    COMMANDS,
    /** Unless it is plainly in a name's place. */
    WORDS,
    /** Also if only a part of it is one. */
    PARTS
  }

  private Secrets() {}

  /** The same number of lines, with the same indents. */
  public static List<String> mask(String file, List<String> lines) {
    return mask(file, lines, false);
  }

  /**
   * @param lastGuard no {@link Vocabulary} will follow, so any word that is not known to be a name
   *     may be a secret's label
   */
  static List<String> mask(String file, List<String> lines, boolean lastGuard) {
    if (!lastGuard) {
      return mask(file, lines, Reading.COMMANDS);
    }
    // Neither covers the other: what PARTS masks early may hide the keyword that opens a value.
    List<String> byWords = mask(file, lines, Reading.WORDS);
    List<String> byParts = mask(file, lines, Reading.PARTS);
    return IntStream.range(0, lines.size())
        .mapToObj(i -> showingLess(lines.get(i), byWords.get(i), byParts.get(i)))
        .toList();
  }

  private static List<String> mask(String file, List<String> lines, Reading reading) {
    boolean allSecret = isNamedForSecrets(file);
    List<String> masked = new ArrayList<>();
    boolean inKey = false;
    // The indent of a keyword whose value is on the lines below it, as in YAML.
    int blockIndent = Integer.MAX_VALUE;
    int valueEnd = -1;
    // The indent of the outermost heading that names a secret. Deeper ones are inside its section.
    int sectionIndent = Integer.MAX_VALUE;
    for (String line : lines) {
      int indent = Outline.indent(line);
      inKey |= BEGIN_KEY.matcher(line).find();
      Matcher section = SECTION.matcher(line.strip());
      boolean isHeading = section.matches();
      if (isHeading && masked.size() > valueEnd && indent <= sectionIndent) {
        sectionIndent = Integer.MAX_VALUE;
      }
      boolean inSection = sectionIndent != Integer.MAX_VALUE;
      if ((isHeading || (indent == 0 && section.usePattern(PERHAPS_SECTION).matches()))
          && namesASecret(section.group(1))) {
        sectionIndent = Math.min(sectionIndent, indent);
      }
      if (indent == line.length()) {
        masked.add(line);
        continue;
      }
      boolean hidden =
          allSecret
              || inKey
              || inSection
              || indent > blockIndent
              || (masked.size() <= valueEnd && !CLOSES.matcher(line).matches())
              || (indent == blockIndent && ITEM.matcher(line.substring(indent)).lookingAt());
      int start = secretStart(line, reading);
      boolean opens = OPENS_BLOCK.matcher(line.substring(start)).matches();
      if (!Outline.isComment(line.substring(indent))) {
        int column = line.startsWith("- ", indent) ? indent + 2 : indent;
        int itsBlock = goesOnBelow(line, start, reading) ? column : Integer.MAX_VALUE;
        blockIndent = hidden ? Math.min(blockIndent, itsBlock) : itsBlock;
        valueEnd =
            Math.max(valueEnd, LongValue.end(lines, masked.size(), LongValue.nameEnd(line, start)));
      } else if (reading == Reading.PARTS && opens) {
        int next = masked.size() + 1;
        if (next < lines.size() && LONE_VALUE.matcher(lines.get(next)).matches()) {
          valueEnd = Math.max(valueEnd, next);
        }
      }
      if (hidden) {
        masked.add(line.substring(0, indent) + MASK);
        inKey &= !END_KEY.matcher(line).find();
      } else {
        masked.add(
            opens || line.substring(start).isBlank()
                ? line
                : line.substring(0, start).stripTrailing() + " " + MASK);
      }
    }
    return masked;
  }

  /** Also by its words alone, however they are parted, and without what a copy's name adds. */
  private static boolean isNamedForSecrets(String file) {
    String words =
        IN_A_FILE_NAME
            .matcher(file)
            .results()
            .map(MatchResult::group)
            .filter(word -> !word.equalsIgnoreCase("copy"))
            .collect(Collectors.joining("-"))
            .replaceAll("-?([./])-?", "$1")
            .replaceAll("\\.+(?=\\.|$)", "");
    return SECRET_FILE.matcher(file).find() || SECRET_FILE.matcher(words).find();
  }

  /** Whatever is assigned may: YAML has anchors, tags and folded text. */
  private static boolean goesOnBelow(String line, int start, Reading reading) {
    String rest = line.substring(LongValue.nameEnd(line, start));
    return LongValue.ASSIGNS.matcher(rest).lookingAt()
        || (reading == Reading.PARTS && WORDS_AND_A_COLON.matcher(rest).lookingAt())
        || (reading == Reading.PARTS && start < line.length() && LongValue.depth(line) > 0)
        || (WORD.matcher(line.strip()).matches() && namesASecret(line))
        || OPENS_BLOCK.matcher(COMMENT.matcher(rest).replaceFirst("")).matches();
  }

  private static String showingLess(String line, String one, String other) {
    return Strings.commonPrefix(line, one).length() < Strings.commonPrefix(line, other).length()
        ? one
        : other;
  }

  /** As if the line were a file by itself. */
  static String maskAlone(String line) {
    return mask("", List.of(line)).getFirst();
  }

  /** Whether a keyword is any part of a label, as of {@code API_KEY_PROD} or {@code keys.lab}. */
  static boolean namesASecret(String label) {
    return Stream.concat(WORD.matcher(label).results(), PART.matcher(label).results())
        .anyMatch(part -> KEYWORD.matcher(part.group().toLowerCase(Locale.ROOT)).find());
  }

  /** The line's length if it has no secret. */
  private static int secretStart(String line, Reading reading) {
    Matcher unnamed = UNNAMED.matcher(line);
    int limit = unnamed.find() ? unnamed.end() : line.length();
    Matcher random = RANDOM.matcher(line).region(0, limit);
    limit = random.find() ? random.start() : limit;
    Matcher label = LABEL.matcher(line).useTransparentBounds(true);
    String previous = "";
    int previousEnd = 0;
    boolean nameFollows = false;
    boolean mayHoldNames = reading != Reading.PARTS;
    boolean inCommand = true;
    int index = 0;
    for (Matcher words = WORD.matcher(line).region(0, limit); words.find(); index++) {
      String word = words.group().toLowerCase(Locale.ROOT);
      String gap = line.substring(previousEnd, words.start());
      boolean isName =
          nameFollows && gap.isBlank() && (reading == Reading.COMMANDS || gap.length() == 1);
      boolean isPolicy =
          word.contains("community")
              && (index == 1 || !word.equals("community"))
              && BGP_COMMUNITY.matcher(previous + " " + line.substring(words.start())).lookingAt();
      // Elsewhere in a command, a keyword inside a word is part of a name that someone chose.
      boolean isLabel =
          index == 0
              || !mayHoldNames
              || label.region(words.start(), line.length()).lookingAt()
              || LongValue.ASSIGNS.matcher(line).region(words.end(), line.length()).lookingAt();
      if (!isName
          && !isPolicy
          && (isLabel ? namesASecret(words.group()) : KEYWORD.matcher(word).find())) {
        return words.end();
      }
      nameFollows =
          BEFORE_A_NAME.contains(word)
              || (word.equals("neighbor")
                  && index == (reading == Reading.COMMANDS && previous.equals("no") ? 1 : 0));
      mayHoldNames |= isPolicy || (inCommand && Vocabulary.takesAName(word));
      inCommand &= Vocabulary.isCommand(word);
      previous = word;
      previousEnd = words.end();
    }
    return limit;
  }
}
