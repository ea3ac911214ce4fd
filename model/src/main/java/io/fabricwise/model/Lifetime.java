package io.fabricwise.model;

import static io.fabricwise.model.Checks.require;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Says of the versions with these seqs that no expired record had replaced them by a time. That is
 * true of the history itself, so it stays true whatever is swept later, and in whichever copy.
 */
public record Lifetime(long firstSeq, long lastSeq, long through) {
  /** On one line of an export, which is stored in one record. */
  public static final int MOST = 3072;

  private static final Pattern WORD = Pattern.compile("(\\d{1,18})-(\\d{1,18})@(.+)");

  public Lifetime {
    require(firstSeq >= 1 && firstSeq <= lastSeq, "%s-%s is no range of seqs", firstSeq, lastSeq);
  }

  /** The latest time that one of them gives for a seq, or 0. */
  public static long through(List<Lifetime> all, long seq) {
    long through = 0;
    for (Lifetime each : all) {
      if (each.firstSeq <= seq && seq <= each.lastSeq) {
        through = Math.max(through, each.through);
      }
    }
    return through;
  }

  /** Words such as {@code 1-20@2027-01-04T10:00:00Z}. */
  public static String format(List<Lifetime> all) {
    return all.stream()
        .map(each -> each.firstSeq + "-" + each.lastSeq + "@" + Times.format(each.through))
        .collect(Collectors.joining(" "));
  }

  public static List<Lifetime> parse(String text) {
    List<String> words = Splitter.on(' ').omitEmptyStrings().limit(MOST + 1).splitToList(text);
    require(words.size() <= MOST, "lasted may list %s ranges", MOST);
    return words.stream().map(Lifetime::ofWord).toList();
  }

  private static Lifetime ofWord(String word) {
    Matcher parts = WORD.matcher(word);
    require(parts.matches(), "lasted lists words such as 1-20@2027-01-04T10:00:00Z");
    return new Lifetime(
        Long.parseLong(parts.group(1)),
        Long.parseLong(parts.group(2)),
        Times.parse(parts.group(3)));
  }
}
