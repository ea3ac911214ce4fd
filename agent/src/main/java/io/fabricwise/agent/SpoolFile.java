package io.fabricwise.agent;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.wire.Batch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One file of a spool: batches, each as its length, its checksum and its wire form. */
final class SpoolFile implements AutoCloseable {
  private static final int FRONT_BYTES = 8;
  private static final int SEARCH_BYTES = 64 << 10;

  /** Every batch begins with its device, which is field 1 and has a length. */
  private static final byte FIRST_BYTE = 1 << 3 | 2;

  final Path path;

  // Not a FileChannel, which one interrupted thread would close for all.
  private final RandomAccessFile file;

  SpoolFile(Path path) throws IOException {
    this.path = path;
    this.file = new RandomAccessFile(PrivateFiles.ensure(path).toFile(), "rw");
  }

  static int sizeOf(Batch batch) {
    return FRONT_BYTES + batch.getSerializedSize();
  }

  long length() throws IOException {
    return file.length();
  }

  void write(long offset, Batch batch) throws IOException {
    byte[] body = batch.toByteArray();
    ByteBuffer framed = ByteBuffer.allocate(FRONT_BYTES + body.length);
    framed.putInt(body.length).putInt(checksum(body)).put(body);
    file.seek(offset);
    file.write(framed.array());
  }

  /**
   * Null if the bytes there are not a batch.
   *
   * @throws IOException if they cannot be read, which says nothing about them
   */
  @Nullable Batch read(long offset) throws IOException {
    long left = file.length() - offset - FRONT_BYTES;
    if (left < 0) {
      return null;
    }
    ByteBuffer front = ByteBuffer.wrap(bytes(offset, FRONT_BYTES));
    int length = front.getInt();
    if (!fits(length, left)) {
      return null;
    }
    byte[] body = bytes(offset + FRONT_BYTES, length);
    try {
      return checksum(body) == front.getInt() ? Batch.parseFrom(body) : null;
    } catch (InvalidProtocolBufferException damageWithARightChecksum) {
      return null;
    }
  }

  /** Where the first sound batch after a damaged one begins, or else where the file ends. */
  long skipDamage(long offset) throws IOException {
    long end = file.length();
    // Its length may be what is damaged, so every later byte is a candidate.
    for (long start = offset + 1; start + FRONT_BYTES < end; start += SEARCH_BYTES) {
      byte[] window = bytes(start, (int) Math.min(SEARCH_BYTES + FRONT_BYTES, end - start));
      ByteBuffer numbers = ByteBuffer.wrap(window);
      for (int i = 0; i + FRONT_BYTES < window.length; i++) {
        if (window[i + FRONT_BYTES] == FIRST_BYTE
            && fits(numbers.getInt(i), end - start - i - FRONT_BYTES)
            && read(start + i) != null) {
          return start + i;
        }
      }
    }
    return end;
  }

  private static boolean fits(int length, long left) {
    return length > 0 && length <= Math.min(left, 2L * BlockHeader.MAX_BLOCK_BYTES);
  }

  private byte[] bytes(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(offset);
    file.readFully(bytes);
    return bytes;
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  void sync() throws IOException {
    file.getFD().sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
