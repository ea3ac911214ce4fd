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
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Small files that only their owner can read, and that a crash leaves either old or new. */
public final class PrivateFiles {
  private static final System.Logger LOG = System.getLogger(PrivateFiles.class.getName());
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rw-------");

  private PrivateFiles() {}

  public static Path createFolders(Path folder) throws IOException {
    return Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Creates an empty file, or takes all others' rights to the one that is there. */
  public static Path ensure(Path file) throws IOException {
    if (!Files.exists(file)) {
      Files.newByteChannel(
              file,
              Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
              PosixFilePermissions.asFileAttribute(OWNER_ONLY))
          .close();
    } else if (Files.isRegularFile(file)
        && !OWNER_ONLY.containsAll(Files.getPosixFilePermissions(file))) {
      try {
        Files.setPosixFilePermissions(file, OWNER_ONLY);
      } catch (FileSystemException notOurs) {
        LOG.log(
            System.Logger.Level.WARNING, "Other users may be able to read " + notOurs.getMessage());
      }
    }
    return file;
  }

  /** For a path that a user chose, which may be a pipe. */
  public static void write(Path file, byte[] bytes) throws IOException {
    Files.write(ensure(file), bytes);
  }

  public static void replace(Path file, String text) throws IOException {
    Path folder = createFolders(requireNonNull(file.toAbsolutePath().getParent()));
    // A temporary file is private from the moment that it exists.
    Path next = Files.createTempFile(folder, ".", ".new");
    try {
      Files.writeString(next, text, StandardOpenOption.SYNC);
      keepOwner(Files.exists(file) ? file : folder, next);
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
  private static void keepOwner(Path before, Path next) throws IOException {
    PosixFileAttributeView after =
        Files.getFileAttributeView(next, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
    try {
      after.setOwner(Files.getOwner(before));
    } catch (FileSystemException onlyRootMay) {
      LOG.log(System.Logger.Level.DEBUG, "The file stays its writer's", onlyRootMay);
    }
  }
}
