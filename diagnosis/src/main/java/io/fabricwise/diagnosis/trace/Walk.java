package io.fabricwise.diagnosis.trace;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.trace.Trace.Arrival;
import io.fabricwise.model.Relations;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Walks a tracer's decided stops, once for each trace, and ends packets at dead switches and ports.
 */
final class Walk {
  private final List<String> exits;
  private final List<Probe> monitorProbes;
  private @Nullable Reached lastReached;
  private int walks;

  Walk(List<String> exits, List<Probe> monitorProbes) {
    this.exits = exits;
    this.monitorProbes = monitorProbes;
  }

  /**
   * Keeps only what the packets really reach, in an order that does not depend on the batches.
   *
   * @param entrances with their weights
   * @param stops how many the tracer has numbered
   */
  Trace from(SequencedMap<Stop, Double> entrances, int stops, TableSource tables) {
    int walk = ++walks;
    List<Stop> reached = new ArrayList<>(stops);
    SequencedMap<Stop, Double> starts = starts(entrances, tables);
    for (Stop start : starts.keySet()) {
      reached.add(start);
      start.walk = walk;
      start.before = null;
      start.depth = 0;
    }
    List<Decision> endings = new ArrayList<>();
    Optional<String> tooLarge = Optional.empty();
    boolean loses = false;
    boolean mayLoop = false;
    for (int i = 0; i < reached.size(); i++) {
      Stop stop = reached.get(i);

      if (stop.on.death != null) {
        stop.take(List.of(deadSource(stop, starts.keySet())), new Stop[1]);
      } else if (stop.decided == null) {
        tooLarge = tooLarge.or(() -> Optional.of(stop.arrival.device()));
        stop.take(List.of(), Stop.NOWHERE);
      } else {
        stop.take(stop.decided, stop.onward);
      }
      for (int way = 0; way < stop.next.length; way++) {
        Stop next = stop.next[way];
        // A dead switch forwards nothing, and a port that is down receives nothing, even while the
        // sender's own end is up.
        Entry refusal = next == null ? null : next.on.refusalOf(stop.on.name);
        if (refusal != null) {
          stop.end(way, refusal);
        }
        if (next == null || refusal != null) {
          endings.add(stop.ways.get(way));
          stop.ends = true;
          loses |= endings.getLast().outcome() != Outcome.DELIVERED;
        } else if (next.walk != walk) {
          next.walk = walk;
          next.before = stop;
          next.depth = stop.depth + 1;
          next.reachedBy = stop.ways.get(way);
          reached.add(next);
        } else {
          // Only such a step can close a loop.
          mayLoop |= next.depth <= stop.depth;
        }
      }
    }
    Shares shares = loses || mayLoop ? new Shares(starts, reached, mayLoop, Shares::isLoss) : null;
    List<Branch> lost = shares == null ? List.of() : shares.branches();
    // A switch that takes no packets only because of its own port still decides their way.
    for (Stop unused : entrances.keySet()) {
      if (unused.walk != walk && unused.on.death == null) {
        unused.take(List.of(), Stop.NOWHERE);
        reached.add(unused);
      }
    }
    lastReached = new Reached(starts, exits, reached, stops, endings, lastReached);
    List<Branch> failing = withEverySender(lost, lastReached);
    List<Probe> beside = new ArrayList<>(monitorProbes);
    failing.forEach(branch -> branch.closedReceiver().map(Walk::ports).ifPresent(beside::add));
    return new Trace(
        failing, lastReached, beside, shares == null ? tooLarge : tooLarge.or(shares::tooLarge));
  }

  /** Where the packets enter, with each place's share. If none is up, they are lost at them all. */
  private static SequencedMap<Stop, Double> starts(
      SequencedMap<Stop, Double> entrances, TableSource tables) {
    List<Stop> alive = some(List.copyOf(entrances.keySet()), each -> each.on.death == null);
    SequencedMap<Stop, Double> starts = new LinkedHashMap<>(entrances);
    starts.keySet().retainAll(some(alive, each -> !isUnplugged(each, tables)));
    double all = starts.values().stream().mapToDouble(weight -> weight).sum();
    starts.replaceAll((_, weight) -> weight / all);
    return starts;
  }

  private static List<Stop> some(List<Stop> all, Predicate<Stop> isUp) {
    List<Stop> up = all.size() == 1 ? all : all.stream().filter(isUp).toList();
    return up.isEmpty() ? all : up;
  }

  /** Whether the switch's port to the source rack is down. */
  private static boolean isUnplugged(Stop start, TableSource tables) {
    HeaderSpace headers = start.arrival.headers();
    if (start.on.portsDown.isEmpty()) {
      return false;
    }
    KeyFilter holding = KeyFilter.ALL.overlaps("prefix", headers.src());
    return tables
        .read(List.of(new Probe(start.arrival.device(), Relations.OUTLET, holding)))
        .getFirst()
        .stream()
        .map(Entry::tuple)
        .filter(outlet -> outlet.prefix("prefix").contains(headers.src()))
        .max(Comparator.comparingInt(outlet -> outlet.prefix("prefix").length()))
        .filter(outlet -> start.on.portsDown.containsKey(outlet.text("name")))
        .isPresent();
  }

  private static Probe ports(String device) {
    return new Probe(device, Relations.PORT_DOWN, KeyFilter.ALL);
  }

  private static List<Branch> withEverySender(List<Branch> failing, Reached reached) {
    if (failing.isEmpty() || reached.rewrites().isEmpty()) {
      return failing;
    }
    return failing.stream()
        .map(
            branch ->
                branch.sentAs(
                    reached.sentTo(
                        way ->
                            way.outcome() == branch.last().outcome()
                                && way.device().equals(branch.last().device())
                                && way.equals(branch.last()))))
        .toList();
  }

  /** The packets would have gone to any other of the rack's switches, so each death counts. */
  private static Decision deadSource(Stop start, Set<Stop> all) {
    Arrival source = start.arrival;
    List<Entry> deaths =
        Stream.concat(Stream.of(start), all.stream())
            .distinct()
            .map(each -> requireNonNull(each.on.death))
            .toList();
    return new Decision(
        source.device(),
        source.headers(),
        source.headers(),
        1,
        List.of(),
        deaths,
        List.of(),
        List.of(),
        Outcome.DEAD_NEXT_HOP,
        source.device());
  }
}
