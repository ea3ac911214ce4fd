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
    /** It leads somewhere that no address names, or wraps the packet in another. */
    UNKNOWN
  }
}
