package io.fabricwise.adapters.config;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.util.QuotedString;

/**
 * A file's paths in a diff, without git's prefixes. A side that has no file has the other's path.
 *
 * @param isNew whether the old side has no file
 */
record DiffPaths(String old, String fresh, boolean isNew) {
  /**
   * @param gitTitle what follows {@code diff --git}, or empty
   * @param old what follows {@code ---}
   * @param fresh what follows {@code +++}
   */
  static DiffPaths of(String gitTitle, String old, String fresh) {
    String from = path(old);
    String to = path(fresh);
    boolean isNew = from.equals(DiffEntry.DEV_NULL);
    if (!isNew && !to.equals(DiffEntry.DEV_NULL)) {
      return withoutPrefixes(from, to, !gitTitle.isEmpty());
    }
    DiffPaths titled = ofGitTitle(gitTitle);
    String only = gitTitle.isEmpty() ? (isNew ? to : from).replaceFirst("^[ab]/", "") : titled.old;
    return new DiffPaths(only, only, isNew);
  }

  /** Spaces are not quoted, but unless the file moves, its two paths are equally long. */
  static DiffPaths ofGitTitle(String title) {
    int middle = title.length() / 2;
    int space = title.startsWith(" ", middle) ? middle : title.lastIndexOf(' ');
    return withoutPrefixes(
        path(title.substring(0, Math.max(0, space))), path(title.substring(space + 1)), true);
  }

  /** Git's prefixes can be set, or left out. They always differ. */
  private static DiffPaths withoutPrefixes(String old, String fresh, boolean isGit) {
    boolean areOneApart = !old.equals(fresh) && below(old).equals(below(fresh));
    return (old.startsWith("a/") && fresh.startsWith("b/"))
            || (isGit && areOneApart && !below(old).isEmpty())
        ? new DiffPaths(below(old), below(fresh), false)
        : new DiffPaths(old, fresh, false);
  }

  /** A tab ends it, and a date or revision may follow. */
  private static String path(String written) {
    return QuotedString.GIT_PATH.dequote(written.replaceFirst("\t.*", ""));
  }

  private static String below(String path) {
    return path.replaceFirst("[^/]*/?", "");
  }

  /**
   * What the file may be called below a watched folder, the longest first. The folders that both
   * sides name are part of its name, so a copy in another folder is another file.
   */
  List<String> names() {
    List<String> olds = endings(old);
    List<String> news = endings(fresh);
    List<String> names = new ArrayList<>();
    for (List<String> own : List.of(olds, news)) {
      for (String name : own) {
        names.add(name);
        if (olds.contains(name) && news.contains(name)) {
          break;
        }
      }
    }
    return names.stream()
        .distinct()
        .sorted(Comparator.comparingInt(name -> -CharMatcher.is('/').countIn(name)))
        .toList();
  }

  private static List<String> endings(String path) {
    String within = path.replaceFirst("^(\\.{0,2}/)+", "");
    return Stream.concat(
            Stream.of(within),
            Stream.iterate(below(within), rest -> !rest.isEmpty(), DiffPaths::below))
        .toList();
  }
}
