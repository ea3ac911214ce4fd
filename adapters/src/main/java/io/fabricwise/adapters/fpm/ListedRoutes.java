package io.fabricwise.adapters.fpm;

import static io.fabricwise.adapters.fpm.RouteMessage.LOCAL_TABLE;
import static io.fabricwise.adapters.fpm.RouteMessage.MAIN_TABLE;

import com.google.common.collect.Sets;
import io.fabricwise.model.Prefix;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a kernel's listings into the changes between them. */
final class ListedRoutes {
  private static final Prefix LOCALHOST = Prefix.parse("127.0.0.0/8");
  private static final Prefix LOCALHOST_V6 = Prefix.parse("::1");

  private record Slot(int table, Prefix prefix, @Nullable Prefix source) {
    static Slot of(RouteMessage route) {
      return new Slot(route.table(), route.prefix(), route.source());
    }

    Stream<Slot> andWider() {
      return IntStream.rangeClosed(0, prefix.length())
          .mapToObj(length -> new Slot(table, prefix.withLength(length), source));
    }
  }

  private Map<Slot, RouteMessage> preferred = Map.of();

  /** A route that has changed goes and comes. */
  void advance(KernelTable listing, Consumer<RouteMessage> gone, Consumer<RouteMessage> come) {
    Map<Slot, RouteMessage> before = preferred;
    preferred = preferredIn(listing);
    lacking(before, preferred, gone);
    lacking(preferred, before, come);
  }

  Stream<Prefix> changedBy(KernelTable listing) {
    return Sets.symmetricDifference(preferred.entrySet(), preferredIn(listing).entrySet()).stream()
        .map(route -> route.getKey().prefix());
  }

  private static void lacking(
      Map<Slot, RouteMessage> one, Map<Slot, RouteMessage> other, Consumer<RouteMessage> each) {
    one.forEach(
        (slot, route) -> {
          if (!route.equals(other.get(slot))) {
            each.accept(route);
          }
        });
  }

  /** An address of the router's own comes before any route to it. */
  private static Map<Slot, RouteMessage> preferredIn(KernelTable listing) {
    Map<Slot, RouteMessage> best = new LinkedHashMap<>();
    for (RouteMessage route : listing.all()) {
      Prefix prefix = route.prefix();
      if (route.table() != LOCAL_TABLE) {
        best.putIfAbsent(Slot.of(route), route);
      } else if (route.isOwnAddress()
          && !LOCALHOST.contains(prefix)
          && !LOCALHOST_V6.equals(prefix)) {
        best.put(new Slot(MAIN_TABLE, prefix, null), route);
      }
    }
    settleThoseWithoutCarrier(best, listing);
    return best;
  }

  /**
   * Linux goes on using a route without carrier. That is as good as none, unless it hides another,
   * whose packets it then discards.
   */
  private static void settleThoseWithoutCarrier(Map<Slot, RouteMessage> best, KernelTable listing) {
    if (best.values().stream().noneMatch(RouteMessage::hasNoCarrier)) {
      return;
    }
    Set<Slot> live =
        listing.all().stream()
            .filter(route -> !route.hasNoCarrier())
            .map(Slot::of)
            .collect(Collectors.toSet());
    best.values()
        .removeIf(
            route -> route.hasNoCarrier() && Slot.of(route).andWider().noneMatch(live::contains));
    best.replaceAll((_, route) -> route.hasNoCarrier() ? route.discarding() : route);
  }
}
