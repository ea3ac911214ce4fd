package io.fabricwise.recorder.cluster;

import static io.fabricwise.model.Times.SECOND;
import static java.util.Objects.requireNonNull;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.ClusterMap.Member;
import io.fabricwise.model.ClusterMap.Move;
import io.fabricwise.model.ClusterMap.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Works out the next map from this one and the members' reports, with no state of its own.
 *
 * <p>One copy of a shard moves at a time. It is <em>copied</em> while the old nodes go on voting.
 * When the new node reports that it has it, the map is <em>switched</em>: a new epoch, in which the
 * new node has the old one's place. When it reports that it also holds all that the old one may
 * have acknowledged, the move <em>ends</em>, and the old node deletes its copy.
 *
 * <p>It wants, in this order: three copies on nodes in service; the copies in as many zones as
 * there are; equal numbers of shards; and equal loads.
 */
public final class Planner {
  /** Few enough that a node which was taken for lost finds most of its shards still its own. */
  private static final int MOVES_TO_ONE_NODE = 32;

  private final ClusterMap map;
  private final Map<String, Report> reports;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private final List<Shard> shards;
  private final Zones zones;

  /** Each node's shards once the moves under way have ended. */
  private final Map<String, Integer> load = new HashMap<>();

  private final Map<String, Integer> incoming = new HashMap<>();

  private Planner(ClusterMap map, Map<String, Report> reports) {
    this.map = map;
    this.reports = reports;
    zones = new Zones(map);
    shards = new ArrayList<>(map.shards());
    map.members().forEach(member -> members.put(member.name(), member));
    shards.forEach(shard -> count(shard, 1));
  }

  /** Returns the same map if there is nothing to do. */
  public static ClusterMap next(ClusterMap map, Map<String, Report> reports) {
    return new Planner(map, reports).plan();
  }

  private ClusterMap plan() {
    // A node that hears only a minority is likelier to be the one that is cut off.
    if (2 * map.names().stream().filter(this::isUp).count() <= members.size()
        && !map.placement().isMost(this::isUp)) {
      return map;
    }
    long patience = map.replaceAfterSeconds() * SECOND;
    members.replaceAll(
        (name, member) ->
            member.lost(!isUp(name) && (member.lost() || report(name).silentMicros() >= patience)));
    for (int number = 0; number < shards.size(); number++) {
      Move move = shards.get(number).move();
      if (move != null) {
        set(number, move.switched() ? handOver(number, move) : copy(number, move));
      }
    }
    evacuate(name -> member(name).lost());
    evacuate(name -> member(name).draining());
    balance();
    List<Member> newMembers = List.copyOf(members.values());
    return newMembers.equals(map.members()) && shards.equals(map.shards())
        ? map
        : map.next(newMembers, shards);
  }

  private Shard copy(int number, Move move) {
    Shard shard = shards.get(number);
    boolean needless =
        isInService(move.from())
            && load(move.to()) - load(move.from()) > 1
            && zones.gain(shard, move.from(), move.to()) <= 0;
    boolean inTheWay = shard.nodes().stream().anyMatch(node -> isLostBeside(node, move.from()));
    if (!isInService(move.to()) || needless || inTheWay) {
      return new Shard(shard.epoch(), shard.nodes(), null);
    }
    return hasArrived(number, move.to()) && othersAreUp(shard, move.from())
        ? switched(shard, move.from(), move.to(), report(move.to()).run())
        : shard;
  }

  private Shard handOver(int number, Move move) {
    Shard shard = shards.get(number);
    if (hasArrived(number, move.to())) {
      return new Shard(shard.epoch(), shard.nodes(), null);
    } else if (!member(move.to()).lost() || !othersAreUp(shard, move.to())) {
      return shard;
    }
    // The new node died with the handover open. It may have voted, so it hands over in its turn.
    Optional<String> heir =
        member(move.from()).lost() ? heirOfBoth(shard, move) : Optional.of(move.from());
    return heir.filter(this::isUp).map(to -> switched(shard, move.to(), to, 0)).orElse(shard);
  }

  /**
   * The old node then drops its copy, so what it shared with either other must be on both, and they
   * must have stopped voting with it.
   */
  private Optional<String> heirOfBoth(Shard shard, Move move) {
    boolean intact =
        shard.nodes().stream()
            .filter(node -> !node.equals(move.to()))
            .map(this::report)
            .allMatch(other -> !other.diskInDoubt() && other.mapVersion() >= shard.epoch());
    return intact ? emptiest(shard, move.to()) : Optional.empty();
  }

  private Shard switched(Shard shard, String from, String to, long run) {
    return new Shard(
        map.version() + 1,
        shard.nodes().stream().map(node -> node.equals(from) ? to : node).toList(),
        new Move(from, to, true, run));
  }

