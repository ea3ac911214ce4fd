package io.fabricwise.recorder.store.journal;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A note of how far a journal was synced, which tells damage in its last write from a torn write.
 * It is written after each sync and may say too little but never too much. It holds the position
 * and its complement.
 *
 * <p>It is synced itself only for a sole copy. Any other asks its peers after a start. For one
 * thread at a time.
 */
final class SyncedEnd implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SyncedEnd.class);
  private static final int BYTES = 2 * Long.BYTES;

  private final Path path;
  private final Disk disk;
  private Disk.@Nullable WritableFile file;
  private boolean warned;

  SyncedEnd(Path directory, Disk disk) {
    this.disk = disk;
    path = directory.resolve("SYNCED");
  }

  /** 0 if the note is missing or damaged. */
  long read() throws IOException {
    if (Files.notExists(path) || Files.size(path) != BYTES) {
      return 0;
    }
    ByteBuffer note = ByteBuffer.wrap(Files.readAllBytes(path));
    long position = note.getLong();
    return note.getLong() == ~position ? position : 0;
  }

  /** A failure leaves an older note, which is no reason to refuse records. */
  void write(long position, boolean durably) {
    try {
      boolean opens = file == null;
      if (file == null) {
        file = (durably ? disk : Disk.LOCAL).open(path);
        file.truncate(BYTES);
      }
      file.writeFully(ByteBuffer.allocate(BYTES).putLong(position).putLong(~position).flip(), 0);
      if (durably) {
        file.sync();
        if (opens) {
          disk.syncDirectory(requireNonNull(path.getParent()));
        }
      }
    } catch (IOException failure) {
      if (!warned) {
        LOG.warn("Cannot write {}: {}", path, failure.toString());
      }
      warned = true;
    }
  }

  /** For a journal that goes on from an earlier position. Sync the directory afterwards. */
  void forget() throws IOException {
    Files.deleteIfExists(path);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
