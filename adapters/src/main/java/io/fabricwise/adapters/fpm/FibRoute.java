package io.fabricwise.adapters.fpm;

import io.fabricwise.model.Prefix;
import java.util.List;

/**
 * One route of the main table.
 *
 * @param protocol {@code connected}, {@code static}, {@code bgp}, {@code kernel}, {@link #LINKDOWN}
 *     or {@code other}
 * @param gateways the next hops' addresses, if it forwards
 */
public record FibRoute(String protocol, Kind kind, List<Prefix> gateways) {
  /** In the place of the protocol of a route that the kernel uses though it has no carrier. */
  public static final String LINKDOWN = "linkdown";

  public enum Kind {
    FORWARD,
    /** The destination is on one of the router's own subnets. */
    CONNECTED,
    DISCARD,
    /** No address names where it leads, it wraps the packet, or its group may be broken. */
    UNKNOWN
  }
}
