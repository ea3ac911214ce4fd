package io.fabricwise.diagnosis.causes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fabricwise.diagnosis.control.App;
import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.Conformance;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.RecordedState;
import io.fabricwise.diagnosis.control.Statements;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the outputs that were still on their way at the moment, and could change a solution. No
 * complete answer depends on how long anything took.
 */
final class InFlight {
  private final ControlHistory past;
  private final BatchedReads reads;
  private final Trials trials;
  private final LossOnset onset;

  /**
   * What late outputs leave open.
   *
   * @param undecided where blame would rest on an output that is missing, and may yet come
   * @param trusted the versions that are taken at their word to finish someone's repair
   * @param suspected the best guesses at why an undecided output has not come, each with its rule
   */
  record Outstanding(
      Set<Missing> undecided, Set<Change.Deploy> trusted, Map<Change.Deploy, String> suspected) {
    static Outstanding none() {
      return new Outstanding(new TreeSet<>(), new HashSet<>(), new TreeMap<>(Change.ORDER));
    }
  }

  InFlight(ControlHistory past, Trials trials, LossOnset onset) {
    this.onset = onset;
    this.past = past;
    this.reads = past.reads();
    this.trials = trials;
  }

  /**
   * An output that is late looks just like one that a new version will never send, until it comes
   * or is stated to be overdue.
   *
   * @param outstanding what is known so far, to which this adds
   */
  Outstanding outstanding(Set<Change> causes, List<Trial> steps, Outstanding outstanding) {
    if (Iterables.all(steps, step -> trials.candidates(step).late().isEmpty())) {
      return outstanding;
    }
    Counterfactual blamed = new Counterfactual(past, causes);
    for (Trial step : steps) {
      Map<String, List<Conformance.Late>> byApp =
          trials.candidates(step).late().stream()
              .collect(Collectors.groupingBy(late -> late.rule().app().device()));
      reads.<List<Conformance.Late>>completeEach(
          byApp.values(),
          all -> {
            App app = all.getFirst().rule().app();
            List<Change.Deploy> suspects =
                past.rulebook().silentDeploys(requireNonNull(past.rulebook().app(app.device())));
            boolean unexplained = causes.isEmpty();
            List<Conformance.Late> open =
                unexplained ? withoutMoves(all) : suspects.isEmpty() ? List.of() : neverCame(all);
            if (trials.matter(
                reads.filter(all, late -> outlastsAnUnnamedFailure(late, causes)), step)) {
              outstanding.undecided().add(new Missing(app.device(), Reason.IN_FLIGHT));
            }
            if (!trials.matter(open, step)) {
              return;
            } else if (unexplained || open.stream().anyMatch(late -> answers(late, blamed))) {
              outstanding.undecided().add(new Missing(app.device(), Reason.IN_FLIGHT));
            } else if (open.stream().anyMatch(late -> isUnstated(late) || precedesTheLoss(late))) {
              outstanding.undecided().add(new Missing(app.device(), Reason.IN_FLIGHT));
              reads
                  .filter(open, this::isSlowerThanBefore)
                  .forEach(
                      late ->
                          outstanding
                              .suspected()
                              .putIfAbsent(suspects.getLast(), late.rule().name()));
            } else {
              outstanding.trusted().addAll(suspects);
            }
          });
    }
    return outstanding;
  }

  /** What would settle the guesses that a solution depends on. */
  List<Missing> toSettle(Solution solution) {
    List<String> mute = hasComeToRest(solution) ? withoutStatements(solution) : List.of();
    return mute.isEmpty()
        ? solution.unsettled().stream().map(each -> new Missing(each, Reason.IN_FLIGHT)).toList()
        : mute.stream().map(app -> new Missing(app, Reason.UNRECORDED)).toList();
  }

  /** Whether no entry is late, and no change in question is new. It decides only the advice. */
  private boolean hasComeToRest(Solution solution) {
    return trials.candidates(trials.root()).late().stream().noneMatch(Conformance.Late::matters)
        && !solution.possible().isEmpty()
        && solution.possible().stream()
            .allMatch(undo -> undo.change().time() < past.time() - Durations.TRANSIENT);
  }

