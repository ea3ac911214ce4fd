package io.fabricwise.adapters.sflow;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.codec.IpPacket;
import io.fabricwise.model.codec.NetworkBytes;
import io.fabricwise.model.packet.Header;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** An sFlow version 5 datagram's samples of IP packets. Counters and other records are skipped. */
record Datagram(Prefix agent, long subAgent, List<Sample> samples) {
  private static final int FLOW_SAMPLE = 1;
  private static final int EXPANDED_FLOW_SAMPLE = 3;
  private static final int PACKET_HEADER = 1;
  private static final int DROP_NOTIFICATION = 5;
  private static final int DISCARDED = 1;

  /**
   * Open vSwitch gives this reason whenever it has not chosen a port yet, as for a packet that it
   * goes on to hash for a select group, or passes to connection tracking.
   */
  private static final int UNKNOWN_REASON = 256;

  /**
   * @param rate how many packets the sample stands for, on average
   */
  record Sample(Header header, long rate, boolean dropped) {}

  static Datagram read(ByteBuffer in) {
    try {
      require(in.getInt() == 5, "not an sFlow version 5 datagram");
      int family = in.getInt();
      require(family == 1 || family == 2, "an sFlow agent has no IP address");
      Prefix agent = NetworkBytes.address(in, family == 2);
      long subAgent = Integer.toUnsignedLong(in.getInt());
      NetworkBytes.skip(in, 8);
      List<Sample> samples = new ArrayList<>();
      for (int left = in.getInt(); left > 0; left--) {
        int format = in.getInt();
        ByteBuffer body = NetworkBytes.take(in, in.getInt());
        if (format == FLOW_SAMPLE || format == EXPANDED_FLOW_SAMPLE) {
          sample(body, format == EXPANDED_FLOW_SAMPLE).ifPresent(samples::add);
        } else if (format == DROP_NOTIFICATION) {
          NetworkBytes.skip(body, 28);
          header(body).ifPresent(header -> samples.add(new Sample(header, 1, true)));
        }
      }
      return new Datagram(agent, subAgent, samples);
    } catch (BufferUnderflowException e) {
      throw new BadInputException("an sFlow datagram is cut short", e);
    }
  }

  private static Optional<Sample> sample(ByteBuffer in, boolean expanded) {
    NetworkBytes.skip(in, expanded ? 12 : 8);
    long rate = Integer.toUnsignedLong(in.getInt());
    NetworkBytes.skip(in, expanded ? 16 : 12);
    int output = in.getInt();
    int kind = expanded ? output : output >>> 30;
    int reason = expanded ? in.getInt() : output & 0x3fffffff;
    return header(in)
        .map(header -> new Sample(header, rate, kind == DISCARDED && reason != UNKNOWN_REASON));
  }

  private static Optional<Header> header(ByteBuffer in) {
    for (int left = in.getInt(); left > 0; left--) {
      int format = in.getInt();
      ByteBuffer record = NetworkBytes.take(in, in.getInt());
      if (format == PACKET_HEADER) {
        return packet(record).map(IpPacket::header);
      }
    }
    return Optional.empty();
  }

  private static Optional<IpPacket> packet(ByteBuffer record) {
    int protocol = NetworkBytes.take(record, 12).getInt();
    ByteBuffer bytes = NetworkBytes.take(record, record.getInt());
    return switch (protocol) {
      case 1 -> IpPacket.inEthernet(bytes);
      case 11, 12 -> IpPacket.bare(bytes);
      default -> Optional.empty();
    };
  }
}
