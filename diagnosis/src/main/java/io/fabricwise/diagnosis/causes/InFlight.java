package io.fabricwise.diagnosis.causes;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.control.App;
import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.Conformance;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the outputs that were still on their way at the moment, and could change a solution.
 * Nothing here asks how long anything took.
 */
final class InFlight {
  private final ControlHistory past;
  private final BatchedReads reads;
  private final Trials trials;

  /**
   * What late outputs leave open.
   *
   * @param undecided where blame would rest on an output that is missing, and may yet come
   * @param trusted the versions that are taken at their word to finish someone's repair
   */
  record Outstanding(Set<Missing> undecided, Set<Change.Deploy> trusted) {}

  InFlight(ControlHistory past, Trials trials) {
    this.past = past;
    this.reads = past.reads();
    this.trials = trials;
  }

  /**
   * An output that is late looks just like one that a new version will never send, until it comes
   * or is stated to be overdue.
   */
  Outstanding outstanding(Set<Change> causes, List<Trial> steps) {
    Outstanding outstanding = new Outstanding(new TreeSet<>(), new HashSet<>());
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
                unexplained ? all : suspects.isEmpty() ? List.of() : neverCame(all);
            if (!trials.matter(open, step)) {
              return;
            } else if (unexplained || open.stream().anyMatch(late -> answers(late, blamed))) {
              outstanding.undecided().add(new Missing(app.device(), Reason.IN_FLIGHT));
            } else {
              outstanding.trusted().addAll(suspects);
            }
          });
    }
    return outstanding;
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

  /** A new process may have sent what the old one never would have. */
  private boolean hasRestarted(Conformance.Late late, StateRecord next) {
    String app = late.rule().app().device();
    return past.state().incarnationAt(app, past.time())
        != past.state().incarnationAt(app, next.time());
  }

  /** Whether a missing output is the app's reaction to one of the causes. */
  private static boolean answers(Conformance.Late late, Counterfactual blamed) {
    StateRecord unseen = late.seen().unseen();
    return unseen == null || blamed.cites(unseen);
  }
}
