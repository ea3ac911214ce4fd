package io.fabricwise.recorder.store.journal;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A note of how far a journal was synced, which tells damage in its last write from a torn write.
 * It is written after each sync and is not synced itself, so it may say too little but never too
 * much. It holds the position and its complement. For one thread at a time.
 */
final class SyncedEnd implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SyncedEnd.class);
  private static final int BYTES = 2 * Long.BYTES;

  private final Path path;
  private @Nullable RandomAccessFile file;
  private boolean warned;

  SyncedEnd(Path directory) {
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
  void write(long position) {
    try {
      if (file == null) {
        file = new RandomAccessFile(path.toFile(), "rw");
        file.setLength(BYTES);
      }
      file.seek(0);
      file.write(ByteBuffer.allocate(BYTES).putLong(position).putLong(~position).array());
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
