package io.fabricwise.diagnosis.replay;

import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Whether a full table would refuse a route. That depends on the route's whole history since the
 * table filled, so this replays each moment at which it changed.
 *
 * <p>It assumes that a route needs a free slot when it is new or has other next hops. No switch
 * says so, and the assumption is used only for a route whose recorded fate it reproduces.
 */
final class Slots {
  private static final int MAX_MOMENTS = 32;

  /** Records this close together are taken for one change on its way through the apps. */
  private static final long ONE_CHANGE = Times.SECOND / 2_000;

  /** How far from those records the state is read, so that it is not caught half changed. */
  private static final long MARGIN = Times.SECOND / 200;

  /** Quiet moments on either side of a change. */
  private record Step(long before, long after) {}

  private final Past past;
  private final Set<Change> undone;
  private final Predicate<String> revived;
  private final Map<Long, World> recorded = new HashMap<>();
  private final Map<Long, World> replayed = new HashMap<>();

  Slots(Past past, Set<Change> undone, Predicate<String> revived) {
    this.past = past;
    this.revived = revived;
    this.undone = undone;
  }

  /**
   * Whether the route is refused in the replay; empty if its table has room, or cannot be judged.
   */
  Optional<Boolean> refuses(Place route) {
    StateRecord filled = past.filled(route);
    if (filled == null) {
      return Optional.empty();
    }
    NavigableSet<Long> moments = new TreeSet<>(List.of(filled.time(), past.time()));
    past.turns(route, filled.time()).forEach(turn -> moments.add(turn.time()));
    if (moments.size() > MAX_MOMENTS) {
      return Optional.empty();
    }
    Set<Long> more = changesOfInputs(route, moments);
    if (more.size() <= MAX_MOMENTS) {
      moments.addAll(more);
    }
    List<Step> steps = steps(moments);
    // A dead switch has recorded no fate to reproduce.
    boolean faithful =
        revived.test(route.device())
            || play(route, steps, false) == (past.rejection(route) != null);
    return faithful ? Optional.of(play(route, steps, true)) : Optional.empty();
  }

  private List<Step> steps(NavigableSet<Long> moments) {
    List<Step> steps = new ArrayList<>();
    long before = moments.first();
    for (long time : moments) {
      Long next = moments.higher(time);
      if (next == null) {
        steps.add(new Step(before, time));
      } else if (next - time >= ONE_CHANGE) {
        long margin = Math.min(MARGIN, (next - time) / 2);
        steps.add(new Step(before, time + margin));
        before = next - margin;
      }
    }
    return steps;
  }

  /**
   * In the replay the route may also move with inputs that did not move it in the record. An undone
   * failure shows which those are only while it lasts, so each moment is asked.
   */
  private Set<Long> changesOfInputs(Place route, NavigableSet<Long> moments) {
    long since = moments.first();
    Set<Query> inputs = new LinkedHashSet<>();
    past.reads()
        .<Long>each(
            moments,
            time -> {
              World then = new World(past.at(time), undone);
              wanted(route, then);
              inputs.addAll(then.queries());
            });
    Set<Long> times = new TreeSet<>();
    past.reads()
        .<Query>each(
            inputs,
            query ->
                past.moment().versions(query, since, false).stream()
                    .map(StateRecord::time)
                    .filter(time -> time > since)
                    .forEach(times::add));
    return times;
  }

  private boolean play(Place route, List<Step> steps, boolean undo) {
    past.reads().<Step>each(steps, step -> wanted(route, world(step.after(), undo)));
    Tuple held = wanted(route, world(steps.getFirst().after(), undo));
    boolean refused = false;
    for (Step step : steps.subList(1, steps.size())) {
      World now = world(step.after(), undo);
      Tuple wanted = wanted(route, now);
      if (now.select(Past.fullness(route)).isEmpty()) {
        refused = false;
      } else if (!Forwarding.alike(held, wanted)) {
        refused = needsSlot(route.device(), refused ? null : held, wanted, step, undo);
      }
      held = wanted;
    }
    return refused;
  }

  private boolean needsSlot(
      String device, @Nullable Tuple installed, @Nullable Tuple wanted, Step step, boolean undo) {
    if (isHole(installed) || isHole(wanted)) {
      // Where a summary stands for many routes, closing a hole in it is installing one.
      return wanted == null;
    } else if (installed == null || wanted == null) {
      return wanted != null;
    }
    Set<String> next = nextHops(device, wanted, world(step.after(), undo));
    return !next.isEmpty() && !next.equals(nextHops(device, installed, world(step.before(), undo)));
  }

  static boolean isHole(@Nullable Tuple route) {
    return route != null && Objects.toString(route.find("action")).equals("throw");
  }

  private static Set<String> nextHops(String device, Tuple route, World world) {
    String via = Objects.toString(route.find("via"), "");
    if (!Objects.toString(route.find("action")).equals("group")) {
      return Set.of(via);
    }
    Set<String> next = new HashSet<>();
    world
        .select(new Query(device, Relations.MEMBER, KeyFilter.ALL.where("group", Value.of(via))))
        .forEach(member -> next.add(Objects.toString(member.tuple().find("next"))));
    return next;
  }

  /** The route that the apps' rules ask for. */
  private @Nullable Tuple wanted(Place route, World world) {
    Derivation derived = Derivation.at(past.reads(), world.rules(Relations.ROUTE), route, world);
    return derived == null ? null : derived.fact().tuple();
  }

  private World world(long time, boolean undo) {
    Past then = past.at(time);
    return (undo ? replayed : recorded)
        .computeIfAbsent(time, _ -> new World(then, undo ? undone : Set.of()));
  }
}
