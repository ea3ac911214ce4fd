package io.fabricwise.adapters.bmp;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;

/** What a BMP message says of IPv4 unicast in the default instance. Its time is not trusted. */
public sealed interface BmpMessage {
  int MAX_BYTES = 1 << 20;

  /**
   * @param id the peer's BGP identifier
   */
  record PeerUp(Prefix peer, Prefix local, int id) implements BmpMessage {}

  /**
   * @param peer 0.0.0.0 if FRR forgot it first, as it does when an unnumbered link goes down
   * @param id 0 unless the session was up
   */
  record PeerDown(Prefix peer, int id) implements BmpMessage {}

  /**
   * @param accepted whether this is after inbound policy, and not before
   */
  record Update(
      Prefix peer,
      boolean accepted,
      List<Prefix> withdrawn,
      List<Prefix> announced,
      List<Long> asPath)
      implements BmpMessage {}

  record Other() implements BmpMessage {}

  static BmpMessage read(DataInputStream in) throws IOException {
    require(in.readUnsignedByte() == 3, "this is not BMP version 3");
    int length = in.readInt();
    require(length >= 6 && length <= MAX_BYTES, "a BMP message cannot have %d bytes", length);
    byte[] rest = new byte[length - 5];
    in.readFully(rest);
    try {
      return BmpDecoder.decode(ByteBuffer.wrap(rest));
    } catch (BufferUnderflowException e) {
      throw new BadInputException("a BMP message is cut short", e);
    }
  }
}
