package io.fabricwise.adapters.config;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Differs after any write to a file, or to a folder's list of names. A copy can keep the size and
 * the time of modification, but no program can set the time of the last change.
 */
record Stamp(
    Path path,
    boolean isFolder,
    boolean isFile,
    Instant changed,
    long size,
    @Nullable Object inode) {
  private static final boolean UNIX =
      FileSystems.getDefault().supportedFileAttributeViews().contains("unix");

  /** Follows links. Empty if there is no such file. */
  static Optional<Stamp> of(Path path) throws IOException {
    try {
      Map<String, Object> file =
          Files.readAttributes(
              path,
              (UNIX ? "unix:ctime," : "")
                  + "lastModifiedTime,size,fileKey,isDirectory,isRegularFile");
      Instant changed = time(file.get(UNIX ? "ctime" : "lastModifiedTime"));
      if (UNIX && Files.isSymbolicLink(path)) {
        // A link that is turned to an old file changes it now.
        changed =
            Comparators.max(
                changed, time(Files.getAttribute(path, "unix:ctime", LinkOption.NOFOLLOW_LINKS)));
      }
      return Optional.of(
          new Stamp(
              path,
              Boolean.TRUE.equals(file.get("isDirectory")),
              Boolean.TRUE.equals(file.get("isRegularFile")),
              changed,
              (long) requireNonNull(file.get("size")),
              file.get("fileKey")));
    } catch (FileSystemException e) {
      // A link may lead to nothing, or to itself.
      if (e instanceof NoSuchFileException
          || (!(e instanceof AccessDeniedException) && Files.isSymbolicLink(path))) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static Instant time(@Nullable Object attribute) {
    return ((FileTime) requireNonNull(attribute)).toInstant();
  }

  /**
   * The first time of change among the stamps that are new, or the present if none of them can be
   * the time of this change, as when an old folder was moved in.
   *
   * @param after when {@code before} was taken
   */
  static Instant firstChange(Collection<Stamp> before, Collection<Stamp> now, Instant after) {
    // The kernel stamps files by a clock that is up to a tick behind.
    Instant earliest = after.minusMillis(10);
    return Sets.difference(Set.copyOf(now), Set.copyOf(before)).stream()
        .map(Stamp::changed)
        .filter(earliest::isBefore)
        .min(Comparator.naturalOrder())
        .orElseGet(Instant::now);
  }
}
