package io.fabricwise.adapters.openflow;

import io.fabricwise.model.Prefix;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The packets that a flow applies to.
 *
 * @param inPort a port's number or name; empty for any
 * @param rest the conditions that cannot be modelled
 */
record Match(
    String inPort,
    int ethType,
    @Nullable Prefix src,
    @Nullable Prefix dst,
    int protocol,
    int port,
    List<String> rest) {
  static final int ANY = -1;
  static final int IPV4 = 0x0800;
  static final int ARP = 0x0806;
  static final int IPV6 = 0x86dd;
  static final int TCP = 6;
  static final int UDP = 17;
  static final int SCTP = 132;

  private static final List<Prefix> ON_LINK =
      List.of(Prefix.parse("ff00::/8"), Prefix.parse("fe80::/10"));

  static final class Builder {
    String inPort = "";
    int ethType = ANY;
    @Nullable Prefix src;
    @Nullable Prefix dst;
    int protocol = ANY;
    int port = ANY;
    final SortedSet<String> rest = new TreeSet<>();

    Match build() {
      return new Match(
          inPort, ethType, narrowing(src), narrowing(dst), protocol, port, List.copyOf(rest));
    }

    private static @Nullable Prefix narrowing(@Nullable Prefix prefix) {
      return prefix == null || prefix.length() == 0 ? null : prefix;
    }
  }

  /** Whether it takes ARP, or IPv6's equivalent, by which hosts find each other. */
  boolean mayMatchNeighbourDiscovery() {
    return ethType == ANY
        || ethType == ARP
        || (ethType == IPV6 && (dst == null || ON_LINK.stream().anyMatch(dst::overlaps)));
  }

  Match onPort(String other) {
    return new Match(other, ethType, src, dst, protocol, port, rest);
  }

  /** Much as ovs-ofctl prints it. Two matches have the same text only if they are equal. */
  @Override
  public String toString() {
    List<String> words = new ArrayList<>();
    String version = ethType == IPV6 ? "6" : "";
    if (ethType != IPV4 && ethType != IPV6 && ethType != ANY) {
      words.add("dl_type=0x" + Integer.toHexString(ethType));
    } else if (protocol == TCP || protocol == UDP) {
      words.add((protocol == TCP ? "tcp" : "udp") + version);
    } else if (ethType != ANY) {
      words.add(ethType == IPV6 ? "ipv6" : "ip");
    }
    add(words, protocol != ANY && protocol != TCP && protocol != UDP, "nw_proto=", protocol);
    add(words, !inPort.isEmpty(), "in_port=", inPort);
    add(words, src != null, ethType == IPV6 ? "ipv6_src=" : "nw_src=", src);
    add(words, dst != null, ethType == IPV6 ? "ipv6_dst=" : "nw_dst=", dst);
    add(words, port != ANY, "tp_dst=", port);
    words.addAll(rest);
    return words.isEmpty() ? "any" : String.join(",", words);
  }

  private static void add(
      List<String> words, boolean present, String name, @Nullable Object value) {
    if (present) {
      words.add(name + value);
    }
  }
}
