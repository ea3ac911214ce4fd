package io.fabricwise.model.packet;

import com.google.common.collect.ImmutableBiMap;
import com.google.common.primitives.Ints;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;

/** The numbers and names of IP protocols, as IANA assigns them. */
public final class IpProtocol {
  /** In an entry, as in a Linux filter: every protocol. */
  public static final int ANY = 0;

  public static final int ICMP = 1;
  public static final int TCP = 6;
  public static final int UDP = 17;
  public static final int ICMPV6 = 58;
  public static final int LAST = 255;

  private static final ImmutableBiMap<String, Integer> NUMBERS =
      ImmutableBiMap.of(
          "ICMP", ICMP, "TCP", TCP, "UDP", UDP, "GRE", 47, "ESP", 50, "ICMPV6", ICMPV6, "SCTP",
          132);

  /** With DCCP, SCTP and UDP-Lite. */
  private static final Set<Integer> WITH_PORTS = Set.of(TCP, UDP, 33, 132, 136);

  private IpProtocol() {}

  /** A {@link #name} in any case, or a number up to 255. */
  public static OptionalInt parse(String text) {
    String word = text.strip().toUpperCase(Locale.ROOT);
    Integer number = NUMBERS.getOrDefault(word, Ints.tryParse(word.replace("PROTOCOL ", "")));
    return number == null || number < ANY || number > LAST
        ? OptionalInt.empty()
        : OptionalInt.of(number);
  }

  /** Such as {@code TCP}, or {@code protocol 89}. */
  public static String name(int number) {
    return NUMBERS.inverse().getOrDefault(number, "protocol " + number);
  }

  public static boolean hasPorts(int number) {
    return WITH_PORTS.contains(number);
  }
}
