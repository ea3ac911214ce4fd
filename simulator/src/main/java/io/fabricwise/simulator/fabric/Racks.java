package io.fabricwise.simulator.fabric;

import io.fabricwise.model.Prefix;
import io.fabricwise.simulator.scenario.Bug;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Match;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Statement;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The racks that a scenario's matches and changes ever cover, in whole or in part. */
public final class Racks {
  private final Fabric fabric;
  private final List<Change> changes;

  public Racks(Scenario scenario, Fabric fabric) {
    this.fabric = fabric;
    changes = scenario.changes();
  }

  public BitSet of(Match match) {
    return of(match, new HashSet<>());
  }

  private BitSet of(Match match, Set<String> openSets) {
    var racks = new BitSet();
    switch (match) {
      case Match.Any _ -> racks.set(0, fabric.racks());
      case Match.Pod(int pod) ->
          racks.set(fabric.firstRack(pod), fabric.firstRack(pod) + fabric.racksIn(pod));
      case Match.Rack rack -> racks.set(rack.rack());
      case Match.NamedSet(String name) -> {
        if (openSets.add(name)) {
          for (Change change : changes) {
            if (change.action() instanceof Change.WriteLine line
                && line.statement() instanceof Statement.SetMember member
                && member.set().equals(name)) {
              racks.or(of(member.member(), openSets));
            }
          }
        }
      }
    }
    return racks;
  }

  /** A match that covers the prefix. */
  public static Match around(Prefix prefix) {
    int rack = Addresses.rackOf(prefix.v4Address());
    return prefix.length() >= 24 && rack >= 0 ? Match.rack(rack) : Match.ANY;
  }

  /** The racks that any change names as a destination. */
  public BitSet named() {
    var racks = new BitSet();
    changes.forEach(change -> destination(change.action()).map(this::of).ifPresent(racks::or));
    return racks;
  }

  private static Optional<Match> destination(Change.Action action) {
    return switch (action) {
      case Change.WriteLine line -> destination(line.statement());
      case Change.Deploy deploy -> deploy.bug().flatMap(Racks::destination);
      case Change.SilentDrop drop -> Optional.of(drop.dst());
      case Change.TrafficStop stop -> Optional.of(stop.dst());
      case Change.AddRack added -> Optional.of(Match.rack(added.rack()));
      case Change.RemoveLine _, Change.Failover _, Change.LinkDown _, Change.SwitchDown _ ->
          Optional.empty();
    };
  }

  private static Optional<Match> destination(Bug bug) {
    return switch (bug.effect()) {
      case Bug.OmitsRoute omits -> Optional.of(omits.dst());
      case Bug.WrongNextHop wrong -> Optional.of(wrong.dst());
      case Bug.WidensMatch wider -> Optional.of(wider.dst());
      case Bug.KeepsDeadMember _, Bug.ReplaysRemovedLine _, Bug.Rewrite _ -> Optional.empty();
    };
  }

  private static Optional<Match> destination(Statement statement) {
    return switch (statement) {
      case Statement.Acl acl -> Optional.of(acl.dst()).filter(_ -> acl.meetsTraffic());
      case Statement.Route route -> Optional.of(route.dst());
      case Statement.Qos qos -> Optional.of(qos.dst());
      case Statement.Mirror mirror -> Optional.of(mirror.dst());
      case Statement.Comment comment -> Optional.of(comment.dst());
      case Statement.Announce announce -> Optional.of(Match.rack(announce.rack()));
      case Statement.Nat nat -> Optional.of(around(nat.dst()));
      case Statement.Vip vip -> Optional.of(around(vip.address()));
      case Statement.SetMember _,
          Statement.Drain _,
          Statement.Shutdown _,
          Statement.ImportRoutes _ ->
          Optional.empty();
    };
  }
}
