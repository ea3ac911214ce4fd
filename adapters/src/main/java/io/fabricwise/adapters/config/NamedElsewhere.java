package io.fabricwise.adapters.config;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Secrets that no word on their own line marks, in a file that is otherwise kept as it is. Where a
 * column's header or a setting's value names a secret, nothing says for sure which text is meant.
 * So the whole table or record keeps only what {@link Vocabulary} allows.
 */
final class NamedElsewhere {
  /** As in {@code name: X}, {@code name="X"} or {@code <name>X</name>}. */
  private static final Pattern VALUE = Pattern.compile("[:=>][\\s\"']*+([\\w./-]++)");

  private static final CharMatcher DELIMITER = CharMatcher.anyOf(",;|\t");
  private static final Pattern NOT_IN_A_HEADER = Pattern.compile("[={<]|:(?!\\w)|\\W:");
  private static final Pattern UNDERLINE = Pattern.compile("[\\s+]*+[-=]{2}[-=+\\s]{2,}+");
  private static final Splitter CELLS = Splitter.on(DELIMITER).trimResults().omitEmptyStrings();
  private static final Splitter WORDS = Splitter.onPattern("[\\s#]").omitEmptyStrings();

  private NamedElsewhere() {}

  /**
   * @param marked the written lines, after {@link Secrets#mask}
   */
  static List<String> mask(List<String> written, List<String> marked) {
    BitSet records = new BitSet();
    BitSet rows = new BitSet();
    int recordColumn = 0;
    for (int i = 0; i < written.size(); i++) {
      String line = written.get(i);
      if ((!records.get(i) || column(line) < recordColumn)
          && !Outline.isComment(line.strip())
          && VALUE
              .matcher(line)
              .results()
              .anyMatch(value -> Secrets.namesASecret(value.group(1)))) {
        markRecord(written, i, records);
        recordColumn = column(line);
      }
      if (!rows.get(i) && CELLS.splitToStream(line).anyMatch(NamedElsewhere::headsSecrets)) {
        markRows(written, i, rows);
      }
    }
    records.or(rows);
    List<String> strict = records.isEmpty() ? marked : Vocabulary.keep(written, marked);
    return IntStream.range(0, marked.size())
        .mapToObj(i -> (records.get(i) ? strict : marked).get(i))
        .toList();
  }

  private static boolean headsSecrets(String cell) {
    return !NOT_IN_A_HEADER.matcher(cell).find() && Secrets.namesASecret(cell);
  }

  /** The lines beside this one, in its section, block or item of a list. */
  private static void markRecord(List<String> lines, int at, BitSet into) {
    int column = column(lines.get(at));
    int first = at;
    while (first > 0 && isInside(lines.get(first), column)) {
      first--;
    }
    int end = at + 1;
    while (end < lines.size() && isInside(lines.get(end), column)) {
      end++;
    }
    into.set(first, end);
  }

  private static boolean isInside(String line, int column) {
    String text = line.strip();
    return text.isEmpty()
        || Outline.isComment(text)
        || (Outline.indent(line) >= column && !Secrets.SECTION.matcher(text).matches());
  }

  private static int column(String line) {
    int indent = Outline.indent(line);
    return line.startsWith("- ", indent)
        ? indent + 1 + Outline.indent(line.substring(indent + 1))
        : indent;
  }

  /** Without delimiters, only its place and its layout tell a header from a command. */
  private static void markRows(List<String> lines, int header, BitSet into) {
    if (isDelimited(lines.get(header))) {
      IntStream.range(header + 1, lines.size())
          .filter(i -> DELIMITER.matchesAnyOf(lines.get(i)))
          .forEach(into::set);
      return;
    }
    String top = lines.get(header);
    String next = header + 1 < lines.size() ? lines.get(header + 1) : "";
    String above = header == 0 ? "" : lines.get(header - 1);
    boolean atTheTop =
        above.isBlank() || Outline.isComment(above) || UNDERLINE.matcher(above).matches();
    // A row may lack a cell, or have a space in one.
    boolean ofAnyWidth =
        UNDERLINE.matcher(next).matches()
            || (atTheTop
                && Outline.indent(next) == Outline.indent(top)
                && (width(next) == width(top) || (isAligned(top) && isAligned(next))));
    for (int i = header + 1; i < lines.size(); i++) {
      String row = lines.get(i);
      boolean goesOn = row.isBlank() || !lines.get(i - 1).isBlank() || isLaidOutLike(top, row);
      if (!(ofAnyWidth ? goesOn : atTheTop && width(row) == width(top))) {
        return;
      }
      into.set(i);
    }
  }

  private static boolean isLaidOutLike(String header, String row) {
    return isAligned(header)
        ? isAligned(row) || lastColumn(row) == lastColumn(header)
        : width(row) == width(header);
  }

  private static int lastColumn(String line) {
    return line.stripTrailing().lastIndexOf(' ');
  }

  private static boolean isAligned(String line) {
    return line.strip().contains("  ");
  }

  private static int width(String line) {
    return WORDS.splitToList(line).size();
  }

  private static boolean isDelimited(String line) {
    return CELLS.splitToList(line).size() > 1;
  }
}
