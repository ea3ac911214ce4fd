package io.fabricwise.recorder.rehearsal;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import io.fabricwise.client.local.RehearsedFault;
import io.fabricwise.client.local.RehearsedFault.Kind;
import io.fabricwise.recorder.store.journal.Disk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A disk that can be full or slow. Beside each file it notes what a power cut would leave, and the
 * notes outlive a killed process.
 */
final class RehearsalDisk implements Disk {
  /** Holds the file's length at its last sync. */
  private static final String SYNCED = ".synced";

  /** Exists until the file's directory has been synced. */
  private static final String UNLISTED = ".unlisted";

  /** A slow disk takes writes in pieces, so that files share it and its recovery shows at once. */
  private static final int PIECE_BYTES = 16 << 10;

  private final Disk real;
  private final String node;
  private final Supplier<List<RehearsedFault>> faults;
  private long busyUntilNanos = System.nanoTime();

  RehearsalDisk(Disk real, String node, Supplier<List<RehearsedFault>> faults) {
    this.real = real;
    this.node = node;
    this.faults = faults;
  }

  /** Takes from a stopped node's files all that was not synced, and says how many bytes. */
  static long dropUnsynced(Path data) throws IOException {
    long dropped = 0;
    for (Path note : notes(data, SYNCED)) {
      byte[] synced = Files.readAllBytes(note);
      // An empty note was being made, so nothing had been written yet.
      if (synced.length == Long.BYTES) {
        dropped += cut(subject(note, SYNCED), Longs.fromByteArray(synced));
      }
      Files.delete(note);
    }
    for (Path note : notes(data, UNLISTED)) {
      dropped += cut(subject(note, UNLISTED), 0);
      Files.deleteIfExists(subject(note, UNLISTED));
      Files.delete(note);
    }
    return dropped;
  }

  private static long cut(Path file, long length) throws IOException {
    if (!Files.exists(file)) {
      return 0;
    }
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      long before = channel.size();
      return before - channel.truncate(length).size();
    }
  }

  private static List<Path> notes(Path data, String suffix) throws IOException {
    try (Stream<Path> all = Files.walk(data)) {
      return all.filter(path -> path.toString().endsWith(suffix)).toList();
    }
  }

  private static Path subject(Path note, String suffix) {
    String name = note.toString();
    return Path.of(name.substring(0, name.length() - suffix.length()));
  }

  @Override
  public WritableFile open(Path file) throws IOException {
    if (!Files.exists(file)) {
      checkSpace();
      Files.deleteIfExists(Path.of(file + SYNCED));
      Files.write(Path.of(file + UNLISTED), new byte[0]);
    }
    return new NotedFile(file);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    real.syncDirectory(directory);
    try (DirectoryStream<Path> notes = Files.newDirectoryStream(directory, "*" + UNLISTED)) {
      for (Path note : notes) {
        Files.delete(note);
      }
    }
  }

  @Override
  public long freeBytes(Path directory) throws IOException {
    return isFull() ? 0 : real.freeBytes(directory);
  }

  private boolean isFull() {
    return faults.get().stream().anyMatch(fault -> fault.is(node, Kind.FULL_DISK));
  }

  private void checkSpace() throws IOException {
    if (isFull()) {
      throw new IOException("No space left on device (rehearsed)");
    }
  }

  /** Waits until the disk has had time for some of the bytes, and says how many. */
  private int admit(int bytes) {
    double bytesPerSecond =
        faults.get().stream()
            .filter(fault -> fault.is(node, Kind.SLOW_DISK))
            .mapToDouble(fault -> Math.max(1, fault.mibPerSecond() * (1 << 20)))
            .min()
            .orElse(0);
    if (bytesPerSecond == 0) {
      return bytes;
    }
    int piece = Math.min(bytes, Math.clamp((long) bytesPerSecond / 10, 1, PIECE_BYTES));
    long doneAt = reserve((long) (piece * 1e9 / bytesPerSecond));
    while (doneAt - System.nanoTime() > 0) {
      LockSupport.parkNanos(doneAt - System.nanoTime());
    }
    return piece;
  }

  private synchronized long reserve(long nanos) {
    long now = System.nanoTime();
    busyUntilNanos = now + Math.max(0, busyUntilNanos - now) + nanos;
    return busyUntilNanos;
  }

  private final class NotedFile implements WritableFile {
    private final Path path;
    private final WritableFile file;
    private final RandomAccessFile note;
    private long noted;

    NotedFile(Path path) throws IOException {
      this.path = path;
      file = real.open(path);
      note = new RandomAccessFile(path + SYNCED, "rw");
      // A killed process leaves its note, and what it did not sync is still at risk.
      if (note.length() == Long.BYTES) {
        noted = note.readLong();
      } else {
        noteLength();
      }
    }

    @Override
    public int write(ByteBuffer bytes, long offset) throws IOException {
      // Overwriting takes no new space.
      if (offset + bytes.remaining() > Files.size(path)) {
        checkSpace();
      }
      int written = file.write(bytes.slice(bytes.position(), admit(bytes.remaining())), offset);
      bytes.position(bytes.position() + written);
      return written;
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
      noteLength();
    }

    private void noteLength() throws IOException {
      noted = Files.size(path);
      note.seek(0);
      note.write(Longs.toByteArray(noted));
    }

    @Override
    public void close() throws IOException {
      try (file;
          note) {
        if (!Files.exists(path) || Files.size(path) == noted) {
          Files.deleteIfExists(Path.of(path + SYNCED));
        }
      }
    }
  }
}
