package io.fabricwise.adapters.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fabricwise.adapters.config.ConfigSource.Revision;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.eclipse.jgit.blame.BlameGenerator;
import org.eclipse.jgit.blame.BlameResult;
import org.eclipse.jgit.diff.RawTextComparator;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.jspecify.annotations.Nullable;

/**
 * Who wrote and who removed one file's lines, in the step from one commit to another. Where the
 * history does not say, as in a shallow or partial clone or after a forced push, nobody is named.
 */
final class GitAuthors {
  private static final int MAX_COMMITS = 1_000;

  private final Supplier<Repository> repository;
  private final String file;
  private final @Nullable ObjectId before;
  private final RevCommit after;
  private final Supplier<Optional<BlameResult>> blame = Suppliers.memoize(this::blame);
  private final Supplier<Map<Integer, Integer>> gitLines =
      Suppliers.memoize(
          () ->
              blame
                  .get()
                  .map(all -> gitLines(new String(all.getResultContents().getRawContent(), UTF_8)))
                  .orElse(Map.of()));
  private final Map<ObjectId, Boolean> ofThisStep = new HashMap<>();
  private final Map<ObjectId, List<String>> versions = new HashMap<>();
  private final Map<ObjectId, Multiset<String>> copies = new HashMap<>();
  private final Set<ObjectId> compared = new HashSet<>();

  /** The lines of the {@link #compared} commits that have other headings now. */
  private final BitSet displaced = new BitSet();

  private Map<Integer, List<String>> headingsNow = Map.of();

  GitAuthors(
      Supplier<Repository> repository, String file, @Nullable ObjectId before, RevCommit after) {
    this.repository = repository;
    this.file = file;
    this.before = before;
    this.after = after;
  }

  /**
   * A line that is older than the step is new only in what it means, as under another heading, and
   * that is the step's doing.
   */
  Revision writer(int number) {
    int line = gitLines.get().getOrDefault(number, 0);
    return blame
        .get()
        .filter(
            all ->
                line > 0 && line <= all.getResultContents().size() && all.hasSourceData(line - 1))
        .filter(all -> keptItsHeadings(all, line))
        .map(all -> all.getSourceCommit(line - 1))
        .filter(commit -> ofThisStep.computeIfAbsent(commit.copy(), this::isOfThisStep))
        .map(GitAuthors::revision)
        .orElseGet(this::ofStep);
  }

  /** Whoever wrote a line under other headings did not write what it means now. */
  private boolean keptItsHeadings(BlameResult all, int line) {
    RevCommit source = all.getSourceCommit(line - 1);
    if (!source.equals(after) && compared.add(source.copy())) {
      headingsNow = headingsNow.isEmpty() ? headings(after, file) : headingsNow;
      Map<Integer, List<String>> then = headings(source, all.getSourcePath(line - 1));
      for (int i = 0; i < all.getResultContents().size(); i++) {
        if (source.equals(all.getSourceCommit(i))) {
          displaced.set(
              i + 1, !Objects.equals(headingsNow.get(i + 1), then.get(all.getSourceLine(i) + 1)));
        }
      }
    }
    return !displaced.get(line);
  }

  /** By git's number for the line. Empty if the clone lacks that version. */
  private Map<Integer, List<String>> headings(RevCommit commit, String path) {
    try (TreeWalk walk = TreeWalk.forPath(repository.get(), path, commit.getTree())) {
      String text = new String(GitFiles.read(repository.get(), path, walk.getObjectId(0)), UTF_8);
      Map<Integer, Integer> numbers = gitLines(text);
      return Outline.of(Outline.lines(text)).stream()
          .filter(line -> numbers.containsKey(line.number()))
          .collect(toMap(line -> numbers.get(line.number()), Outline.Line::within));
    } catch (IOException _) {
      return Map.of();
    }
  }

  /** Git's number for each line. Blame says nothing of those that are one line to git. */
  private static Map<Integer, Integer> gitLines(String text) {
    Map<Integer, Integer> numbers = new HashMap<>();
    int own = 0;
    int gits = 0;
    for (List<String> lines : Outline.byLineFeed(text)) {
      own += lines.size();
      gits++;
      if (lines.size() == 1) {
        numbers.put(own, gits);
      }
    }
    return numbers;
  }

  private boolean isOfThisStep(ObjectId commit) {
    try (RevWalk walk = new RevWalk(repository.get())) {
      if (walk.getObjectReader().getShallowCommits().contains(commit)) {
        // Blame gives it every line that is older than the clone's history.
        return false;
      } else if (before == null || isOneCommit()) {
        return before == null || commit.equals(after);
      }
      return !walk.isMergedInto(walk.parseCommit(commit), walk.parseCommit(before));
    } catch (IOException _) {
      // The old head may have been pruned.
      return true;
    }
  }

  private Optional<BlameResult> blame() {
    try (BlameGenerator generator = new BlameGenerator(repository.get(), file)) {
      return Optional.ofNullable(
          generator
              .setTextComparator(RawTextComparator.WS_IGNORE_ALL)
              .push(null, after.copy())
              .computeBlameResult());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Goes back by parents that lack the line too, to the earliest commit with one that has it. */
  Revision remover(int line) {
    if (before == null || isOneCommit()) {
      return ofStep();
    }
    try (RevWalk walk = new RevWalk(repository.get())) {
      RevCommit old = walk.parseCommit(before);
      ObjectId was = blob(old);
      if (line > lines(was).size()) {
        return ofStep();
      }
      String text = lines(was).get(line - 1);
      int count = count(was, text);
      Revision remover = ofStep();
      RevCommit commit =
          count(blob(walk.parseCommit(after)), text) < count ? walk.parseCommit(after) : null;
      // What the old head already had behind it cannot have taken the line from it.
      for (int i = 0; commit != null && i < MAX_COMMITS && !walk.isMergedInto(commit, old); i++) {
        RevCommit lacking = null;
        for (RevCommit parent : commit.getParents()) {
          if (count(blob(walk.parseCommit(parent)), text) >= count) {
            remover = revision(commit);
          } else if (lacking == null) {
            lacking = parent;
          }
        }
        commit = lacking;
      }
      return remover;
    } catch (IOException _) {
      return ofStep();
    }
  }

  private ObjectId blob(RevCommit commit) throws IOException {
    try (TreeWalk walk = TreeWalk.forPath(repository.get(), file, commit.getTree())) {
      return walk == null || walk.isSubtree() ? ObjectId.zeroId() : walk.getObjectId(0);
    }
  }

  private List<String> lines(ObjectId blob) throws IOException {
    List<String> lines = versions.get(blob);
    if (lines == null) {
      byte[] content =
          blob.equals(ObjectId.zeroId())
              ? new byte[0]
              : GitFiles.read(repository.get(), file, blob);
      lines = Outline.lines(new String(content, UTF_8)).stream().map(String::strip).toList();
      versions.put(blob, lines);
    }
    return lines;
  }

  private int count(ObjectId blob, String text) throws IOException {
    List<String> lines = lines(blob);
    return copies.computeIfAbsent(blob, _ -> HashMultiset.create(lines)).count(text);
  }

  private boolean isOneCommit() {
    return before != null && after.getParentCount() == 1 && after.getParent(0).equals(before);
  }

  private Revision ofStep() {
    return isOneCommit() ? revision(after) : new Revision(revision(after).name(), "");
  }

  private static Revision revision(RevCommit commit) {
    return new Revision(
        commit.abbreviate(12).name(),
        commit.getAuthorIdent() == null ? "" : commit.getAuthorIdent().getName());
  }
}
