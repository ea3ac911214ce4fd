package io.fabricwise.recorder.store.journal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The steps on which durability rests, so that tests can fail them and cut the power. */
public interface Disk {
  Disk LOCAL = new Local();

  /** Opens a file for writing, creating it if need be and keeping what it holds. */
  WritableFile open(Path file) throws IOException;

  /** Makes a file that is only appended to. After a crash, under 4 KiB of zeros may follow. */
  default WritableFile create(Path file) throws IOException {
    return open(file);
  }

  /** Reads the bytes {@code [from, to)} of a file into the same places of an array. */
  default void read(Path file, byte[] into, int from, int to) throws IOException {
    try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
      in.seek(from);
      in.readFully(into, from, to - from);
    }
  }

  void syncDirectory(Path directory) throws IOException;

  long freeBytes(Path directory) throws IOException;

  /** A file that one thread writes. */
  interface WritableFile extends Closeable {
    /** Writes some of the remaining bytes, perhaps not all, and says how many. */
    int write(ByteBuffer bytes, long offset) throws IOException;

    default void writeFully(ByteBuffer bytes, long offset) throws IOException {
      for (long at = offset; bytes.hasRemaining(); ) {
        at += write(bytes, at);
      }
    }

    void truncate(long size) throws IOException;

    void sync() throws IOException;
  }

  /** The machine's file system. */
  final class Local implements Disk {
    private Local() {}

    @Override
    public WritableFile create(Path file) throws IOException {
      WritableFile direct = DirectFile.create(file);
      return direct != null ? direct : open(file);
    }

    @Override
    public WritableFile open(Path file) throws IOException {
      FileChannel channel = FileChannel.open(file, CREATE, WRITE);
      return new WritableFile() {
        @Override
        public int write(ByteBuffer bytes, long offset) throws IOException {
          return channel.write(bytes, offset);
        }

        @Override
        public void truncate(long size) throws IOException {
          channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
          channel.force(false);
        }

        @Override
        public void close() throws IOException {
          channel.close();
        }
      };
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
      try (FileChannel channel = FileChannel.open(directory, READ)) {
        channel.force(true);
      }
    }

    @Override
    public long freeBytes(Path directory) throws IOException {
      // Unlike a FileStore, this needs no file descriptor.
      return directory.toFile().getUsableSpace();
    }
  }
}
