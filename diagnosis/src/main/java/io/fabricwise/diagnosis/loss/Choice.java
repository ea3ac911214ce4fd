package io.fabricwise.diagnosis.loss;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.loss.counts.Use;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.diagnosis.timeline.HeaderClass;
import io.fabricwise.diagnosis.timeline.Outage;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which outages an answer is about: the last to end, without those that were there before the
 * window and before the newest of them. What never worked, or is not shown to lose packets, comes
 * after what did.
 *
 * @param subject empty if the window has no outage
 * @param others in order of their ends
 * @param doubts what leaves open whether newer outages than the subject lose packets, or it does
 */
record Choice(List<Outage> subject, List<Outage> others, List<Lack> doubts) {
  /** So many doubtful beginnings are passed over, in search of one that the counts bear out. */
  private static final int MOST_PASSED_OVER = 10;

  static Choice among(Outages outages, Scope scope, Scope.Span span) {
    return outages.faults().isEmpty()
        ? new Choice(List.of(), List.of(), List.of())
        : new Chooser(outages, scope, span.since(), span.until()).choose();
  }

  private record Chooser(Outages outages, Scope scope, long since, long until) {
    Choice choose() {
      List<Outage> among = new ArrayList<>(outages.faults());
      Set<Outage> superseded = new HashSet<>();
      List<Outage> first = latest(among, superseded);
      List<Lack> doubts = new ArrayList<>();
      List<Outage> subject = first;
      for (int passed = 0; passed < MOST_PASSED_OVER; passed++) {
        List<List<Outage>> groups = outages.byBeginning(subject);
        List<Outage> doubtful = groups.reversed().stream().filter(group -> !use(group).lacks().isEmpty()).findFirst().orElse(null);
        if (doubtful == null) {
          boolean shown = passed == 0 || groups.stream().anyMatch(it -> use(it).value() == Use.IN_USE);
          if (shown) {
            return choice(subject, superseded, doubts);
          }
          break;
        }
        boolean followed = groups.stream().dropWhile(it -> !it.equals(doubtful)).anyMatch(it -> use(it).value() == Use.IN_USE);
        doubts.addAll(followed ? List.of() : use(doubtful).lacks());
        among.removeAll(new HashSet<>(doubtful));
        if (among.isEmpty()) {
          break;
        }
        subject = latest(among, superseded);
      }
      outages.byBeginning(first).forEach(group -> doubts.addAll(use(group).lacks()));
      return choice(first, superseded, doubts);
    }

    private Choice choice(List<Outage> subject, Set<Outage> superseded, List<Lack> doubts) {
      Set<Outage> gone = Sets.union(new HashSet<>(subject), superseded);
      doubts.addAll(outages.doubtsOfUse(subject));
      return new Choice(subject, outages.faults().stream().filter(it -> !gone.contains(it)).toList(), doubts);
    }

    /** A switch counts all its denies together, so its drops may be none of these outages'. */
    private Known<Use> use(List<Outage> group) {
      long moment = Math.min(until, Collections.max(group, Outage.BY_END).to() - 1);
      List<Branch> lost = outages.branches(group, outages.unhidden(group, moment));
      if (scope.namesPort()) {
        return Known.fully(Use.UNKNOWN);
      }
      Known<Use> use = outages.use(group, Branch.sent(lost));
      return new Known<>(
          use.value(),
          use.lacks().stream()
              .filter(lack -> lack.missing().reason() == Reason.UNRECORDED)
              .filter(_ -> lost.stream().allMatch(branch -> branch.outcome() == Outcome.ACL_DENY))
              .toList());
    }

    private List<Outage> latest(List<Outage> among, Set<Outage> superseded) {
      List<Outage> last = outages.last(among);
      List<Outage> broke = among.stream().filter(Outage::onceWorked).toList();
      if (!broke.isEmpty() && last.stream().allMatch(it -> isBackground(it, since, until))) {
        last = outages.last(broke);
      }
      List<Outage> newest = outages.byBeginning(last).getLast();
      long began = newest.getFirst().from();
      long end = Collections.max(newest, Outage.BY_END).to();
      List<Outage> subject = new ArrayList<>();
      for (Outage outage : last) {
        long moment = Math.min(until, Math.min(end, outage.to()) - 1);
        if (outage.from() >= began || newest.contains(outage) || !wasThereAlready(outage, began, moment)) {
          subject.add(outage);
        } else if (!stillStands(outage, newest, moment)) {
          // Only the newer fault keeps its packets lost. The window may not show its own at all.
          (Outages.sitesAt(newest, moment).containsAll(outage.headerClass().at(since).sites()) ? superseded : subject).add(outage);
        }
      }
      return subject;
    }

    private boolean wasThereAlready(Outage outage, long newer, long moment) {
      long from = Math.max(outage.from(), Math.min(since, newer - 1));
      return (outage.from() <= since || outage.neverWorked()) && from <= moment && outage.headerClass().isAllLost(from, moment);
    }

    /** Whether its packets would be lost without the newer fault, which may take them first. */
    private boolean stillStands(Outage outage, List<Outage> newer, long moment) {
      HeaderClass own = outage.headerClass();
      Set<Site> sites = own.at(moment).sites();
      return !Outages.sitesAt(newer, moment).containsAll(sites)
          || Outages.lost(own, newer.getFirst().from() - 1).stream()
              .anyMatch(then -> sites.contains(then.site()) || own.timeline().wouldLose(then, moment));
    }
  }

  /** Whether it has taken all its class's packets since the records began. */
  static boolean isBackground(Outage outage, long since, long until) {
    return outage.isOpen() && outage.neverWorked() && outage.headerClass().isAllLost(Math.max(since, outage.from()), until);
  }
}
