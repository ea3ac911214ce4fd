package io.fabricwise.adapters.config;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fabricwise.model.BadInputException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jgit.patch.CombinedFileHeader;
import org.eclipse.jgit.patch.FileHeader;
import org.eclipse.jgit.patch.FormatError;
import org.eclipse.jgit.patch.HunkHeader;
import org.eclipse.jgit.patch.Patch;

/**
 * Splits a unified diff into its files. JGit skips what it does not understand, which may be a
 * change, so here every line has to be part of a file or known to say nothing.
 */
final class UnifiedDiff {
  /** As in several runs of 'diff -u'. JGit would count it as lines of the hunk before it. */
  private static final Pattern BARE_HEADER =
      Pattern.compile("(?md)^[ +\\\\-].*\n(--- .*\n\\+\\+\\+ .*\n@@ )");

  /** How 'git show', 'git log -p' and 'git format-patch' begin. Messages stand between files. */
  private static final Pattern COMMITS = Pattern.compile("\\s*(commit|From) \\p{XDigit}{7,}\\b");

  /** Git shows only part of what a merge changed, or none of it. */
  private static final Pattern MERGE = Pattern.compile("Merge:( \\p{XDigit}+){2,}");

  /** What diff and Subversion print above a file. */
  private static final Pattern TITLE = Pattern.compile("diff .*|Index: .*|=*");

  private static final Pattern LINE = Pattern.compile("(?d).+");

  private final byte[] bytes;
  private final String text;
  private final Patch patch = new Patch();

  private UnifiedDiff(byte[] bytes) {
    this.bytes = bytes;
    text = new String(bytes, ISO_8859_1);
  }

  static List<? extends FileHeader> files(byte[] diff) {
    String text = new String(diff, UTF_8).replace("\uFEFF", "");
    require(!text.isBlank(), "the patch is empty: see whether the command that made it failed");
    return new UnifiedDiff(text.lines().collect(Collectors.joining("\n", "", "\n")).getBytes(UTF_8))
        .parse();
  }

  static List<String> lines(HunkHeader hunk) {
    int length = hunk.getEndOffset() - hunk.getStartOffset();
    return new String(hunk.getBuffer(), hunk.getStartOffset(), length, UTF_8)
        .lines()
        .skip(1)
        .map(line -> line.isEmpty() ? " " : line)
        .toList();
  }

  private List<? extends FileHeader> parse() {
    int from = 0;
    for (Matcher next = BARE_HEADER.matcher(text); next.find(); from = next.start(1)) {
      patch.parse(bytes, from, next.start(1));
    }
    patch.parse(bytes, from, bytes.length);
    if (!patch.getErrors().isEmpty()) {
      FormatError error = patch.getErrors().getFirst();
      throw refusal(error.getOffset(), error.getMessage());
    }
    require(
        !patch.getFiles().isEmpty(),
        "this is no unified diff: make one with 'git diff' or 'diff -u'");
    RangeSet<Integer> parsed = TreeRangeSet.create();
    patch.getFiles().forEach(file -> account(file, parsed));
    checkTheRest(parsed);
    return patch.getFiles();
  }

  private void account(FileHeader file, RangeSet<Integer> parsed) {
    if (file instanceof CombinedFileHeader) {
      throw ofAMerge(file.getStartOffset());
    }
    List<? extends HunkHeader> hunks = file.getHunks();
    int heading = hunks.isEmpty() ? file.getEndOffset() : hunks.getFirst().getStartOffset();
    parsed.add(Range.closedOpen(file.getStartOffset(), heading));
    for (HunkHeader hunk : hunks) {
      if (lines(hunk).stream().noneMatch(line -> line.startsWith("+") || line.startsWith("-"))) {
        throw refusal(hunk.getStartOffset(), "this hunk changes no line: leave out --word-diff");
      }
      parsed.add(Range.closedOpen(hunk.getStartOffset(), hunk.getEndOffset()));
    }
  }

  private void checkTheRest(RangeSet<Integer> parsed) {
    boolean hasMessages = COMMITS.matcher(text).lookingAt();
    for (Matcher line = LINE.matcher(text); line.find(); ) {
      if (parsed.contains(line.start())) {
        continue;
      }
      if (MERGE.matcher(line.group()).matches()) {
        throw ofAMerge(line.start());
      }
      if (!hasMessages && !TITLE.matcher(line.group().strip()).matches()) {
        throw refusal(
            line.start(),
            "this is in no hunk, and may be a change that is not shown: use 'git diff' or"
                + " 'diff -ruN'");
      }
    }
  }

  private BadInputException ofAMerge(int offset) {
    return refusal(offset, "a merge's diff leaves changes out: use 'git diff MERGE^ MERGE'");
  }

  private BadInputException refusal(int offset, String why) {
    long line = text.chars().limit(offset).filter(each -> each == '\n').count() + 1;
    return new BadInputException("line %d of the patch: %s".formatted(line, why));
  }
}
