package io.fabricwise.adapters.config;

import static io.fabricwise.model.Checks.require;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Files on disk. A revision is the time of saving, and its author the file's owner. */
final class FolderSource implements ConfigSource {
  /** A file that is being saved is empty or absent for a moment, which must not be recorded. */
  private static final Duration QUIET = Duration.ofMillis(50);

  private static final int MAX_LOOKS = 10;

  private record Stamp(FileTime modified, long size, @Nullable Object inode) {}

  private final Path root;
  private final Map<String, Stamp> given = new TreeMap<>();
  private final Runnable pause;
  private Set<String> restless = Set.of();
  private boolean begun;

  FolderSource(Path root) {
    this(root, () -> Uninterruptibles.sleepUninterruptibly(QUIET));
  }

  FolderSource(Path root, Runnable pause) {
    this.root = root;
    this.pause = pause;
  }

  /**
   * Waits for a file that is saved several times in a row, since its first version may be on a
   * switch by now. One that never rests is waited for only once.
   */
  @Override
  public List<Edit> edits() throws IOException {
    List<Edit> edits = new ArrayList<>();
    Set<String> changing = look(edits);
    for (int looks = 1; looks < MAX_LOOKS && !restless.containsAll(changing); looks++) {
      changing = look(edits);
    }
    restless = changing;
    return edits;
  }

  /** Adds the edits of files that are still, and returns those that are not. */
  private Set<String> look(List<Edit> edits) throws IOException {
    Map<String, Stamp> first = list();
    if (begun && first.equals(given)) {
      return Set.of();
    }
    pause.run();
    Map<String, Edit> read = new TreeMap<>();
    for (String file : new TreeSet<>(Sets.union(first.keySet(), given.keySet()))) {
      if (!Objects.equals(first.get(file), given.get(file))) {
        read.put(file, read(file));
      }
    }
    Map<String, Stamp> second = list();
    Set<String> changing = new TreeSet<>();
    read.forEach(
        (file, edit) -> {
          // The first call must give all.
          if (!begun || Objects.equals(first.get(file), second.get(file))) {
            edits.add(edit);
            given.compute(file, (_, _) -> first.get(file));
          } else {
            changing.add(file);
          }
        });
    begun = true;
    return changing;
  }

  private Edit read(String file) throws IOException {
    Path path = root.resolve(file);
    try {
      require(
          Files.size(path) <= MAX_FILE_BYTES,
          "%s is larger than %d MiB",
          path,
          MAX_FILE_BYTES >> 20);
      Revision saved =
          revision(Files.getLastModifiedTime(path).toInstant(), Files.getOwner(path).getName());
      return new Edit(
          file, Files.isDirectory(path) ? null : Files.readAllBytes(path), saved, _ -> saved);
    } catch (NoSuchFileException _) {
      Revision noticed = revision(Instant.now(), "");
      return new Edit(file, null, noticed, _ -> noticed);
    }
  }

  private static Revision revision(Instant time, String author) {
    return new Revision(time.truncatedTo(ChronoUnit.MILLIS).toString(), author);
  }

  private Map<String, Stamp> list() throws IOException {
    Map<String, Stamp> stamps = new TreeMap<>();
    list(root, "", stamps);
    return stamps;
  }

  private static void list(Path folder, String prefix, Map<String, Stamp> stamps)
      throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder)) {
      for (Path path : paths) {
        String name = prefix + path.getFileName();
        if (IGNORED.matcher(name).find()) {
          continue;
        }
        try {
          BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
          if (file.isRegularFile()) {
            stamps.put(name, new Stamp(file.lastModifiedTime(), file.size(), file.fileKey()));
          } else if (file.isDirectory() && !Files.isSymbolicLink(path)) {
            list(path, name + "/", stamps);
          }
        } catch (NoSuchFileException _) {
          // It was removed just now, or is a link to nothing.
        }
      }
    }
  }
}
