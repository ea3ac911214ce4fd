package io.fabricwise.adapters.fpm;

import io.fabricwise.adapters.fpm.FibRoute.Kind;
import io.fabricwise.model.Prefix;
import org.jspecify.annotations.Nullable;

/**
 * One way that a route leads.
 *
 * @param port the interface's index, or null where it does not matter
 */
record NextHop(Kind kind, @Nullable Prefix gateway, @Nullable Integer port) {
  static NextHop of(Kind kind) {
    return new NextHop(kind, null, null);
  }
}
