package io.fabricwise.diagnosis.loss;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.loss.Incidents.Explained;
import io.fabricwise.diagnosis.loss.tables.Rerouted;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Corrects the causes at a moment just after a failure by those of the {@link Rerouted} loss.
 *
 * @param device where the packets are lost
 */
record LookAhead(Known<Explained> then, long moment, String device) {
  /**
   * Until routing has had its time, a bug that keeps it from reacting looks like a second fault.
   */
  boolean mayBeJoint(long seenUntil) {
    List<RootCause> first = then.value().findings().causes();
    return then.value().findings().relation() == CauseRelation.EACH_SUFFICIENT
        && first.stream().anyMatch(RootCause.Controller.class::isInstance)
        && first.stream()
            .filter(Incidents::isFailure)
            .anyMatch(cause -> Times.of(cause.time()) + Durations.TRANSIENT > seenUntil);
  }

  Known<Explained> inFlight() {
    List<MissingEvidence> lacks = new ArrayList<>(then.lacks());
    lacks.add(MissingEvidence.of(device, Reason.IN_FLIGHT));
    return new Known<>(then.value(), lacks);
  }

  /** {@code moved} says that none of the first leaks was left by then. */
  Known<Explained> reconciledWith(Known<Explained> after, boolean moved) {
    List<RootCause> first = then.value().findings().causes();
    Findings findings = after.value().findings();
    if (!findings.causes().containsAll(first)) {
      if (Incidents.areFailures(then.value()) && hasDeployFrom(findings, moment)) {
        // The bug was there at the moment, and showed only once rerouting was due.
        boolean sole = findings.causes().size() == 1 && !moved;
        return sole ? withTheBug(after) : inFlight();
      }
      // A replay may have taken for a transient what rerouting only moved.
      return isOvertaken(then.value(), findings)
              || (first.stream().allMatch(Incidents::isFailure) && !moved)
          ? then
          : inFlight();
    }
    // A fault that is needed as well only reached a switch off the recorded paths in the meantime.
    List<RootCause> more =
        findings.causes().stream().filter(cause -> !first.contains(cause)).toList();
    List<RootCause> older =
        more.stream().filter(cause -> Times.of(cause.time()) <= moment).toList();
    if (older.isEmpty() && moved) {
      // Every replay of the moment met the dead member, so only later ones rule a cause out.
      return new Known<>(then.value(), lacksOfBoth(then, after));
    }
    // A failure counts for more later only if some other one has been repaired meanwhile.
    if (older.isEmpty() || (!moved && older.stream().allMatch(Incidents::isFailure))) {
      return then;
    } else if (older.equals(more) && findings.relation() == CauseRelation.JOINT) {
      return after;
    }
    return moved ? inFlight() : then;
  }

  /**
   * While a withdrawal is on its way, an undo that opens another way leaves some packets on the old
   * one. So only the loss at rest shows that an earlier change is a cause too.
   */
  static Known<Explained> withJointCauses(
      Known<Explained> found, Known<Explained> atRest, long moment) {
    Findings later = atRest.value().findings();
    List<RootCause> first = found.value().findings().causes();
    if (later.relation() == CauseRelation.JOINT
        && later.causes().size() > first.size()
        && later.causes().containsAll(first)
        && later.causes().stream().allMatch(cause -> Times.of(cause.time()) <= moment)) {
      return new Known<>(atRest.value(), lacksOfBoth(found, atRest));
    }
    List<MissingEvidence> lacks = new ArrayList<>(found.lacks());
    atRest.lacks().stream()
        .filter(it -> it.missing().reason() == Reason.LAGGING)
        .forEach(lacks::add);
    return new Known<>(found.value(), lacks);
  }

  /**
   * A failure whose undo alone ended the loss at the moment stays a cause, whatever failed since.
   */
  private Known<Explained> withTheBug(Known<Explained> after) {
    Findings failures = then.value().findings();
    if (failures.relation() == CauseRelation.EACH_SUFFICIENT) {
      return after;
    }
    Explained bug = after.value();
    Findings both = failures.jointlyWith(bug.findings());
    return new Known<>(
        new Explained(
            then.value().incident(),
            both,
            Sets.union(then.value().ofTransients(), bug.ofTransients()),
            then.value().outright() && bug.outright(),
            both.undoing()),
        lacksOfBoth(then, after));
  }

  private static List<MissingEvidence> lacksOfBoth(Known<?> one, Known<?> other) {
    return Stream.concat(one.lacks().stream(), other.lacks().stream()).toList();
  }

  private static boolean hasDeployFrom(Findings findings, long atLatest) {
    return findings.causes().stream()
        .anyMatch(it -> it instanceof RootCause.Controller && Times.of(it.time()) <= atLatest);
  }

  /**
   * Whether undoing any one cause ended the loss outright, and later only fewer of them do. Then
   * nothing was misjudged: a newer fault has closed the way that the others' undoing opened.
   */
  private static boolean isOvertaken(Explained then, Findings later) {
    return then.outright()
        && then.findings().relation() == CauseRelation.JOINT
        && !later.causes().isEmpty()
        && then.findings().causes().containsAll(later.causes());
  }
}
