package io.fabricwise.adapters.fpm;

import static io.fabricwise.model.Checks.require;

import com.google.common.collect.Sets;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A kernel's routes, from {@code ip route save table all}. */
public final class KernelTable {
  private static final int MAGIC = 0x45311224;

  public static final int FIRST_BYTE = MAGIC & 0xff;

  private static final int MAX_MESSAGE_BYTES = 1 << 16;
  private static final int MAX_ROUTES = 100_000;

  /** What ends a listing, in the place of a route's length. */
  private static final int END = 1;

  private final List<RouteMessage> all = new ArrayList<>();

  private KernelTable() {}

  /** Reads one listing, and the four bytes that end it. */
  public static KernelTable read(DataInputStream in) throws IOException {
    require(readInt(in) == MAGIC, "this is not the output of `ip route save`");
    KernelTable table = new KernelTable();
    for (int length = readInt(in); length != END; length = readInt(in)) {
      require(length != 0, "its script is too old: run the one in docs/frr.md");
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
    return table;
  }

  public boolean hasTheRoutesOf(KernelTable other) {
    return all.equals(other.all);
  }

  public boolean hasIpv6() {
    return all.stream().anyMatch(route -> route.prefix().v6());
  }

  /** Whether it lacks an IPv6 route of the other's. */
  public boolean lacksIpv6Of(KernelTable other) {
    return !ipv6().containsAll(other.ipv6());
  }

  /**
   * With the IPv6 routes that it lacks, though the listings on both sides of it have them. A prefix
   * for which it has another route instead did change.
   */
  public KernelTable withSkipped(KernelTable before, KernelTable after) {
    Set<RouteMessage> own = ipv6();
    Set<RouteMessage> later = after.ipv6();
    Set<Prefix> skipped = new HashSet<>();
    Sets.difference(Sets.intersection(before.ipv6(), later), own)
        .forEach(route -> skipped.add(route.prefix()));
    Sets.difference(own, later).forEach(route -> skipped.remove(route.prefix()));
    KernelTable whole = new KernelTable();
    all.stream().filter(route -> !skipped.contains(route.prefix())).forEach(whole.all::add);
    after.all.stream().filter(route -> skipped.contains(route.prefix())).forEach(whole.all::add);
    return whole;
  }

  private Set<RouteMessage> ipv6() {
    return all.stream().filter(route -> route.prefix().v6()).collect(Collectors.toSet());
  }

  public int size() {
    return all.size();
  }

  /** Every route that the kernel heeds, in the kernel's order. */
  List<RouteMessage> all() {
    return all;
  }

  private static int readInt(DataInputStream in) throws IOException {
    return Integer.reverseBytes(in.readInt());
  }

  /** Of several for one prefix, the kernel lists first the one that it prefers. */
  private void add(@Nullable RouteMessage route) {
    if (route != null && !route.isIgnored()) {
      require(all.size() < MAX_ROUTES, "the kernel has over %d routes", MAX_ROUTES);
      all.add(route);
    }
  }
}
