package io.fabricwise.recorder.store.block;

import static java.lang.Long.rotateRight;

import com.google.common.hash.Hashing;

/**
 * FarmHash's Fingerprint64, which is part of the stored format. Guava's makes two arrays for each
 * record, on the thread that all recording waits for, so the common lengths are computed here.
 */
final class Fingerprint {
  private static final long K0 = 0xc3a5c85c97cb3127L;
  private static final long K1 = 0xb492b66fbe98f273L;
  private static final long K2 = 0x9ae16a3b2f90404fL;
  private static final int CHUNK_BYTES = 64;

  private Fingerprint() {}

  static long of(byte[] bytes, int from, int to) {
    return to - from > CHUNK_BYTES
        ? ofChunks(bytes, from, to)
        : Hashing.farmHashFingerprint64().hashBytes(bytes, from, to - from).asLong();
  }

  /** The names are those of {@code farmhashna::Hash64}. */
  private static long ofChunks(byte[] bytes, int from, int to) {
    long seed = 81;
    long x = seed * K2 + word(bytes, from);
    long y = seed * K1 + 113;
    long z = shiftMix(y * K2 + 113) * K2;
    long v0 = 0;
    long v1 = 0;
    long w0 = 0;
    long w1 = 0;
    long mul = K1;
    long times = 1;
    for (int at = from; ; at += CHUNK_BYTES) {
      boolean last = to - at <= CHUNK_BYTES;
      if (last) {
        at = to - CHUNK_BYTES;
        mul = K1 + ((z & 0xFF) << 1);
        times = 9;
        w0 += (to - from - 1) & (CHUNK_BYTES - 1);
        v0 += w0;
        w0 += v0;
      }
      long second = word(bytes, at + 8);
      long third = word(bytes, at + 16);
      long fourth = word(bytes, at + 24);
      long sixth = word(bytes, at + 40);
      long seventh = word(bytes, at + 48);
      long eighth = word(bytes, at + 56);
      long nextZ = (rotateRight(x + y + v0 + second, 37) * mul) ^ (w1 * times);
      y = rotateRight(y + v1 + seventh, 42) * mul + v0 * times + sixth;
      x = rotateRight(z + w0, 33) * mul;
      z = nextZ;

      long a = v1 * mul + word(bytes, at);
      v1 = rotateRight(z + w0 + a + fourth, 21) + rotateRight(a + second + third, 44) + a;
      v0 = a + second + third + fourth;
      a = x + w1 + word(bytes, at + 32);
      w1 = rotateRight(y + third + a + eighth, 21) + rotateRight(a + sixth + seventh, 44) + a;
      w0 = a + sixth + seventh + eighth;
      if (last) {
        return mix(mix(v0, w0, mul) + shiftMix(y) * K0 + z, mix(v1, w1, mul) + x, mul);
      }
    }
  }

  private static long word(byte[] bytes, int at) {
    return (long) RowPattern.WORDS.get(bytes, at);
  }

  private static long shiftMix(long value) {
    return value ^ (value >>> 47);
  }

  private static long mix(long u, long v, long mul) {
    return shiftMix((v ^ shiftMix((u ^ v) * mul)) * mul) * mul;
  }
}
