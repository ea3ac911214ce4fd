package io.fabricwise.rules.forwarding;

import static io.fabricwise.model.Checks.check;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.packet.Header;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The packets from some addresses to others, of some protocols, on some ports. A packet of a
 * protocol without ports, such as ICMP, is on none of the ports that an entry can name.
 *
 * @param from the neighbour whose flow tables sent them, or else empty. Other switches leave it
 *     out, so that the many ways to one switch are traced once from there.
 */
public record HeaderSpace(
    AddressSet sources, AddressSet destinations, Protocols protocols, Ports ports, String from) {
  private static final int MAX_DESCRIPTIONS = 1_024;

  public HeaderSpace {
    check(exists(protocols, ports), "%s has no ports", protocols);
    ports = protocols.havePorts() ? ports : Ports.all();
  }

  /** Of every protocol. */
  public HeaderSpace(Prefix src, Prefix dst, Ports ports) {
    this(src, dst, ports, "");
  }

  /** Of every protocol. */
  public HeaderSpace(Prefix src, Prefix dst, Ports ports, String from) {
    this(AddressSet.of(src), AddressSet.of(dst), Protocols.all(), ports, from);
  }

  public static HeaderSpace all(AddressSet sources, AddressSet destinations) {
    return new HeaderSpace(sources, destinations, Protocols.all(), Ports.all(), "");
  }

  public static HeaderSpace of(Header header) {
    Protocols.One protocol = new Protocols.One(header.protocol());
    return new HeaderSpace(header.src(), header.dst(), Ports.all())
        .withProtocols(protocol)
        .withPorts(protocol.havePorts() ? new Ports.One(header.dstPort()) : Ports.all());
  }

  private static boolean exists(Protocols protocols, Ports ports) {
    return ports instanceof Ports.AllBut || protocols.havePorts();
  }

  /** The same protocols and ports between other addresses. */
  public HeaderSpace between(AddressSet src, AddressSet dst) {
    return src.equals(sources) && dst.equals(destinations)
        ? this
        : new HeaderSpace(src, dst, protocols, ports, from);
  }

  public HeaderSpace between(Prefix src, Prefix dst) {
    return between(AddressSet.of(src), AddressSet.of(dst));
  }

  public HeaderSpace withPorts(Ports other) {
    return new HeaderSpace(sources, destinations, protocols, other, from);
  }

  public HeaderSpace withProtocols(Protocols other) {
    return new HeaderSpace(sources, destinations, other, ports, from);
  }

  HeaderSpace sentBy(String neighbour) {
    return new HeaderSpace(sources, destinations, protocols, ports, neighbour);
  }

  /** Whether it has every protocol and every port. */
  public boolean isEveryService() {
    return protocols.equals(Protocols.all()) && ports.equals(Ports.all());
  }

  /** Those of its packets that are of these protocols and on these ports, if there are any. */
  public Optional<HeaderSpace> within(Protocols someProtocols, Ports somePorts) {
    return protocols
        .intersection(someProtocols)
        .flatMap(
            both ->
                ports
                    .intersection(somePorts)
                    .filter(common -> exists(both, common))
                    .map(common -> new HeaderSpace(sources, destinations, both, common, from)));
  }

  public Optional<HeaderSpace> intersection(HeaderSpace other) {
    return overlaps(other)
        ? between(
                sources.intersection(other.sources).orElseThrow(),
                destinations.intersection(other.destinations).orElseThrow())
            .within(other.protocols, other.ports)
        : Optional.empty();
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
    return from.isEmpty() ? this : sentBy("");
  }

  /** The widest part between two plain prefixes that holds one of its packets. */
  public HeaderSpace around(HeaderSpace packet) {
    return between(sources.prefixAround(packet.src()), destinations.prefixAround(packet.dst()));
  }

  public boolean overlaps(HeaderSpace other) {
    return ports.overlaps(other.ports)
        && destinations.overlaps(other.destinations)
        && sources.overlaps(other.sources)
        && (protocols.equals(other.protocols) || within(other.protocols, other.ports).isPresent());
  }

  /** As parts between plain prefixes, or as one with its exceptions if those would be too many. */
  public List<String> describe() {
    List<String> plain =
        sources
            .prefixes()
            .flatMap(src -> destinations.prefixes().map(dst -> between(src, dst)))
            .limit(MAX_DESCRIPTIONS + 1)
            .map(HeaderSpace::toString)
            .toList();
    return plain.size() > MAX_DESCRIPTIONS ? List.of(toString()) : plain;
  }

  /** A trace compares and hashes these at every step, and a record's own methods are slow. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof HeaderSpace that
            && destinations.equals(that.destinations)
            && sources.equals(that.sources)
            && ports.equals(that.ports)
            && protocols.equals(that.protocols)
            && from.equals(that.from));
  }

  @Override
  public int hashCode() {
    int addresses = 31 * sources.hashCode() + destinations.hashCode();
    return 31 * (31 * (31 * addresses + protocols.hashCode()) + ports.hashCode()) + from.hashCode();
  }

  @Override
  public String toString() {
    return sources
        + " to "
        + destinations
        + (ports.equals(Ports.all()) ? "" : ", " + ports)
        + (protocols.equals(Protocols.all()) ? "" : ", " + protocols);
  }
}
