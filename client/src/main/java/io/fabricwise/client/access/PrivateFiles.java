package io.fabricwise.client.access;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Small files that only their owner can read, and that a crash leaves either old or new. */
public final class PrivateFiles {
  private static final Set<PosixFilePermission> SHARED_WITH_GROUP =
      PosixFilePermissions.fromString("rw-r-----");

  private PrivateFiles() {}

  public static Path createFolders(Path folder) throws IOException {
    return Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** For a path that a user chose, which may be a pipe. A file that exists keeps its rights. */
  public static void write(Path file, byte[] bytes) throws IOException {
    if (!Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    Files.write(file, bytes);
  }

  public static void replace(Path file, String text) throws IOException {
    Path folder = createFolders(requireNonNull(file.toAbsolutePath().getParent()));
    // A temporary file is private from the moment that it exists.
    Path next = Files.createTempFile(folder, ".", ".new");
    try {
      Files.writeString(next, text, StandardOpenOption.SYNC);
      keepReaders(file, folder, next);
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      // Callers try again for as long as a disk is full.
      Files.deleteIfExists(next);
    }
    try (FileChannel names = FileChannel.open(folder)) {
      names.force(true);
    }
  }

  /** Root may write into the folder of a service, which must still be able to read its files. */
  private static void keepReaders(Path file, Path folder, Path next) throws IOException {
    boolean exists = Files.exists(file);
    PosixFileAttributes before =
        Files.readAttributes(exists ? file : folder, PosixFileAttributes.class);
    PosixFileAttributeView after =
        Files.getFileAttributeView(next, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
    try {
      after.setOwner(before.owner());
      if (exists && before.permissions().equals(SHARED_WITH_GROUP)) {
        after.setGroup(before.group());
        after.setPermissions(SHARED_WITH_GROUP);
      }
    } catch (FileSystemException onlyRootMay) {
      System.getLogger(PrivateFiles.class.getName())
          .log(System.Logger.Level.DEBUG, "The file stays its writer's", onlyRootMay);
    }
  }
}
