package io.fabricwise.diagnosis.loss.counts;

import com.google.common.collect.Lists;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.Inventory;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.packet.IpProtocol;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import io.fabricwise.rules.forwarding.Protocols;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The probes between two racks. They stand in where the switches keep no counts, report no drops,
 * and speak only for their own headers.
 *
 * @param setups how the inventory describes each rack's probe, by rack
 * @param byAddresses whether a switch may choose their path by their addresses alone
 */
public record Probes(
    String sender,
    String receiver,
    List<HeaderSpace> headers,
    SortedMap<Integer, String> setups,
    boolean byAddresses) {

  private static final Protocols UDP = new Protocols.One(IpProtocol.UDP);

  /** Real switches spread a few dozen flows unevenly, so a path may take this much more. */
  private static final double UNEVEN = 0.3;

  /** Chance alone goes this many standard deviations beyond a share once in 30,000 intervals. */
  static final int DEVIATIONS = 4;

  /** The prober takes turns over so many, each of which is another flow. */
  public static final int SOURCE_PORTS = 64;

  /** So many take every way that any of them takes, since they use 64 source ports in turn. */
  static final long EVERY_WAY = 100;

  public static Optional<Probes> between(Inventory inventory, RackPair pair) {
    List<List<Tuple>> ends = inventory.probes(pair);
    List<HeaderSpace> headers = new ArrayList<>();
    for (List<Tuple> both : Lists.cartesianProduct(ends)) {
      Tuple from = both.getFirst();
      Tuple to = both.getLast();
      if (!new Value.Bool(false).equals(from.find("sends"))
          && from.prefix("address").v6() == to.prefix("address").v6()) {
        Ports port = new Ports.One((int) to.number("port"));
        headers.add(
            new HeaderSpace(from.prefix("address"), to.prefix("address"), port).withProtocols(UDP));
      }
    }
    if (headers.isEmpty()) {
      return Optional.empty();
    }
    SortedMap<Integer, String> setups = new TreeMap<>();
    for (List<Tuple> end : ends) {
      Tuple any = end.getFirst();
      setups.put((int) any.number("rack"), Objects.toString(any.find("setup"), ""));
    }
    boolean byAddresses =
        ends.stream()
            .anyMatch(end -> new Value.Bool(true).equals(end.getFirst().find("by_addresses")));
    return Optional.of(
        new Probes(device(ends.getFirst()), device(ends.getLast()), headers, setups, byAddresses));
  }

  private static String device(List<Tuple> probe) {
    return probe.getFirst().text("device");
  }

  /** The most of the probes that a leak can lose at some moment of {@code [from, to]}. */
  double mostLostTo(Leak leak, long from, long to) {
    return exposure(List.of(leak), from, to, false).share();
  }

  /** The most of very many probes that these leaks can lose together in {@code [from, to]}. */
  double mostLostInTheLongRun(List<Leak> leaks, long from, long to) {
    // Some sources have one port more than the others.
    double ports =
        (double) SOURCE_PORTS / headers.stream().map(HeaderSpace::src).distinct().count();
    return Math.min(1, exposure(leaks, from, to, true).share() * Math.ceil(ports) / ports);
  }

  /** The most of so many probes that these leaks can lose together in {@code [from, to]}. */
  long mostLostTo(List<Leak> leaks, long from, long to, long sent, boolean someArrived) {
    Exposure exposure = exposure(leaks, from, to, someArrived);
    double share = exposure.share();
    // Each probe draws its addresses, so those of a second are not spread evenly.
    double chance = exposure.byHeaders() ? DEVIATIONS * Math.sqrt(sent * share * (1 - share)) : 0;
    return Math.min(sent, (long) Math.ceil(sent * share + chance));
  }

  /**
   * @param byHeaders whether some leak can take only the probes with certain addresses
   */
  private record Exposure(double share, boolean byHeaders) {}

  /**
   * @param someArrived whether to allow for the luck of a few flows, of which one path in two can
   *     take all but one. That it takes all is too rare to pass over a total loss for it.
   */
  private Exposure exposure(List<Leak> leaks, long from, long to, boolean someArrived) {
    double ofAll = 0;
    Set<HeaderSpace> exposed = new LinkedHashSet<>();
    for (Leak leak : leaks) {
      double most = 0;
      for (PathHistory.Phase phase :
          leak.path().during(Math.max(from, leak.from()), Math.min(to, leak.to() - 1))) {
        List<Branch> taking =
            phase.failing().stream().filter(branch -> branch.site().equals(leak.site())).toList();
        for (Branch branch : taking) {
          List<HeaderSpace> met = headers.stream().filter(branch.headers()::overlaps).toList();
          if (met.size() == headers.size()
              && branch.headers().equals(leak.path().flow().headers())) {
            // A host sends all its probes to one gateway, though its rack may have two.
            double share = Math.min(1, leak.path().mostLostAt(leak.site(), phase));
            double luck =
                someArrived ? DEVIATIONS * Math.sqrt(share * (1 - share) / headers.size()) : 0;
            most = Math.max(most, share + Math.max(UNEVEN, luck));
          } else {
            exposed.addAll(met);
          }
        }
      }
      ofAll += most;
    }
    double part = exposed.stream().mapToDouble(this::shareOf).sum();
    return new Exposure(Math.min(1, part + (1 - part) * ofAll), !exposed.isEmpty());
  }

  /** The sources take turns, and each spreads its probes over the addresses of its family. */
  private double shareOf(HeaderSpace header) {
    long sources = headers.stream().map(HeaderSpace::src).distinct().count();
    return 1.0 / sources / headers.stream().filter(each -> each.src().equals(header.src())).count();
  }
}
