package io.fabricwise.diagnosis.control;

import io.fabricwise.model.StateRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the deploy under which an app that declares no rule made something else of its inputs. */
public final class RulelessDeploys {
  private static final int MAX_REISSUES = 32;

  private final ControlHistory past;

  public RulelessDeploys(ControlHistory past) {
    this.past = past;
  }

  /**
   * The deploys behind a firing, newest first. Issuing an entry again changes nothing. One that a
   * deploy renumbered is also the work of whichever brought it under its old number.
   */
  public List<Change.Deploy> behind(StateRecord latest) {
    List<Change.Deploy> deploys = new ArrayList<>();
    for (StateRecord record = latest; record != null; ) {
      StateRecord issue = firstIssue(record);
      Change.Deploy deploy = thatIssued(issue);
      if (deploy == null || deploys.contains(deploy)) {
        break;
      }
      deploys.add(deploy);
      record = Renumberings.replacedBy(past, issue, deploy);
    }
    return deploys;
  }

  /**
   * The version to judge a record by. An output that went and came back with its inputs, as when a
   * link flaps, is as much a deploy's work as it was before.
   */
  private StateRecord firstIssue(StateRecord latest) {
    StateRecord first = past.restatements(latest).getFirst();
    if (first.op().removes() || past.rulebook().ruleOf(first) != null) {
      return first;
    }
    StateRecord issue = first;
    for (int i = 0; i < MAX_REISSUES && thatIssued(issue) == null; i++) {
      StateRecord removal = past.previous(issue);
      StateRecord earlier = removal == null || removal.op().adds() ? null : past.previous(removal);
      if (earlier == null
          || !ControlHistory.saySame(earlier, issue)
          || !past.haveSameInputs(earlier, issue)) {
        return first;
      }
      issue = past.restatements(earlier).getFirst();
    }
    return issue;
  }

  private Change.@Nullable Deploy thatIssued(StateRecord record) {
    List<StateRecord> causes = past.reads().causes(record);
    App app = appOf(record, causes);
    // What went with a restart for no recorded reason is not known to be any version's work.
    if (app == null || (Continuity.isImplied(record) && record.causes().isEmpty())) {
      return null;
    }
    // The app may have been deployed again while the record was on its way.
    boolean triggered = !causes.isEmpty() && past.describesApp(causes.getFirst());
    Change.Deploy deploy = app.deployAt((triggered ? causes.getFirst() : record).time());
    Change.Deploy latest = app.deployAt(record.time());
    if (deploy != null && !app.isFirst(deploy) && causes.size() == record.causes().size()) {
      // An input that is new, or may still have been on its way, explains the output by itself.
      long settled = triggered ? deploy.time() : settledAt(deploy, app, DeviceKey.of(record));
      NavigableSet<Long> inputTimes = new TreeSet<>(List.of(0L));
      past.reads()
          .<StateRecord>each(
              causes.stream().filter(cause -> !past.describesApp(cause)).toList(),
              input -> {
                StateRecord first = past.restatements(input).getFirst();
                inputTimes.add(
                    (triggered || first.time() > deploy.time()
                            ? first
                            : past.triggers(first).getLast())
                        .time());
              });
      if (inputTimes.last() <= settled) {
        return deploy;
      }
    }
    return latest != null && !app.isFirst(latest) && revises(record, app, latest) ? latest : null;
  }

  private long settledAt(Change.Deploy deploy, App app, DeviceKey place) {
    return Math.max(
        past.firstState(), Statements.on(past.at(deploy.time()), app.device(), place).through());
  }

  /** Whether the version before a deploy made something else of the very same inputs. */
  private boolean revises(StateRecord record, App app, Change.Deploy deploy) {
    StateRecord last = past.rulebook().ruleOf(record) == null ? past.previous(record) : null;
    StateRecord older = last == null || last.op().adds() ? last : past.previous(last);
    if (last == null || older == null || older.op().removes() || older.time() >= deploy.time()) {
      return false;
    }
    if (ControlHistory.saySame(older, record)
        || past.inputs(record).isEmpty()
        || !past.haveSameInputs(older, record)) {
      return false;
    }
    if (last.op().removes()
        && app.deploys().stream()
            .anyMatch(other -> other.time() > last.time() && other.time() < deploy.time())) {
      // Several versions came while the key was empty, and there is no telling which it was.
      past.deviations().mayBeInnocent().put(deploy, app.device());
    }
    return true;
  }

  /** The app that made a record: whose rule it cites, where it lies, or else whose tuples. */
  private @Nullable App appOf(StateRecord record, List<StateRecord> causes) {
    String device =
        causes.reversed().stream().filter(past::describesApp).findFirst().orElse(record).device();
    App app = past.rulebook().app(device);
    if (app != null) {
      return app;
    }
    StateRecord citing = record.causes().isEmpty() ? past.previous(record) : record;
    return citing == null ? null : past.rulebook().makers(citing).stream().findFirst().orElse(null);
  }
}