  private void evacuate(Predicate<String> leaving) {
    for (int number = 0; number < shards.size(); number++) {
      Shard shard = shards.get(number);
      String from = shard.nodes().stream().filter(leaving).findFirst().orElse(null);
      if (from != null && shard.move() == null && othersAreUp(shard, from)) {
        // Rather wait for the emptiest node than move the shard twice.
        String to = emptiest(shard, from).filter(this::hasRoom).orElse(null);
        if (to != null) {
          start(number, from, to);
        }
      }
    }
  }

  /** Improves the placement, and only while all is well. */
  private void balance() {
    List<String> serving = members.keySet().stream().filter(this::isInService).toList();
    int total = serving.stream().mapToInt(this::load).sum();
    if (!serving.stream().allMatch(this::isUp)
        || total < shards.stream().mapToInt(shard -> shard.nodes().size()).sum()) {
      return;
    }
    spreadOverZones();
    // First the moves that take neither node past the mean, so that none has to be made up for.
    evenOut(
        serving,
        (from, to) ->
            (load(from) - 1) * serving.size() >= total && (load(to) + 1) * serving.size() <= total);
    if (isStill()) {
      // Unequal zones keep some nodes from the mean, and those must still be equal among
      // themselves.
      evenOut(serving, (_, _) -> true);
    }
    if (isStill()) {
      for (Swaps.Swap swap : Swaps.find(shards, zones, serving, this::report)) {
        start(swap.heavy(), swap.busy(), swap.quiet());
        start(swap.light(), swap.quiet(), swap.busy());
      }
    }
  }

  private boolean isStill() {
    return shards.stream().allMatch(shard -> shard.move() == null);
  }

  private void spreadOverZones() {
    for (int number = 0; number < shards.size(); number++) {
      Shard shard = shards.get(number);
      for (String from :
          shard.move() == null && zones.crowds(shard)
              ? fullestFirst(shard.nodes())
              : List.<String>of()) {
        String to = emptiest(shard, from).filter(this::hasRoom).orElse(null);
        if (to != null && zones.gain(shard, from, to) > 0) {
          start(number, from, to);
          break;
        }
      }
    }
  }

  private void evenOut(List<String> serving, BiPredicate<String, String> allowed) {
    for (boolean moved = true; moved; ) {
      moved = false;
      for (String to : serving) {
        for (String from : hasRoom(to) ? fullestFirst(serving) : List.<String>of()) {
          if (load(from) > load(to) + 1 && allowed.test(from, to) && startAny(from, to)) {
            moved = true;
            break;
          }
        }
      }
    }
  }

  private List<String> fullestFirst(List<String> nodes) {
    return nodes.stream().sorted(Comparator.comparingInt(node -> -load(node))).toList();
  }

  private boolean startAny(String from, String to) {
    for (int number = 0; number < shards.size(); number++) {
      Shard shard = shards.get(number);
      if (shard.move() == null
          && shard.involves(from)
          && !shard.involves(to)
          && zones.gain(shard, from, to) >= 0) {
        start(number, from, to);
        return true;
      }
    }
    return false;
  }

  private void start(int number, String from, String to) {
    Shard shard = shards.get(number);
    set(number, new Shard(shard.epoch(), shard.nodes(), new Move(from, to, false, 0)));
  }

  private void set(int number, Shard shard) {
    count(shards.set(number, shard), -1);
    count(shard, 1);
  }

  private void count(Shard shard, int step) {
    shard.nodes().forEach(node -> load.merge(node, step, Integer::sum));
    Move move = shard.move();
    if (move != null) {
      incoming.merge(move.to(), step, Integer::sum);
      if (!move.switched()) {
        load.merge(move.from(), -step, Integer::sum);
        load.merge(move.to(), step, Integer::sum);
      }
    }
  }

  /** The best node for the copy that leaves {@code from}. */
  private Optional<String> emptiest(Shard shard, String from) {
    return members.keySet().stream()
        .filter(name -> isInService(name) && isUp(name) && !shard.involves(name))
        .min(
            Comparator.<String>comparingInt(to -> -zones.gain(shard, from, to))
                .thenComparingInt(this::load));
  }

  private boolean hasArrived(int number, String node) {
    Report report = report(node);
    return report.up() && report.mapVersion() == map.version() && report.arrived().contains(number);
  }

  private boolean othersAreUp(Shard shard, String except) {
    return shard.nodes().stream().allMatch(node -> node.equals(except) || isUp(node));
  }

  private boolean isLostBeside(String node, String other) {
    return !node.equals(other) && member(node).lost();
  }

  private boolean hasRoom(String node) {
    return incoming.getOrDefault(node, 0) < MOVES_TO_ONE_NODE;
  }

  private boolean isInService(String node) {
    return !member(node).draining() && !member(node).lost();
  }

  private boolean isUp(String node) {
    return report(node).up();
  }

  private int load(String node) {
    return load.getOrDefault(node, 0);
  }

  private Member member(String name) {
    return requireNonNull(members.get(name));
  }

  private Report report(String name) {
    return reports.getOrDefault(name, Report.UNHEARD);
  }
}
