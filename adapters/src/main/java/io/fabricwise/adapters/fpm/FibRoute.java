package io.fabricwise.adapters.fpm;

import io.fabricwise.model.Prefix;
import java.util.List;

/**
 * One route of the main table.
 *
 * @param protocol {@code connected}, {@code static}, {@code bgp}, {@code kernel} or {@code other}
 * @param gateways the next hops' addresses, if it forwards
 */
public record FibRoute(String protocol, Kind kind, List<Prefix> gateways) {
  public enum Kind {
    FORWARD,
    /** The destination is on one of the router's own subnets. */
    CONNECTED,
    DISCARD,
    /** No address names where it leads, it wraps the packet, or its group may be broken. */
    UNKNOWN
  }
}
