package io.fabricwise.rules.forwarding;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.packet.Header;

/**
 * The packets from one prefix to another, on some ports.
 *
 * @param from the neighbour whose flow tables sent them, or else empty. Other switches leave it
 *     out, so that the many ways to one switch are traced once from there.
 */
public record HeaderSpace(Prefix src, Prefix dst, Ports ports, String from) {
  public HeaderSpace(Prefix src, Prefix dst, Ports ports) {
    this(src, dst, ports, "");
  }

  public static HeaderSpace of(Header header) {
    return new HeaderSpace(header.src(), header.dst(), new Ports.One(header.dstPort()));
  }

  public boolean overlaps(HeaderSpace other) {
    return src.overlaps(other.src) && dst.overlaps(other.dst) && ports.overlaps(other.ports);
  }

  @Override
  public String toString() {
    return src + " to " + dst + (ports.equals(Ports.all()) ? "" : ", " + ports);
  }
}
