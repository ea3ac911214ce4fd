package io.fabricwise.diagnosis.trace;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.trace.Trace.Arrival;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a pair's packets over a graph of decisions, to find what share each failing one loses.
 *
 * <p>A flow hashes the same way each time, so it is in a loop as soon as it comes back to a switch.
 * That depends on its whole path, so paths are followed one by one while a loop can be reached.
 * Everywhere else each switch is visited once.
 */
final class Shares {
  private static final int MAX_STEPS = 1_000_000;
  private static final int MAX_HOPS = 64;

  private enum Reach {
    BEING_VISITED,
    NO_LOOP,
    LOOP
  }

  private final SequencedMap<Arrival, List<Decision>> ways;
  private final Map<Arrival, Reach> reach = new HashMap<>();
  private final Deque<Arrival> upstreamFirst = new ArrayDeque<>();
  private final Map<Arrival, Double> arriving = new HashMap<>();
  private final IdentityHashMap<Decision, Double> lost = new IdentityHashMap<>();
  private final IdentityHashMap<Decision, List<Decision>> loops = new IdentityHashMap<>();
  private @Nullable String tooLarge;
  private int steps;

  Shares(SequencedMap<Arrival, List<Decision>> ways) {
    this.ways = ways;
    Arrival source = ways.firstEntry().getKey();
    visit(source);
    follow(source, 1, new ArrayList<>(), new HashSet<>());
    for (Arrival arrival : upstreamFirst) {
      for (Decision decision : decisions(arrival)) {
        double share = arriving.getOrDefault(arrival, 0.0) * decision.share();
        Arrival next = Arrival.after(decision);
        if (next != null) {
          arriving.merge(next, share, Double::sum);
        } else if (isLoss(decision)) {
          lost.put(decision, share);
        }
      }
    }
  }

  private static boolean isLoss(Decision last) {
    return last.outcome() != Outcome.DELIVERED && last.outcome() != Outcome.UNMODELLED;
  }

  private List<Decision> decisions(Arrival arrival) {
    return requireNonNull(ways.get(arrival));
  }

  private Reach visit(Arrival arrival) {
    Reach known = reach.putIfAbsent(arrival, Reach.BEING_VISITED);
    if (known != null) {
      return known;
    }
    Reach result = Reach.NO_LOOP;
    for (Decision decision : decisions(arrival)) {
      Arrival next = Arrival.after(decision);
      if (next != null && visit(next) != Reach.NO_LOOP) {
        result = Reach.LOOP;
      }
    }
    if (result == Reach.NO_LOOP) {
      upstreamFirst.push(arrival);
    }
    reach.put(arrival, result);
    return result;
  }

  private void follow(Arrival arrival, double share, List<Decision> path, Set<Arrival> passed) {
    if (reach.get(arrival) == Reach.NO_LOOP) {
      arriving.merge(arrival, share, Double::sum);
      return;
    } else if (++steps > MAX_STEPS || path.size() > MAX_HOPS) {
      tooLarge = Objects.requireNonNullElse(tooLarge, arrival.device());
      return;
    }
    passed.add(arrival);
    for (Decision decision : decisions(arrival)) {
      Arrival next = Arrival.after(decision);
      path.add(decision);
      if (next != null && !passed.contains(next)) {
        follow(next, share * decision.share(), path, passed);
      } else if (isLoss(decision)) {
        lost.merge(decision, share * decision.share(), Double::sum);
        if (next != null) {
          loops.computeIfAbsent(decision, _ -> List.copyOf(path));
        }
      }
      path.removeLast();
    }
    passed.remove(arrival);
  }

  Optional<String> tooLarge() {
    return Optional.ofNullable(tooLarge);
  }

  List<Branch> failing() {
    if (lost.isEmpty()) {
      return List.of();
    }
    List<Branch> failing = new ArrayList<>();
    Map<Arrival, List<Decision>> shortest = new HashMap<>();
    ways.forEach(
        (arrival, decisions) -> {
          List<Decision> before = shortest.computeIfAbsent(arrival, _ -> List.of());
          for (Decision decision : decisions) {
            Arrival next = Arrival.after(decision);
            Double share = lost.get(decision);
            if (next != null) {
              shortest.computeIfAbsent(next, _ -> extended(before, decision));
            }
            if (share != null) {
              failing.add(
                  Branch.along(loops.getOrDefault(decision, extended(before, decision)), share));
            }
          }
        });
    return List.copyOf(failing);
  }

  private static List<Decision> extended(List<Decision> path, Decision last) {
    List<Decision> longer = new ArrayList<>(path.size() + 1);
    longer.addAll(path);
    longer.add(last);
    return longer;
  }
}
