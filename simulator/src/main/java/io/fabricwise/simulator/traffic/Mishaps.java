package io.fabricwise.simulator.traffic;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Match;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioException;
import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.scenario.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** What happens to packets with no change to any table: silent drops, and sources that stop. */
final class Mishaps {
  private record Mishap(
      Span span, List<Prefix> src, List<Prefix> dst, BitSet devices, double share) {
    boolean hits(double seconds, Prefix from, Prefix to) {
      return span.contains(seconds) && covers(src, from) && covers(dst, to);
    }

    private static boolean covers(List<Prefix> prefixes, Prefix addresses) {
      for (Prefix prefix : prefixes) {
        if (prefix.overlaps(addresses)) {
          return true;
        }
      }
      return false;
    }
  }

  private final Scenario scenario;
  private final Fabric fabric;
  private final List<Mishap> drops = new ArrayList<>();
  private final List<Mishap> stops = new ArrayList<>();
  private final BitSet dropping = new BitSet();

  Mishaps(Scenario scenario, Fabric fabric) {
    this.scenario = scenario;
    this.fabric = fabric;
    for (Change change : scenario.changes()) {
      if (change.action() instanceof Change.SilentDrop drop) {
        var devices = new BitSet();
        fabric.matching(drop.devices()).forEach(devices::set);
        if (devices.isEmpty()) {
          throw new ScenarioException(
              "change '" + change.id() + "': no switch matches " + drop.devices());
        }
        dropping.or(devices);
        drops.add(
            new Mishap(
                change.span(), prefixes(drop.src()), prefixes(drop.dst()), devices, drop.share()));
      } else if (change.action() instanceof Change.TrafficStop stop) {
        stops.add(
            new Mishap(change.span(), prefixes(stop.src()), prefixes(stop.dst()), new BitSet(), 1));
      }
    }
  }

  private List<Prefix> prefixes(Match match) {
    if (!(match instanceof Match.NamedSet(String name))) {
      return fabric.prefixes(match);
    }
    List<Prefix> members = new ArrayList<>();
    for (Change change : scenario.changes()) {
      if (change.action() instanceof Change.WriteLine line
          && line.statement() instanceof Statement.SetMember member
          && member.set().equals(name)) {
        members.addAll(fabric.prefixes(member.member()));
      }
    }
    return members;
  }

  /** The moments at which a mishap begins or ends. */
  DoubleStream edges() {
    return Stream.concat(drops.stream(), stops.stream())
        .flatMapToDouble(mishap -> DoubleStream.of(mishap.span().from(), mishap.span().to()));
  }

  boolean stopped(RackPair pair, double seconds) {
    for (Mishap stop : stops) {
      if (stop.hits(seconds, Addresses.rack(pair.src()), Addresses.rack(pair.dst()))) {
        return true;
      }
    }
    return false;
  }

  /** Whether any packet can vanish. */
  boolean mayLose() {
    return !drops.isEmpty() || scenario.traffic().backgroundLoss() > 0;
  }

  /** The chance that a packet of the journey's flow vanishes at this hop. */
  double lossAt(Journey journey, int hop, double seconds) {
    double background = scenario.traffic().backgroundLoss();
    double kept = background == 0 ? 1 : 1 - background / journey.wholeLength();
    int device = journey.switchAt(hop);
    if (dropping.get(device)) {
      for (Mishap drop : drops) {
        if (drop.devices().get(device)
            && drop.hits(seconds, Prefix.v4(journey.src(), 32), Prefix.v4(journey.dst(), 32))) {
          kept *= 1 - drop.share();
        }
      }
    }
    return 1 - kept;
  }
}
