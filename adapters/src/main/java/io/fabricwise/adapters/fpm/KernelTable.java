package io.fabricwise.adapters.fpm;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.adapters.fpm.NextHops.Direct;
import io.fabricwise.adapters.fpm.NextHops.Hop;
import io.fabricwise.adapters.fpm.NextHops.Ids;
import io.fabricwise.adapters.fpm.NextHops.Port;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A kernel's routes, from {@code ip route save table all}. A listing either stands alone as the
 * router's table, or corrects FPM: FRR 10 does not always say where the kernel's own routes lead,
 * nor that they have gone, nor that a link has left its groups.
 */
public final class KernelTable {
  private static final int MAGIC = 0x45311224;

  /** No FPM frame begins with it. */
  public static final int FIRST_BYTE = MAGIC & 0xff;

  private static final int MAX_MESSAGE_BYTES = 1 << 16;
  private static final int MAX_ROUTES = 100_000;

  // What ends a listing, in the place of a route's length.
  private static final int END_BESIDE_FPM = 0;
  private static final int END_ALONE = 1;

  private final Map<Prefix, List<Hop>> routes = new HashMap<>();
  private final Map<Hop, List<Hop>> groups = new HashMap<>();
  private final Set<Integer> portsInUse = new HashSet<>();
  private final List<RouteMessage> all = new ArrayList<>();
  private boolean standsAlone;

  private KernelTable() {}

  /** Reads one listing, and the four bytes that end it. */
  public static KernelTable read(DataInputStream in) throws IOException {
    require(readInt(in) == MAGIC, "this is not the output of `ip route save`");
    KernelTable table = new KernelTable();
    int length = readInt(in);
    for (; length != END_BESIDE_FPM && length != END_ALONE; length = readInt(in)) {
      require(length >= 16 && length <= MAX_MESSAGE_BYTES, "a route cannot have %d bytes", length);
      byte[] rest = new byte[length - 4];
      in.readFully(rest);
      try {
        table.add(
            RouteMessage.read(ByteBuffer.wrap(rest).order(ByteOrder.LITTLE_ENDIAN).position(12)));
      } catch (BufferUnderflowException e) {
        throw new BadInputException("a kernel's route is cut short", e);
      }
    }
    table.standsAlone = length == END_ALONE;
    require(
        !table.standsAlone || table.all.size() <= MAX_ROUTES,
        "the kernel has over %d routes",
        MAX_ROUTES);
    return table;
  }

  /** Whether the router's table is to be taken from this, with no wait for FPM. */
  public boolean standsAlone() {
    return standsAlone;
  }

  public boolean hasTheRoutesOf(KernelTable other) {
    return all.size() <= MAX_ROUTES && all.equals(other.all);
  }

  public int size() {
    return all.size();
  }

  /** Every route that the kernel heeds, of a listing that stands alone, in the kernel's order. */
  List<RouteMessage> all() {
    return all;
  }

  private static int readInt(DataInputStream in) throws IOException {
    return Integer.reverseBytes(in.readInt());
  }

  /** Of several for one prefix, the kernel lists first the one that it prefers. */
  private void add(@Nullable RouteMessage route) {
    if (route == null || route.isIgnored()) {
      return;
    }
    if (all.size() <= MAX_ROUTES) {
      all.add(route);
    }
    if (route.hasNoCarrier()) {
      return;
    }
    boolean main = route.table() == RouteMessage.MAIN_TABLE;
    if (route.source() == null && (main || route.isOwnAddress()) && !route.isDaemons()) {
      routes.putIfAbsent(route.prefix(), route.inlineHops());
    }
    if (route.id() != null
        && route.inlineHops().stream()
            .allMatch(hop -> hop instanceof Direct direct && direct.gateway() != null)) {
      groups.put(new Ids(List.of(route.id()), false), route.inlineHops());
    }
    for (Hop hop : route.inlineHops()) {
      if (main && hop instanceof Direct(_, _, Port(int index, _))) {
        portsInUse.add(index);
      }
    }
    require(
        routes.size() + groups.size() + portsInUse.size() <= MAX_ROUTES,
        "the kernel has over %d routes of its own",
        MAX_ROUTES);
  }

  /** The indexes of the interfaces that have carrier, and a route of any kind. */
  Set<Integer> portsInUse() {
    return portsInUse;
  }

  /** What is in a numbered group. None if no route shows it. */
  List<Hop> members(Hop group) {
    return groups.getOrDefault(group, List.of());
  }

  boolean hasTheNextHopsOf(KernelTable other) {
    return portsInUse.equals(other.portsInUse) && groups.equals(other.groups);
  }

  /** None if it has no such route. */
  List<Hop> hops(Prefix prefix) {
    return routes.getOrDefault(prefix, List.of());
  }

  Set<Prefix> prefixes() {
    return routes.keySet();
  }
}
