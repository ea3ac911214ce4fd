package io.fabricwise.simulator.control.engines;

import io.fabricwise.simulator.control.devices.Agenda;
import io.fabricwise.simulator.control.devices.MakeBeforeBreak.Phase;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Propagation;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Seconds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Tells the workers when to send each step's changes. A phase of a make-before-break goes out only
 * after every switch has applied the one before, and a staged rollout gives each switch its turn.
 * Steps overtake each other, except that a route never passes the path that is being built for it.
 * Runs on the share that leads. Not thread-safe.
 */
final class Rollouts {
  private static final class Rollout {
    final long step;
    final Map<Integer, Step.Unsent> byWorker;
    final Map<Integer, Double> lateBy;

    /** The first is under way if {@link #sending}. */
    final Deque<List<Phase>> stages = new ArrayDeque<>();

    final Runnable applied;
    final boolean changesPaths;
    final boolean needsPaths;
    boolean sending;

    /** Before this second, it may only build. */
    double breaksFrom;

    /** When its last change is sent, once that is known. */
    double sentAt = Seconds.NEVER;

    Rollout(
        long step,
        Map<Integer, Step.Unsent> byWorker,
        Map<Integer, Double> lateBy,
        Runnable applied) {
      this.applied = applied;
      this.step = step;
      this.byWorker = byWorker;
      this.lateBy = lateBy;
      changesPaths = byWorker.values().stream().anyMatch(Step.Unsent::changesPaths);
      needsPaths = changesPaths || byWorker.values().stream().anyMatch(Step.Unsent::changesRoutes);
    }

    boolean holdsUp(Rollout later) {
      return changesPaths
          && lateBy.isEmpty()
          && later.needsPaths
          && stages.element().getFirst().compareTo(later.stages.element().getLast().waitsThrough())
              <= 0;
    }
  }

  private final Fabric fabric;
  private final Workers workers;
  private final Agenda agenda;
  private final boolean instant;

  /** The longest that a preference, which the rules have already ended, can stay on its switch. */
  private final double preferenceSeconds;

  /** Oldest first. */
  private final List<Rollout> unfinished = new ArrayList<>();

  private final NavigableSet<Double> moments = new TreeSet<>();

  Rollouts(Scenario scenario, Fabric fabric, Workers workers, Agenda agenda) {
    this.fabric = fabric;
    this.workers = workers;
    this.agenda = agenda;
    Propagation delays = scenario.fabric().propagation();
    instant = delays.isInstant();
    preferenceSeconds =
        scenario.changeRate().rerouteShare() == 0
            ? 0
            : (delays.ofApp().mostMillis() + delays.ofSwitch().mostMillis()) / 1000;
  }

  /** When a worker or a switch next does a part of some step. */
  double nextSeconds() {
    return moments.isEmpty() ? Seconds.NEVER : moments.first();
  }

  void forgetThrough(double seconds) {
    moments.headSet(seconds, true).clear();
  }

  /** Whether a change of this app, from this step or an earlier one, has yet to be sent. */
  boolean holdsBack(String app, long step) {
    return unfinished.stream()
        .filter(rollout -> rollout.step <= step && rollout.sentAt > agenda.now())
        .flatMap(rollout -> rollout.byWorker.values().stream())
        .anyMatch(unsent -> unsent.apps().contains(app));
  }

  private void expect(List<Double> seconds) {
    seconds.stream().filter(each -> each > agenda.now()).forEach(moments::add);
  }

  void start(long step, Map<Integer, Step.Unsent> byWorker, double overSeconds, Runnable applied) {
    byWorker.values().forEach(unsent -> expect(unsent.recordedAt()));
    List<Phase> phases =
        byWorker.values().stream()
            .flatMap(unsent -> unsent.phases().stream())
            .distinct()
            .sorted()
            .toList();
    if (phases.isEmpty()) {
      applied.run();
      return;
    }
    var rollout = new Rollout(step, byWorker, turns(byWorker.values(), overSeconds), applied);
    if (rollout.changesPaths || (instant && overSeconds == 0)) {
      phases.forEach(phase -> rollout.stages.add(List.of(phase)));
    } else {
      // No switch depends on another, and each keeps the order of its own part.
      rollout.stages.add(phases);
    }
    rollout.breaksFrom = agenda.now() + (rollout.changesPaths ? preferenceSeconds : 0);
    unfinished.add(rollout);
    proceed();
  }

  /** By switch, how long after the first it gets its part. */
  private Map<Integer, Double> turns(Collection<Step.Unsent> parts, double overSeconds) {
    Map<Integer, Double> lateBy = new HashMap<>();
    if (overSeconds > 0) {
      List<Integer> order =
          parts.stream()
              .flatMap(unsent -> unsent.switches().stream())
              .sorted(Comparator.comparing(fabric::name))
              .toList();
      for (int i = 1; i < order.size(); i++) {
        lateBy.put(order.get(i), overSeconds * i / (order.size() - 1));
      }
    }
    return lateBy;
  }

  private void proceed() {
    for (int i = 0; i < unfinished.size(); ) {
      Rollout rollout = unfinished.get(i);
      if (rollout.stages.isEmpty()) {
        unfinished.remove(i).applied.run();
      } else if (rollout.sending
          || unfinished.subList(0, i).stream().anyMatch(older -> older.holdsUp(rollout))) {
        i++;
      } else {
        sendStage(rollout);
      }
    }
  }

  private void sendStage(Rollout rollout) {
    List<Phase> phases = rollout.stages.element();
    if (agenda.now() < rollout.breaksFrom && phases.getFirst().compareTo(Phase.INSTALL) >= 0) {
      pause(rollout, rollout.breaksFrom, () -> {});
      return;
    }
    List<Step.Release> releases = new ArrayList<>();
    rollout.byWorker.forEach(
        (worker, unsent) -> {
          if (!Collections.disjoint(unsent.phases(), phases)) {
            releases.add(
                new Step.Release(worker, rollout.step, phases, agenda.now(), rollout.lateBy));
          }
        });
    List<Step.Timetable> timetables = workers.release(releases);
    if (rollout.stages.size() == 1) {
      rollout.sentAt = timetables.stream().mapToDouble(Step.Timetable::sentAt).max().orElseThrow();
    }
    List<Double> seconds = timetables.stream().flatMap(each -> each.moments().stream()).toList();
    expect(seconds);
    double applied = Collections.max(seconds);
    if (applied <= agenda.now()) {
      rollout.stages.remove();
      return;
    }
    pause(rollout, applied, rollout.stages::remove);
  }

  private void pause(Rollout rollout, double until, Runnable then) {
    rollout.sending = true;
    agenda.at(
        until,
        () -> {
          workers.catchUp(until);
          rollout.sending = false;
          then.run();
          proceed();
        });
  }
}
