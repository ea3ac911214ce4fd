package io.fabricwise.adapters.config;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.fabricwise.model.BadInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits a unified diff into its files. What is skipped may be a change, so every line has to be
 * part of a file or known to say nothing. A hunk ends where its counts say.
 */
final class UnifiedDiff {
  /** How 'git show', 'git log -p' and 'git format-patch' begin. Messages stand between files. */
  private static final Pattern COMMITS = Pattern.compile("\\s*(commit|From) \\p{XDigit}{7,}\\b");

  /** Git shows only part of what a merge changed, or none of it. */
  private static final Pattern MERGE =
      Pattern.compile("Merge:( \\p{XDigit}+){2,}|diff --(cc|combined) .*");

  /** What diff and Subversion print above a file. */
  private static final Pattern TITLE = Pattern.compile("diff .*|Index: .*|=*");

  private static final String GIT = "diff --git ";
  private static final Pattern GIT_REMARK =
      Pattern.compile("(index|old mode|new mode|(dis)?similarity index) .*");

  /** A file with one of these is no edit of a recorded file, or its lines are not shown. */
  private static final Pattern GIT_OTHER =
      Pattern.compile("(new file mode|deleted file mode|rename|copy|Binary files) .*");

  private static final Pattern HUNK =
      Pattern.compile("@@ -(\\d{1,9})(?:,(\\d{1,9}))? \\+(\\d{1,9})(?:,(\\d{1,9}))? @@.*");

  /**
   * @param oldStart the number of its first old line, or of the line above if it has none
   * @param lines each behind its sign, which is a space for context
   */
  record Hunk(int oldStart, int oldCount, int newStart, List<String> lines) {
    /** Its old lines for {@code '-'}, and its new ones for {@code '+'}. */
    List<String> side(char sign) {
      return lines.stream()
          .filter(line -> line.charAt(0) == ' ' || line.charAt(0) == sign)
          .map(line -> line.substring(1))
          .toList();
    }

    int firstOld() {
      return oldStart + (oldCount == 0 ? 1 : 0);
    }

    int firstBelow() {
      return firstOld() + oldCount;
    }
  }

  /**
   * @param showsAnEdit not if it is new, moved or binary, or its removed lines are left out
   */
  record File(DiffPaths paths, boolean showsAnEdit, List<Hunk> hunks) {}

  private final List<String> lines;
  private final boolean hasMessages;
  private int next;

  private UnifiedDiff(String text) {
    lines = text.lines().toList();
    hasMessages = COMMITS.matcher(text).lookingAt();
  }

  static List<File> files(byte[] diff) {
    String text = new String(diff, UTF_8).replace("\uFEFF", "");
    require(!text.isBlank(), "the patch is empty: see whether the command that made it failed");
    require(
        text.lines().anyMatch(line -> line.startsWith("diff --") || line.startsWith("+++ ")),
        "this is no unified diff: make one with 'git diff' or 'diff -u'");
    return new UnifiedDiff(text).parse();
  }

  private List<File> parse() {
    List<File> files = new ArrayList<>();
    while (next < lines.size()) {
      if (MERGE.matcher(peek(0)).matches()) {
        throw refusal("a merge's diff leaves changes out: use 'git diff MERGE^ MERGE'");
      } else if (peek(0).startsWith(GIT)) {
        files.add(gitFile());
      } else if (isAtPaths()) {
        files.add(edit(""));
      } else if (!peek(0).startsWith("@@ ")
          && (hasMessages || TITLE.matcher(peek(0).strip()).matches())) {
        next++;
      } else {
        throw refusal(
            "this is in no hunk, and may be a change that is not shown: use 'git diff' or"
                + " 'diff -ruN'");
      }
    }
    require(!files.isEmpty(), "this is no unified diff: make one with 'git diff' or 'diff -u'");
    return files;
  }

  private String peek(int ahead) {
    return next + ahead < lines.size() ? lines.get(next + ahead) : "";
  }

  private boolean isAtPaths() {
    return peek(0).startsWith("--- ") && peek(1).startsWith("+++ ") && peek(2).startsWith("@@");
  }

  private File gitFile() {
    String title = lines.get(next++).substring(GIT.length());
    List<String> others = new ArrayList<>();
    while (GIT_REMARK.matcher(peek(0)).matches() || GIT_OTHER.matcher(peek(0)).matches()) {
      others.add(lines.get(next++));
    }
    others.removeIf(GIT_REMARK.asMatchPredicate());
    if (isAtPaths()) {
      File file = edit(title);
      boolean onlyGoes = others.stream().allMatch(it -> it.startsWith("deleted "));
      return new File(file.paths(), file.showsAnEdit() && onlyGoes, file.hunks());
    }
    boolean isBinary = peek(0).equals("GIT binary patch");
    while (isBinary && next < lines.size() && !peek(0).startsWith(GIT)) {
      next++;
    }
    return new File(DiffPaths.ofGitTitle(title), others.isEmpty() && !isBinary, List.of());
  }

  private File edit(String gitTitle) {
    DiffPaths paths = DiffPaths.of(gitTitle, peek(0).substring(4), peek(1).substring(4));
    next += 2;
    List<Hunk> hunks = new ArrayList<>();
    while (peek(0).startsWith("@@")) {
      hunks.add(hunk());
    }
    // Where messages may follow, a hunk whose counts are too low would pass its rest off as one.
    if (peek(0).matches("[ +-].*") && !isAtPaths() && !peek(0).matches("-- ?")) {
      throw refusal("the hunk above has more lines than it says");
    }
    return new File(paths, !paths.isNew(), hunks);
  }

  private Hunk hunk() {
    Matcher counts = HUNK.matcher(peek(0));
    if (!counts.matches()) {
      throw refusal("this is no hunk's header");
    }
    int header = next++;
    int oldCount = Integer.parseInt(requireNonNullElse(counts.group(2), "1"));
    int oldLeft = oldCount;
    int newLeft = Integer.parseInt(requireNonNullElse(counts.group(4), "1"));
    List<String> own = new ArrayList<>();
    for (; oldLeft > 0 || newLeft > 0 || peek(0).startsWith("\\"); next++) {
      // Mailers and editors take the space off an empty line of context.
      String line = peek(0).isEmpty() ? " " : peek(0);
      char sign = line.charAt(0);
      oldLeft -= sign == ' ' || sign == '-' ? 1 : 0;
      newLeft -= sign == ' ' || sign == '+' ? 1 : 0;
      if (next == lines.size() || " +-\\".indexOf(sign) < 0 || oldLeft < 0 || newLeft < 0) {
        next = header;
        throw refusal("this hunk does not have the lines that it counts");
      } else if (sign != '\\') {
        own.add(line);
      }
    }
    if (own.stream().allMatch(line -> line.startsWith(" "))) {
      next = header;
      throw refusal("this hunk changes no line: leave out --word-diff");
    }
    return new Hunk(
        Integer.parseInt(counts.group(1)), oldCount, Integer.parseInt(counts.group(3)), own);
  }

  private BadInputException refusal(String why) {
    return new BadInputException("line %d of the patch: %s".formatted(next + 1, why));
  }
}
