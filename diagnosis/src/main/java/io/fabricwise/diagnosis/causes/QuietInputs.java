package io.fabricwise.diagnosis.causes;

import static io.fabricwise.model.Relations.APPLIED;
import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.control.App;
import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ChangedInputs;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Statements;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.rules.forwarding.Decision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows that nothing which bears on a replay was on its way, however late the statements are.
 *
 * <p>Take any time by which every app had stated its inputs. If the replay's have changed since
 * then only in remarks, or by what the replay undoes, a switch holds the same there however much it
 * has heard. The first time tried is just before the loss. That is the same for everyone who asks
 * about one outage, so a node reads those statements once.
 */
final class QuietInputs {
  /** A longer span has more versions to go through than {@link PendingChanges} would read. */
  private static final long LONGEST_SPAN = 10 * Times.MINUTE;

  /** More are those of a wide ECMP group, whose statements a node has in memory. */
  private static final int FEW_SWITCHES = 4;

  private final ControlHistory past;
  private final BatchedReads reads;
  private final PendingChanges pending;
  private final List<Long> times;

  /**
   * @param began when the loss did, if that is known
   * @param caused when its causes had taken effect. A write that they spared an app may take as
   *     long again as it has been since, so no later time than half way will do.
   */
  QuietInputs(ControlHistory past, PendingChanges pending, @Nullable Long began, long caused) {
    this.past = past;
    this.pending = pending;
    reads = past.reads();
    long halfWay = caused + (past.time() - caused) / 2;
    times =
        began == null || caused <= past.firstState()
            ? List.of()
            : LongStream.of(Math.min(began - 1, halfWay), halfWay)
                .filter(time -> past.time() - time <= LONGEST_SPAN)
                .distinct()
                .boxed()
                .toList();
  }

  /** Adds the statements of the switches that nearly every search asks about to its first batch. */
  static void readAhead(BatchedReads reads, Incident incident) {
    Long began = incident.began();
    List<Branch> failing = incident.trace().failing();
    if (began != null && incident.moment() - began < LONGEST_SPAN) {
      Stream.concat(
              Stream.of(failing.getFirst().hops().getFirst()),
              failing.stream().filter(_ -> failing.size() <= FEW_SWITCHES).map(Branch::last))
          .map(Decision::device)
          .distinct()
          .forEach(it -> reads.readAhead(Read.Select.at(it, APPLIED, KeyFilter.ALL, began - 1)));
    }
  }

  /** Asks for a replay's first reads, without waiting for them. False if it can show nothing. */
  boolean readAhead(Trial trial) {
    List<Long> worthTrying = timesFor(trial);
    if (worthTrying.isEmpty()) {
      return false;
    }
    List<String> apps = trial.world().reliance().apps();
    Set<String> switches = pending.decidingSwitches(trial);
    reads.attempt(() -> Statements.through(past.at(worthTrying.getFirst()), apps, switches));
    return true;
  }

  /** False says nothing. */
  boolean include(Trial trial) {
    return timesFor(trial).stream().anyMatch(it -> reads.complete(() -> areQuietSince(it, trial)));
  }

  private List<Long> timesFor(Trial trial) {
    if (past.deviations().revision() != 0
        || trial.world().reliance().apps().isEmpty()
        || trial.revives()) {
      return List.of();
    }
    // A proof's own change came after the first time, which then cannot do.
    return trial.delivered() && times.size() > 1 && hasOtherRules(times.getFirst(), trial)
        ? times.subList(1, times.size())
        : times;
  }

  private boolean areQuietSince(long time, Trial trial) {
    List<String> apps = past.rulebook().apps().stream().map(App::device).toList();
    Set<String> switches = pending.decidingSwitches(trial);
    Map<String, Long> stated = Statements.through(past.at(time), apps, switches);
    long through = stated.values().stream().min(Long::compare).orElse(0L);
    // A restart takes back what a device has stated.
    if (through == 0
        || !past.state().areUnbroken(apps, time)
        || !past.state().areUnbroken(switches, time)) {
      return false;
    }
    List<StateRecord> edits = new ArrayList<>();
    new ChangedInputs(past.state(), trial.trace().switches())
        .each(
            trial.world().reliance().queries(),
            through,
            versions -> edits.addAll(past.edits(versions, through)));
    // A switch that has yet to hear of an undone change may also be running older rules.
    return edits.isEmpty()
        || (!hasOtherRules(through, trial)
            && reads.filter(edits, it -> !isUndone(past.triggers(it).getLast(), trial)).isEmpty());
  }

  private boolean hasOtherRules(long since, Trial trial) {
    return trial.world().reliance().apps().stream()
        .flatMap(app -> requireNonNull(past.rulebook().app(app)).deploys().stream())
        .filter(deploy -> deploy.time() > since && !trial.world().undone().contains(deploy))
        .anyMatch(deploy -> !past.rulebook().changedBy(deploy).isEmpty());
  }

  private static boolean isUndone(StateRecord origin, Trial trial) {
    return trial.world().undone().stream()
        .anyMatch(
            change ->
                change instanceof Change.Edit edit
                    ? edit.records().contains(origin)
                    : change instanceof Change.Deploy && change.record().equals(origin));
  }
}
