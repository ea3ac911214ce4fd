package io.fabricwise.rules.forwarding;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.packet.Header;
import java.util.List;

/**
 * The packets from some addresses to others, on some ports.
 *
 * @param from the neighbour whose flow tables sent them, or else empty. Other switches leave it
 *     out, so that the many ways to one switch are traced once from there.
 */
public record HeaderSpace(AddressSet sources, AddressSet destinations, Ports ports, String from) {
  private static final int MAX_DESCRIPTIONS = 1_024;

  public HeaderSpace(Prefix src, Prefix dst, Ports ports) {
    this(src, dst, ports, "");
  }

  public HeaderSpace(Prefix src, Prefix dst, Ports ports, String from) {
    this(AddressSet.of(src), AddressSet.of(dst), ports, from);
  }

  public HeaderSpace(AddressSet sources, AddressSet destinations, Ports ports) {
    this(sources, destinations, ports, "");
  }

  public static HeaderSpace of(Header header) {
    return new HeaderSpace(header.src(), header.dst(), new Ports.One(header.dstPort()));
  }

  /** The narrowest prefix that holds all the sources. */
  public Prefix src() {
    return sources.prefix();
  }

  /** The narrowest prefix that holds all the destinations. */
  public Prefix dst() {
    return destinations.prefix();
  }

  /** The same packets, whoever sent them. */
  public HeaderSpace fromAnyone() {
    return new HeaderSpace(sources, destinations, ports);
  }

  /** The widest part between two plain prefixes that holds one of its packets. */
  public HeaderSpace around(HeaderSpace packet) {
    return new HeaderSpace(
        sources.prefixAround(packet.src()), destinations.prefixAround(packet.dst()), ports, from);
  }

  public boolean overlaps(HeaderSpace other) {
    return ports.overlaps(other.ports)
        && destinations.overlaps(other.destinations)
        && sources.overlaps(other.sources);
  }

  /** As parts between plain prefixes, or as one with its exceptions if those would be too many. */
  public List<String> describe() {
    List<String> plain =
        sources
            .prefixes()
            .flatMap(src -> destinations.prefixes().map(dst -> new HeaderSpace(src, dst, ports)))
            .limit(MAX_DESCRIPTIONS + 1)
            .map(HeaderSpace::toString)
            .toList();
    return plain.size() > MAX_DESCRIPTIONS ? List.of(toString()) : plain;
  }

  @Override
  public String toString() {
    return sources + " to " + destinations + (ports.equals(Ports.all()) ? "" : ", " + ports);
  }
}
