package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.generator.Transients.Status;
import io.fabricwise.simulator.scenario.Change;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One way to settle what the definitions leave open. An answer is right if it is right by any.
 *
 * @param mildest the last status of a leak that counts as a fault
 * @param doubtfulInReruns whether all but transients do, when a change has been undone
 * @param faint whether silent loss counts before it is sure to show in the counts
 * @param pace when a rerun's changes reach the switches
 * @param only the second of the one failure whose doubtful leaks count, if not all do
 */
record Reading(
    Status mildest,
    boolean doubtfulInReruns,
    boolean faint,
    Rescheduled.Pace pace,
    OptionalDouble only) {

  Reading(Status mildest, boolean doubtfulInReruns, boolean faint, Rescheduled.Pace pace) {
    this(mildest, doubtfulInReruns, faint, pace, OptionalDouble.empty());
  }

  /**
   * All of them, and those that take the doubtful leaks of just one of these failures as faults.
   */
  static Stream<Reading> among(List<Change> failures) {
    return Stream.concat(
            ALL.stream(),
            ALL.stream()
                .filter(each -> each.mildest == Status.DOUBTFUL && failures.size() > 1)
                .flatMap(
                    each ->
                        failures.stream()
                            .map(
                                failure ->
                                    new Reading(
                                        each.mildest,
                                        each.doubtfulInReruns,
                                        each.faint,
                                        each.pace,
                                        OptionalDouble.of(failure.at())))))
        .sorted(Comparator.comparing(Reading::isSupposed));
  }

  /** Whether it takes a timing that the records allow, and that the run did not have. */
  boolean isSupposed() {
    return pace == Rescheduled.Pace.EARLY || pace == Rescheduled.Pace.LATE;
  }

  Status mildest(Leak leak) {
    return only.isEmpty() || leak.begunBy().contains(only.getAsDouble()) ? mildest : Status.MOVED;
  }

  static final Reading USUAL = new Reading(Status.FAULT, false, true, Rescheduled.Pace.REAL);

  /** The usual one is first. */
  static final List<Reading> ALL =
      IntStream.range(0, 16)
          .boxed()
          .flatMap(
              bits ->
                  Stream.of(Status.FAULT, Status.MOVED, Status.DOUBTFUL)
                      .map(
                          mildest ->
                              new Reading(
                                  mildest,
                                  (bits & 1) != 0,
                                  (bits & 2) == 0,
                                  Rescheduled.Pace.values()[bits / 4])))
          .toList();
}
