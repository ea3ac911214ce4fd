package io.fabricwise.adapters.config;

import static com.google.common.io.Files.simplifyPath;
import static io.fabricwise.adapters.config.ConfigSource.MAX_FILE_BYTES;
import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.treewalk.TreeWalk;

/** A commit's files as a checkout would show them, with the links followed. */
final class GitFiles {
  private static final int MAX_LINKS = 8;

  /**
   * @param path where the content is in the commit
   * @param standIn for what the repository does not hold, a line that changes when it is turned
   *     elsewhere; otherwise empty
   */
  record File(String path, ObjectId id, String standIn) {}

  private record Node(int type, ObjectId id) {}

  private final Repository repository;
  private final NavigableMap<String, Node> nodes = new TreeMap<>();
  private final Map<String, File> files = new TreeMap<>();

  private GitFiles(Repository repository) {
    this.repository = repository;
  }

  static Map<String, File> of(Repository repository, RevCommit commit) throws IOException {
    GitFiles all = new GitFiles(repository);
    try (TreeWalk walk = new TreeWalk(repository)) {
      walk.addTree(commit.getTree());
      walk.setRecursive(true);
      while (walk.next()) {
        all.nodes.put(
            walk.getPathString(),
            new Node(walk.getRawMode(0) & FileMode.TYPE_MASK, walk.getObjectId(0)));
      }
    }
    for (String path : all.nodes.keySet()) {
      all.add(path, path, List.of());
    }
    return all.files;
  }

  /**
   * @param followed the links that led here
   */
  private void add(String name, String path, List<String> followed) throws IOException {
    Node node = requireNonNull(nodes.get(path));
    if (ConfigSource.IGNORED.matcher(name).find() || followed.contains(path)) {
      return;
    } else if (node.type() == FileMode.TYPE_FILE) {
      files.put(name, new File(path, node.id(), ""));
      return;
    } else if (node.type() != FileMode.TYPE_SYMLINK) {
      files.put(name, new File(path, node.id(), "submodule " + node.id().abbreviate(12).name()));
      return;
    }
    String target = resolve(path, MAX_LINKS);
    List<String> further = Stream.concat(followed.stream(), Stream.of(path)).toList();
    // '0' comes right after '/'.
    Set<String> inside = nodes.subMap(target + "/", target + "0").keySet();
    if (nodes.containsKey(target) && !isLink(target)) {
      add(name, target, further);
    } else if (inside.isEmpty()) {
      files.put(name, new File(path, node.id(), "link " + node.id().abbreviate(12).name()));
    } else if (!path.startsWith(target + "/") && further.size() < MAX_LINKS) {
      for (String each : inside) {
        add(name + each.substring(target.length()), each, further);
      }
    }
  }

  /** The same place without links on the way. One outside the repository begins with a slash. */
  private String resolve(String path, int linksLeft) throws IOException {
    List<String> parts = Splitter.on('/').omitEmptyStrings().splitToList(path);
    String at = "";
    for (int i = 0; i < parts.size(); i++) {
      String next = simplifyPath(at.isEmpty() ? parts.get(i) : at + "/" + parts.get(i));
      if (isLink(next) && linksLeft > 0) {
        String target =
            new String(read(repository, next, requireNonNull(nodes.get(next)).id()), UTF_8);
        String rest = String.join("/", parts.subList(i + 1, parts.size()));
        return target.startsWith("/")
            ? "/"
            : resolve(at + "/" + target + "/" + rest, linksLeft - 1);
      }
      at = next;
    }
    return at;
  }

  private boolean isLink(String path) {
    Node node = nodes.get(path);
    return node != null && node.type() == FileMode.TYPE_SYMLINK;
  }

  static byte[] read(Repository repository, String file, ObjectId blob) throws IOException {
    ObjectLoader loader = repository.open(blob);
    require(
        loader.getSize() <= MAX_FILE_BYTES, "%s is larger than %d MiB", file, MAX_FILE_BYTES >> 20);
    return loader.getBytes(MAX_FILE_BYTES);
  }
}
