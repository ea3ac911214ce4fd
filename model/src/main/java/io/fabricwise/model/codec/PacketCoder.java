package io.fabricwise.model.codec;

import io.fabricwise.model.packet.Train;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/**
 * Codes the packets of one {@link PacketBlock}: a byte for each one's kind, and the bits that its
 * kind leaves open. For one thread at a time.
 */
final class PacketCoder {
  /** Of a gap, a length, and a jump of the IP id. */
  private static final int MOST_OPEN_BYTES = 9;

  private static final int PACKETS_AT_ONCE = 256;

  /** {@link PacketBlock#LENGTH_BITS}, a byte for each class. */
  private static final int LENGTH_BITS =
      PacketBlock.LENGTH_BITS[2] << 16 | PacketBlock.LENGTH_BITS[3] << 24;

  private byte[] kinds = {};
  private int packets;

  // As in Bits.Out, whose fields would have to be stored and read again for each packet.
  private byte[] open = {};
  private int openBytes;
  private long pending;
  private int pendingBits;

  // A full frame and a bare TCP acknowledgement, until the traffic shows which lengths are usual.
  private int usualLength = 1500;
  private int nextUsualLength = 66;

  /** How a train's IP id usually grows. */
  static int step(Train train) {
    return train.size() > 1 && train.ipId(1) == train.ipId(0) ? 0 : 1;
  }

  void add(Train train) {
    int size = train.size();
    for (int first = 0; first < size; first += PACKETS_AT_ONCE) {
      int end = Math.min(size, first + PACKETS_AT_ONCE);
      reserve(size, MOST_OPEN_BYTES * (end - first));
      code(train, first, end, step(train));
    }
    packets += size;
  }

  private void reserve(int morePackets, int moreOpenBytes) {
    if (kinds.length < packets + morePackets) {
      kinds = Arrays.copyOf(kinds, packets + morePackets + packets / 2);
    }
    int most = openBytes + moreOpenBytes + 2 * Long.BYTES;
    if (open.length < most) {
      open = Arrays.copyOf(open, most + openBytes / 2);
    }
  }

  boolean codesAs(PacketCoder other) {
    return usualLength == other.usualLength && nextUsualLength == other.nextUsualLength;
  }

  /** Adds packets that have been coded by one that this {@link #codesAs codes as}. */
  void copy(PacketCoder source, int firstPacket, int size, long firstBit, long endBit) {
    reserve(size, (int) ((endBit - firstBit) >>> 3) + 1);
    System.arraycopy(source.kinds, firstPacket, kinds, packets, size);
    packets += size;
    byte[] target = open;
    int at = openBytes;
    long word = pending;
    int bits = pendingBits;
    for (long bit = firstBit; bit < endBit; bit += Bits.WORD) {
      int width = (int) Math.min(Bits.WORD, endBit - bit);
      word |= (Bits.wordAt(source.open, bit) & ((1L << width) - 1)) << bits;
      bits += width;
      Bits.setWord(target, at, word);
      at += bits >>> 3;
      word >>>= bits & ~7;
      bits &= 7;
    }
    Bits.setWord(target, at, word);
    openBytes = at;
    pending = word;
    pendingBits = bits;
  }

  long openBits() {
    return 8L * openBytes + pendingBits;
  }

  // Gaps and lengths are random, so this loop does arithmetic where a branch would be mispredicted.
  private void code(Train train, int first, int end, int step) {
    byte[] target = open;
    int at = openBytes;
    long word = pending;
    int bits = pendingBits;
    int ipId = first == 0 ? train.ipId(0) - step : train.ipId(first - 1);
    for (int i = first; i < end; i++) {
      int gap = train.gap(i);
      int gapBits = 31 - Integer.numberOfLeadingZeros(gap | 1);
      int length = train.length(i);
      int notUsual = -(length ^ usualLength) >>> 31;
      int neither = notUsual & -(length ^ nextUsualLength) >>> 31;
      int lengthClass = notUsual + neither + (neither & (2047 - length) >>> 31);
      int kind =
          (32 - Integer.numberOfLeadingZeros(gap)) | (lengthClass << PacketBlock.LENGTH_SHIFT);
      long belowTopBit = gap & ~(1 << gapBits);
      word |= (belowTopBit | ((long) (length & -neither) << gapBits)) << bits;
      bits += gapBits + ((LENGTH_BITS >>> (8 * lengthClass)) & 0xFF);
      int idStep = (train.ipId(i) - ipId) & 0xFFFF;
      ipId = train.ipId(i);
      if (idStep != step) {
        kind |= PacketBlock.ID_JUMPS;
        Bits.setWord(target, at, word);
        at += bits >>> 3;
        word >>>= bits & ~7;
        word |= (((long) idStep << 7) | Bits.width(idStep)) << (bits & 7);
        bits = (bits & 7) + Bits.width(idStep) + 7;
      }
      Bits.setWord(target, at, word);
      at += bits >>> 3;
      word >>>= bits & ~7;
      bits &= 7;
      kinds[packets + i] = (byte) kind;
    }
    openBytes = at;
    pending = word;
    pendingBits = bits;
  }

  int packets() {
    return packets;
  }

  /** Returns the scratch array, or the larger one that has replaced it. */
  byte[] writeTo(Bits.Out out, ZstdFrames zstd, byte[] scratch) {
    out.number(usualLength);
    out.number(nextUsualLength);
    byte[] compressed = ByteArrays.grow(scratch, packets + packets / 128 + 128, 0);
    out.bytes(compressed, zstd.pack(kinds, packets, compressed));
    out.bytes(open, openBytes + (pendingBits + 7) / 8);
    return compressed;
  }

  void clear() {
    packets = 0;
    openBytes = 0;
    pending = 0;
    pendingBits = 0;
  }

  /** Lets the commonest other length in a sample replace the rarer of the two usual ones. */
  void learnUsualLengths(int[] sample) {
    Int2IntOpenHashMap seen = new Int2IntOpenHashMap(sample.length);
    int best = usualLength;
    int bestCount = 2;
    for (int length : sample) {
      int count = seen.addTo(length, 1) + 1;
      if (count > bestCount && length != usualLength && length != nextUsualLength) {
        best = length;
        bestCount = count;
      }
    }
    if (seen.get(usualLength) < seen.get(nextUsualLength) && bestCount > seen.get(usualLength)) {
      usualLength = best;
    } else if (best != usualLength && bestCount > seen.get(nextUsualLength)) {
      nextUsualLength = best;
    }
  }
}
