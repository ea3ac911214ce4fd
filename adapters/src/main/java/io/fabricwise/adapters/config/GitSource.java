package io.fabricwise.adapters.config;

import static io.fabricwise.model.Checks.require;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.eclipse.jgit.blame.BlameGenerator;
import org.eclipse.jgit.blame.BlameResult;
import org.eclipse.jgit.diff.RawTextComparator;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.RepositoryCache.FileKey;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.eclipse.jgit.treewalk.EmptyTreeIterator;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;
import org.eclipse.jgit.util.FS;
import org.jspecify.annotations.Nullable;

/** The commits of one branch. It only reads: fetching is someone else's job. */
final class GitSource implements ConfigSource {
  /** A longer run of commits, or a rewritten branch, is taken as one step. */
  private static final int MAX_COMMITS = 1_000;

  private final Repository repository;
  private final String branch;
  private @Nullable ObjectId given;

  static boolean isRepository(Path path) {
    return Files.exists(path.resolve(Constants.DOT_GIT)) || isBare(path);
  }

  private static boolean isBare(Path path) {
    return Files.isDirectory(path.resolve(Constants.OBJECTS))
        && FileKey.isGitRepository(path.toFile(), FS.DETECTED);
  }

  GitSource(Path path, String branch) throws IOException {
    FileRepositoryBuilder builder = new FileRepositoryBuilder().setMustExist(true);
    this.repository =
        (isBare(path) ? builder.setGitDir(path.toFile()) : builder.setWorkTree(path.toFile()))
            .build();
    this.branch = branch;
  }

  @Override
  public List<Edit> edits() throws IOException {
    ObjectId head = repository.resolve(branch + "^{commit}");
    if (head == null) {
      throw new IOException(repository.getDirectory() + " has no commit at " + branch);
    }
    List<Edit> edits = new ArrayList<>();
    if (!head.equals(given)) {
      try (RevWalk walk = new RevWalk(repository)) {
        RevCommit before = given == null ? null : walk.parseCommit(given);
        for (RevCommit commit : steps(walk, walk.parseCommit(head))) {
          addDifference(before, commit, edits);
          before = commit;
        }
      }
      given = head;
    }
    return edits;
  }

  /** Commit by commit, so that a removed line is put down to the one that removed it. */
  private List<RevCommit> steps(RevWalk walk, RevCommit head) throws IOException {
    List<RevCommit> steps = new ArrayList<>();
    for (RevCommit commit = head;
        given != null && commit.getParentCount() > 0 && steps.size() < MAX_COMMITS;
        commit = walk.parseCommit(commit.getParent(0))) {
      steps.add(commit);
      if (commit.getParent(0).equals(given)) {
        return steps.reversed();
      }
    }
    return List.of(head);
  }

  private void addDifference(@Nullable RevCommit before, RevCommit after, List<Edit> edits)
      throws IOException {
    try (TreeWalk files = new TreeWalk(repository)) {
      if (before == null) {
        files.addTree(new EmptyTreeIterator());
      } else {
        files.addTree(before.getTree());
      }
      files.addTree(after.getTree());
      files.setRecursive(true);
      files.setFilter(TreeFilter.ANY_DIFF);
      while (files.next()) {
        String file = files.getPathString();
        if (!IGNORED.matcher(file).find()) {
          boolean exists = (files.getRawMode(1) & FileMode.TYPE_MASK) == FileMode.TYPE_FILE;
          Supplier<@Nullable BlameResult> blame = Suppliers.memoize(() -> blame(file, after));
          edits.add(
              new Edit(
                  file,
                  exists ? content(file, files.getObjectId(1)) : null,
                  revision(after),
                  line -> revision(writer(blame.get(), line, after))));
        }
      }
    }
  }

  private byte[] content(String file, ObjectId blob) throws IOException {
    ObjectLoader loader = repository.open(blob);
    require(
        loader.getSize() <= MAX_FILE_BYTES, "%s is larger than %d MiB", file, MAX_FILE_BYTES >> 20);
    return loader.getBytes(MAX_FILE_BYTES);
  }

  private @Nullable BlameResult blame(String file, RevCommit commit) {
    try (BlameGenerator generator = new BlameGenerator(repository, file)) {
      return generator
          .setTextComparator(RawTextComparator.WS_IGNORE_ALL)
          .push(null, commit.copy())
          .computeBlameResult();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Git ends lines only at line feeds, so it may count fewer. */
  private static RevCommit writer(@Nullable BlameResult blame, int line, RevCommit otherwise) {
    return blame != null
            && line <= blame.getResultContents().size()
            && blame.hasSourceData(line - 1)
        ? blame.getSourceCommit(line - 1)
        : otherwise;
  }

  private static Revision revision(RevCommit commit) {
    return new Revision(
        commit.abbreviate(12).name(),
        commit.getAuthorIdent() == null ? "" : commit.getAuthorIdent().getName());
  }

  @Override
  public void close() {
    repository.close();
  }
}
