package io.fabricwise.simulator.capture;

import io.fabricwise.model.Prefix;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Writes the two file formats. Each frame is said to have had 1,000 bytes more on the wire. */
final class Captures {
  private static final long SECOND = 1_800_000_000;

  record Frame(int micros, byte[] bytes) {}

  private Captures() {}

  /** An Ethernet frame with a VLAN tag, from port 40,000. */
  static Frame frame(int micros, String from, String to, int protocol, int port, int id) {
    Prefix src = Prefix.parse(from);
    Prefix dst = Prefix.parse(to);
    ByteBuffer out = ByteBuffer.allocate(100).put(new byte[12]).putInt(0x8100_0005);
    if (src.v6()) {
      out.putShort((short) 0x86dd).putInt(6 << 28).putInt(8 << 16 | protocol << 8 | 64);
      out.putLong(src.high()).putLong(src.low()).putLong(dst.high()).putLong(dst.low());
    } else {
      out.putShort((short) 0x0800)
          .putInt(0x4500_001c)
          .putInt(id << 16)
          .putInt(64 << 24 | protocol << 16);
      out.putInt(src.v4Address()).putInt(dst.v4Address());
    }
    return new Frame(micros, written(out.putInt(40_000 << 16 | port).putInt(0)));
  }

  static byte[] pcap(ByteOrder order, List<Frame> frames) {
    ByteBuffer out = ByteBuffer.allocate(1 << 20).order(order);
    out.putInt(0xa1b2c3d4)
        .putShort((short) 2)
        .putShort((short) 4)
        .putLong(0)
        .putInt(65_535)
        .putInt(1);
    for (Frame frame : frames) {
      out.putInt((int) SECOND + frame.micros() / 1_000_000).putInt(frame.micros() % 1_000_000);
      out.putInt(frame.bytes().length).putInt(frame.bytes().length + 1000).put(frame.bytes());
    }
    return written(out);
  }

  /** With times in nanoseconds from an offset, in packet blocks of type 6 or the older 2. */
  static byte[] pcapng(ByteOrder order, int blockType, List<Frame> frames) {
    ByteBuffer out = ByteBuffer.allocate(1 << 20).order(order);
    out.putInt(0x0a0d0d0a)
        .putInt(28)
        .putInt(0x1a2b3c4d)
        .putShort((short) 1)
        .putShort((short) 0)
        .putLong(-1)
        .putInt(28);
    out.putInt(1).putInt(44).putShort((short) 1).putShort((short) 0).putInt(0);
    out.putShort((short) 14).putShort((short) 8).putLong(60);
    out.putShort((short) 9).putShort((short) 1).put(new byte[] {9, 0, 0, 0}).putInt(0).putInt(44);
    for (Frame frame : frames) {
      byte[] padded = Arrays.copyOf(frame.bytes(), (frame.bytes().length + 3) & ~3);
      long nanos = (SECOND - 60) * 1_000_000_000 + frame.micros() * 1000L;
      out.putInt(blockType)
          .putInt(32 + padded.length)
          .putInt(0)
          .putInt((int) (nanos >> 32))
          .putInt((int) nanos);
      out.putInt(frame.bytes().length)
          .putInt(frame.bytes().length + 1000)
          .put(padded)
          .putInt(32 + padded.length);
    }
    return written(out);
  }

  private static byte[] written(ByteBuffer out) {
    byte[] bytes = new byte[out.position()];
    out.get(0, bytes);
    return bytes;
  }
}
