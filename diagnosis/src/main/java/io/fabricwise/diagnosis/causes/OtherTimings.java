package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.diagnosis.replay.Timing;
import io.fabricwise.diagnosis.replay.UnheardChange;
import io.fabricwise.diagnosis.trace.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Finds the switches at which a solution would not hold by some other timing that the records
 * allow. A change that another one hides leaves no record of when it arrived.
 */
final class OtherTimings {

  /** So many changes on their way are too many to rule out. */
  private static final int MAX_REPLAYS = 200;

  private final ControlHistory past;
  private final BatchedReads reads;
  private final Trials trials;
  private final ReplayBasis basis;
  private final HeldBack heldBack;
  private final ChangesUnderWay underWay;
  private int replays;

  OtherTimings(ControlHistory past, Trials trials) {
    this.past = past;
    this.reads = past.reads();
    this.trials = trials;
    basis = new ReplayBasis(past, trials);
    heldBack = new HeldBack(past, trials, basis);
    underWay = new ChangesUnderWay(past, trials, basis);
  }

  Set<String> unsettled(Solution solution) {
    replays = 0;
    List<Trial> tried = new ArrayList<>(solution.proofs());
    tried.addAll(trials.failed(solution.size()));
    Set<String> switches = new TreeSet<>(past.deviations().unordered());
    tried.forEach(trial -> switches.addAll(trial.world().reliance().unsettled()));
    SortedSet<Long> lateCuts = new TreeSet<>();
    solution.steps().forEach(step -> lateCuts.addAll(trials.candidates(step).cuts()));
    Set<Set<Change>> checked = new HashSet<>();
    for (Trial trial : tried) {
      if (switches.isEmpty()) {
        switches.addAll(heldBack.in(trial));
        switches.addAll(byAnotherCut(trial, lateCuts));
      }
      if (switches.isEmpty() && checked.add(trial.world().undone())) {
        switches.addAll(byAnUnheardChange(trial));
      }
    }
    if (switches.isEmpty()) {
      switches.addAll(heldBack.beside(solution));
    }
    return switches;
  }

  private List<String> byAnotherCut(Trial trial, SortedSet<Long> lateCuts) {
    SortedSet<Long> cuts = new TreeSet<>(lateCuts);
    if (trials.wasTraced(trial) || reads.complete(() -> basis.leavesItsOwnWork(trial))) {
      long stated = reads.complete(() -> basis.statedThrough(trial));
      if (stated > 0) {
        cuts.addAll(reads.complete(() -> cutsAfter(stated, trial)));
      } else if (revives(trial)) {
        long died = trial.world().undone().stream().mapToLong(Change::time).min().orElseThrow();
        cuts.addAll(reads.complete(() -> cutsAfter(died, trial)));
      } else if (trial.delivered()
          && past.deviations().fullTables().isEmpty()
          && reads.complete(() -> basis.onlyRestores(trial))
          && !(past.deviations().isSlow() && reads.complete(() -> basis.leavesItsOwnWork(trial)))) {
        return List.of();
      }
      if (stated == 0 || !cuts.isEmpty() || revives(trial)) {
        cuts.add(0L);
      }
    }
    replays += cuts.size();
    if (replays > MAX_REPLAYS) {
      return trials.root().lastSwitch();
    }
    for (long cut : cuts) {
      var world = new Counterfactual(past, trial.world().undone(), new Timing.Until(cut));
      if (trial.delivered()
          || !reads
              .complete(() -> world.differences(trial.world(), trial.failingProbes()))
              .isEmpty()) {
        Trace other = trials.trace(world);
        if (other.delivered() != trial.delivered()) {
          return (other.delivered() ? trial : new Trial(trial.undone(), world, other)).lastSwitch();
        }
      }
    }
    return List.of();
  }

  /**
   * An app that had nothing to send for a change says so at once, and a replay may give it
   * something. While the change is on its way anywhere, that may be on its way too.
   */
  private List<String> byAnUnheardChange(Trial trial) {
    if (!trials.wasTraced(trial) && !reads.complete(() -> basis.leavesItsOwnWork(trial))) {
      return List.of();
    }
    for (Change change : underWay.in(trial)) {
      var tables = new UnheardChange(trial.world(), change);
      if (tables.mayAlter(trial.delivered() ? Trial.probes(trial.hops()) : trial.failingProbes())) {
        if (++replays > MAX_REPLAYS) {
          return trials.root().lastSwitch();
        }
        Trace other = trials.trace(tables);
        if (other.delivered() != trial.delivered()) {
          return new Trial(trial.undone(), trial.world(), other.delivered() ? trial.trace() : other)
              .lastSwitch();
        }
      }
    }
    return List.of();
  }

  private static boolean revives(Trial trial) {
    return trial.hops().stream().anyMatch(hop -> trial.world().revives(hop.device()));
  }

  /** The times on either side of what each change since has done to a replay's inputs. */
  private SortedSet<Long> cutsAfter(long stated, Trial trial) {
    SortedSet<Long> cuts = new TreeSet<>();
    basis
        .inputsAfter(stated, trial)
        .values()
        .forEach(
            times -> {
              Collections.addAll(cuts, times.first() - 1, times.last());
              // A dead switch has not recorded its ports going down, ahead of the rerouting.
              if (revives(trial)) {
                cuts.add(times.first());
              }
            });
    return cuts;
  }
}
