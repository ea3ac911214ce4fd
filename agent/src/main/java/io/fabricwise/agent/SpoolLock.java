package io.fabricwise.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.BadInputException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Gives a spool to one agent at a time. Its file also names the cluster that the spool is for. */
final class SpoolLock implements AutoCloseable {
  private static final String FILE = "lock";
  private static final int MOST_BYTES = 256;

  /** Closing any descriptor of a file ends all of a process's locks on it, so each has only one. */
  private static final Map<Path, RandomAccessFile> OPEN = new HashMap<>();

  final Path path;
  private final RandomAccessFile file;

  private SpoolLock(Path path, RandomAccessFile file) {
    this.path = path;
    this.file = file;
  }

  static SpoolLock take(Path folder) throws IOException {
    Path path = folder.toRealPath().resolve(FILE);
    synchronized (OPEN) {
      RandomAccessFile file = OPEN.get(path);
      if (file == null) {
        file = new RandomAccessFile(PrivateFiles.ensure(path).toFile(), "rw");
        OPEN.put(path, file);
      }
      SpoolLock lock = new SpoolLock(path, file);
      try {
        if (file.getChannel().tryLock() != null) {
          return lock;
        }
        lock.close();
      } catch (OverlappingFileLockException heldInThisProcess) {
        // The descriptor stays open, for its holder's sake.
      }
    }
    throw new BadInputException(folder + " is another agent's spool. Give each its own folder");
  }

  /** Empty if no agent has said, or if what it said is damaged. */
  String cluster() throws IOException {
    byte[] bytes = new byte[(int) Math.min(file.length(), MOST_BYTES)];
    file.seek(0);
    file.readFully(bytes);
    String[] lines = new String(bytes, UTF_8).split("\n", -1);
    return lines.length == 3 && lines[0].equals(lines[1]) ? lines[0] : "";
  }

  /** It is written twice, so that a flipped bit does not make the spool another cluster's. */
  void nameCluster(String cluster) throws IOException {
    file.setLength(0);
    file.write((cluster + "\n").repeat(2).getBytes(UTF_8));
    file.getFD().sync();
  }

  @Override
  public void close() throws IOException {
    synchronized (OPEN) {
      OPEN.remove(path, file);
      file.close();
    }
  }
}
