package io.fabricwise.model.codec;

import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** A block of packets or counts that is moved in time by patching its few absolute times. */
public final class Retimed {
  private record Field(long bit, int width, long value, long multiplier, long divisor) {}

  private final byte[] block;
  private final List<Field> fields = new ArrayList<>();
  public final BlockHeader.Summary summary;

  public Retimed(byte[] block) throws ReflectiveOperationException {
    this.block = block;
    summary = BlockHeader.Summary.at(block, 0);
    Bits.In in = BlockHeader.body(block);
    note(in, 1, 1);
    BlockHeader header = BlockHeader.read(block, in);
    int rows = in.count(1 << 20);
    if (header.kind() == StreamKind.PACKETS) {
      skip(in, rows, 2);
      note(in, 2, 1);
      return;
    }
    if (rows > 0) {
      note(in, 2, Times.SECOND);
    }
    skip(in, rows, 6);
    if (header.count() > rows) {
      note(in, 2, Times.SECOND);
    }
  }

  private static void skip(Bits.In in, int rows, int columns) {
    for (int i = 0; i < columns; i++) {
      Column.read(in, rows);
    }
  }

  private void note(Bits.In in, long multiplier, long divisor) throws ReflectiveOperationException {
    var place = Bits.In.class.getDeclaredField("bit");
    place.setAccessible(true);
    long bit = place.getLong(in);
    long value = in.number();
    fields.add(new Field(bit + 7, Bits.width(value), value, multiplier, divisor));
    place.setLong(in, bit);
  }

  /** A copy that ends then. Counts must move by whole seconds, and their witnesses stay behind. */
  public byte[] endingAt(long to) {
    byte[] copy = block.clone();
    for (Field field : fields) {
      long value = field.value + (to - summary.to()) / field.divisor * field.multiplier;
      for (long flips = value ^ field.value; flips != 0; flips &= flips - 1) {
        long bit = field.bit + Long.numberOfTrailingZeros(flips);
        copy[(int) (bit >>> 3)] ^= (byte) (1 << (bit & 7));
      }
    }
    CRC32C crc = new CRC32C();
    crc.update(copy, 0, 2);
    crc.update(copy, 6, copy.length - 6);
    ByteBuffer.wrap(copy).putInt(2, (int) crc.getValue());
    return copy;
  }
}