  /** The replayed apps that have stated nothing for the unsettled switches, even since. */
  private List<String> withoutStatements(Solution solution) {
    Set<String> apps = new TreeSet<>();
    solution.proofs().forEach(proof -> apps.addAll(proof.world().reliance().apps()));
    Set<String> switches = solution.unsettled();
    Map<String, Long> stated =
        reads.complete(
            () -> {
              long latest =
                  switches.stream()
                      .mapToLong(past.state()::completeThrough)
                      .reduce(past.time(), Math::max);
              return Statements.through(past.at(latest), apps, switches);
            });
    return apps.stream().filter(app -> stated.getOrDefault(app, 0L) == 0).toList();
  }

  /** An entry that followed the inventory in the end leaves nobody to blame, however late. */
  private List<Conformance.Late> withoutMoves(List<Conformance.Late> all) {
    List<Conformance.Late> moves =
        reads.filter(
            all,
            late ->
                Stream.ofNullable(late.seen().unseen())
                    .anyMatch(
                        input ->
                            past.triggers(input).getLast().source() instanceof Source.Inventory));
    List<Conformance.Late> open = new ArrayList<>(all);
    open.removeAll(moves);
    open.addAll(neverCame(moves));
    return open;
  }

  private List<Conformance.Late> neverCame(List<Conformance.Late> all) {
    List<Conformance.Late> open = new ArrayList<>();
    reads.<Conformance.Late>each(
        all,
        late -> {
          StateRecord next = past.nextVersion(late.place());
          StateRecord trigger = next == null ? null : past.trigger(next);
          if (trigger == null
              || trigger.time() > past.time()
              || hasRestarted(late, requireNonNull(next))) {
            open.add(late);
          }
        });
    return open;
  }

  /** An app that makes no statements will never show an output to be overdue. */
  private boolean isUnstated(Conformance.Late late) {
    return Statements.on(past, late.rule().app().device(), late.place()).through() == 0;
  }

  /**
   * An entry that waits for a link or switch to be back may have come sooner had that never failed.
   * Without statements, no replay can tell.
   */
  private boolean outlastsAnUnnamedFailure(Conformance.Late late, Set<Change> causes) {
    StateRecord repair = isUnstated(late) ? past.onItsWayTo(late.place()) : null;
    return repair != null
        && repair.source() instanceof Source.Event
        && repair.op().removes()
        && causes.stream()
            .noneMatch(cause -> DeviceKey.of(cause.record()).equals(DeviceKey.of(repair)));
  }

  /** Then it is no repair. Had it come, there might have been no loss. */
  private boolean precedesTheLoss(Conformance.Late late) {
    return onset.cameAfter(past.triggers(requireNonNull(late.seen().unseen())).getLast());
  }

  /** Whether a key has waited longer than it did for its last version. That proves nothing. */
  private boolean isSlowerThanBefore(Conformance.Late late) {
    StateRecord last = past.lastVersion(late.place());
    long waited =
        past.state().completeThrough(late.place().device())
            - past.triggers(requireNonNull(late.seen().unseen())).getLast().time();
    return last != null && waited > last.time() - past.triggers(last).getLast().time();
  }

  /** A new process may have sent what the old one never would have. */
  private boolean hasRestarted(Conformance.Late late, StateRecord next) {
    String app = late.rule().app().device();
    // A read of the moment, which a node may have cached, need not know of later incarnations.
    RecordedState then = past.at(next.time()).state();
    return then.incarnationAt(app, past.time()) != then.incarnationAt(app, next.time());
  }

  /** Whether a missing output is the app's reaction to one of the causes. */
  private static boolean answers(Conformance.Late late, Counterfactual blamed) {
    StateRecord unseen = late.seen().unseen();
    return unseen == null || blamed.cites(unseen);
  }
}
