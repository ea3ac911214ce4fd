package io.fabricwise.client.access;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Small files that only their owner can read, and that a crash leaves either old or new. */
public final class PrivateFiles {
  private PrivateFiles() {}

  public static Path createFolders(Path folder) throws IOException {
    return Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  public static void replace(Path file, String text) throws IOException {
    Path folder = createFolders(requireNonNull(file.toAbsolutePath().getParent()));
    // A temporary file is private from the moment that it exists.
    Path next = Files.createTempFile(folder, ".", ".new");
    try {
      Files.writeString(next, text, StandardOpenOption.SYNC);
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      // Callers try again for as long as a disk is full.
      Files.deleteIfExists(next);
    }
    try (FileChannel names = FileChannel.open(folder)) {
      names.force(true);
    }
  }
}
