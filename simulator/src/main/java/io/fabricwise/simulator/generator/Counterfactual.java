package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.generator.Rescheduled.Pace;
import io.fabricwise.simulator.generator.Transients.Status;
import io.fabricwise.simulator.generator.Walk.Way;
import io.fabricwise.simulator.scenario.Change;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Whether some undos end the loss at one moment.
 *
 * @param leaks the real ones at that moment, in the tables
 * @param lost the real lost ways
 */
record Counterfactual(
    Oracle oracle, double moment, List<Leak> leaks, List<Way> lost, Set<Undo> undos) {

  boolean cures(Reading reading) {
    Timeline rerun = oracle.without(undos, reading.pace());
    return faults(rerun, reading)
            .noneMatch(leak -> leak.span().contains(moment) || (isReal(leak) && !isCutShort(leak)))
        && !shortensNothing(rerun)
        && !(reading.doubtfulInReruns() && (hidesTheFault(rerun) || onlyDelays()))
        && !(reading.isSupposed() && reading.doubtfulInReruns() && onlyShortens(rerun));
  }

  /** Whether it ends the loss by some reading, but may not be what did. */
  boolean isUnsure() {
    return real().allMatch(this::loses) ? onlyAwaitsRerouting() : !real().allMatch(this::cures);
  }

  /** Whether all the loss that is left is what rerouting, which a bug had prevented, will end. */
  boolean onlyAwaitsRerouting() {
    return real().allMatch(this::loses)
        && faults(oracle.without(undos, Pace.REAL), Reading.USUAL)
            .filter(leak -> leak.span().contains(moment))
            .allMatch(
                leak ->
                    !Collections.disjoint(leak.begunBy(), leak.endedBy())
                        && awaitsNewRerouting(leak));
  }

  private static Stream<Reading> real() {
    return Reading.ALL.stream().filter(reading -> !reading.isSupposed());
  }

  private boolean loses(Reading reading) {
    return faults(oracle.without(undos, reading.pace()), reading)
        .anyMatch(leak -> leak.span().contains(moment));
  }

  private Stream<Leak> faults(Timeline rerun, Reading reading) {
    return rerun.leaks().stream()
        .filter(leak -> !leak.site().isSilent())
        .filter(
            leak ->
                rerun.isFault(
                    leak,
                    reading.doubtfulInReruns() || (isReal(leak) && !nowEnds(rerun, leak))
                        ? Status.DOUBTFUL
                        : Status.FAULT))
        .filter(leak -> !(reading.pace() == Pace.EARLY && awaitsNewRerouting(leak)));
  }

  /**
   * A bug kept the real run from rerouting, so nothing there says how long that would have taken.
   */
  private boolean awaitsNewRerouting(Leak leak) {
    return !leak.site().deadPeer().isEmpty()
        && undos.stream().anyMatch(undo -> undo.change().action() instanceof Change.Deploy)
        && !oracle.withoutDelays().timeline().passesAt(leak.site())
        && oracle.withoutDelays().without(undos, Pace.OWN).passesAt(leak.site());
  }

  /** Loss that does not count can catch the packets before they reach the fault. */
  private boolean hidesTheFault(Timeline rerun) {
    return passing(rerun).stream().anyMatch(early -> lost.stream().anyMatch(early::stopsShortOf));
  }

  /** The same loss is there at the moment, and the undone changes only went on to prolong it. */
  private boolean onlyShortens(Timeline rerun) {
    return passing(rerun).containsAll(lost)
        || leaks.stream()
            .filter(leak -> !oracle.timeline().isSure(leak))
            .anyMatch(leak -> rerun.leaksAt(moment).stream().anyMatch(leak::beginsLike));
  }

  /** A leak that another fault cut short is only longer without that, though a transient then. */
  private boolean shortensNothing(Timeline rerun) {
    return leaks.stream()
        .filter(real -> oracle.timeline().status(real) == Status.DOUBTFUL)
        .anyMatch(
            real ->
                rerun.leaksAt(moment).stream()
                    .anyMatch(
                        leak -> leak.beginsLike(real) && leak.span().to() > real.span().to()));
  }

  private List<Way> passing(Timeline rerun) {
    return rerun.lostAt(moment, leak -> !leak.site().isSilent());
  }

  /** Whether rerouting only moved a real leak, and ends the rerun's. */
  private boolean nowEnds(Timeline rerun, Leak leak) {
    return !rerun.movesOn(leak)
        && leaks.stream().filter(leak::isShifted).allMatch(oracle.timeline()::movesOn);
  }

  /**
   * Whether it was over by the moment, through a write that the real run made at that very time.
   */
  private boolean isCutShort(Leak leak) {
    Timeline.Stage real = oracle.timeline().stages().get(leak.span().to());
    return leak.span().to() <= moment
        && real != null
        && real.origins().containsAll(leak.endedBy())
        && leaks.stream()
            .anyMatch(own -> own.isShifted(leak) && own.span().from() == leak.span().from());
  }

  /** Whether it is one of the real leaks, which may come at another time. */
  private boolean isReal(Leak leak) {
    return leaks.stream().anyMatch(leak::isShifted);
  }

  /**
   * Without a repair, a fault's rollout would have gone on slowly, and not have been made again.
   */
  private boolean onlyDelays() {
    return undos.stream().allMatch(Undo::ofRemoval)
        && oracle.without(undos, Pace.OWN).leaks().stream()
            .anyMatch(
                leak ->
                    leak.span().from() > moment
                        && undos.stream()
                            .anyMatch(undo -> leak.begunBy().contains(undo.change().at())));
  }
}
