package io.fabricwise.diagnosis.spell;

import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Loss at one site, without a break, over {@code [from, to)}.
 *
 * @param to {@link #OPEN} if it lasts to the end of the sweep
 * @param branch how it first showed
 * @param begunBy the records that began it; none if it was there when the sweep began
 * @param endedBy the records that ended it
 */
public record Leak(
    Site site,
    long from,
    long to,
    Branch branch,
    List<StateRecord> begunBy,
    List<StateRecord> endedBy) {
  public static final long OPEN = Long.MAX_VALUE;

  static final long DEAD_MEMBER_SETTLES = 2 * Times.SECOND;

  /** A sweep's leaks, in order of beginning. */
  public static List<Leak> of(Sweep sweep) {
    List<Leak> leaks = new ArrayList<>();
    Map<Site, Integer> open = new LinkedHashMap<>();
    for (Sweep.Phase phase : sweep.phases()) {
      Set<Site> failing = new HashSet<>();
      for (Branch branch : phase.failing()) {
        Site site = branch.site();
        failing.add(site);
        if (open.putIfAbsent(site, leaks.size()) == null) {
          leaks.add(new Leak(site, phase.from(), OPEN, branch, phase.changes(), List.of()));
        }
      }
      open.forEach(
          (site, index) -> {
            if (!failing.contains(site)) {
              leaks.set(index, leaks.get(index).ended(phase.from(), phase.changes()));
            }
          });
      open.keySet().retainAll(failing);
    }
    return leaks;
  }

  Leak ended(long time, List<StateRecord> records) {
    return new Leak(site, from, time, branch, begunBy, records);
  }

  public boolean isOpen() {
    return to == OPEN;
  }

  public boolean covers(long time) {
    return from <= time && time < to;
  }

  /** Whether an ECMP group still held a member that had died, as it does until routing reacts. */
  boolean isDeadMember() {
    return site.outcome() == Outcome.DEAD_NEXT_HOP
        && branch.last().choices().stream()
            .anyMatch(entry -> entry.tuple().relation().equals(Relations.MEMBER));
  }

  /**
   * Whether traffic was steered off a dead member while it was still dead. The switches alone show
   * that, so it holds whatever the controllers were reacting to, and without their records.
   */
  boolean wasRerouted() {
    return isDeadMember()
        && !wasInstalledDead()
        && endedBy.stream().noneMatch(this::bringsBackTheNextHop);
  }

  /** A member that is installed dead is the controller's doing, and not the failure's alone. */
  private boolean wasInstalledDead() {
    if (branch.last().choices().getLast().tuple().relation().equals(Relations.MEMBER)) {
      // It has no link, and never had one unless a link went as the leak began.
      return !begunBy.isEmpty()
          && begunBy.stream().noneMatch(record -> record.tuple().relation().equals(Relations.LINK));
    }
    List<RecordId> own =
        branch.last().choices().stream()
            .map(Entry::id)
            .filter(id -> id != null && id.device().equals(site.device()))
            .toList();
    return own.size() > 1 && own.getFirst().compareTo(own.getLast()) > 0;
  }

  /** Whether half-finished rerouting looks like this. It leaves no filter and no fixed next hop. */
  boolean mayBeRerouting() {
    return site.outcome() == Outcome.NO_ROUTE || site.outcome() == Outcome.LOOP || isDeadMember();
  }

  private boolean bringsBackTheNextHop(StateRecord record) {
    return record.op().removes()
        && branch.last().choices().stream()
            .anyMatch(
                entry ->
                    !entry.tuple().relation().equals(Relations.MEMBER)
                        && entry.tuple().key().equals(record.tuple().key()));
  }

  /** Whether it is for want of an entry, as on a switch that has not been given its tables yet. */
  boolean isForWantOfAnEntry() {
    return site.outcome() == Outcome.NO_ROUTE
        || site.outcome() == Outcome.WRONG_RACK
        || (site.outcome() == Outcome.DEAD_NEXT_HOP
            && branch.last().searches().stream()
                .noneMatch(
                    search -> search.found() && search.relation().equals(Relations.PORT_DOWN)));
  }

  /** When the controllers are no longer expected to end it. */
  long settled() {
    return from + settleMicros();
  }

  /** The latest end of a window that leaves it out; 0 if there is none. */
  long endBefore(Sweep sweep) {
    return from > sweep.since() ? from - 1 : 0;
  }

  /** How long it must have lasted before the controllers are no longer expected to end it. */
  long settleMicros() {
    // An entry that drops was put there on purpose; only its neighbours in the update can lag.
    return switch (site.outcome()) {
      case ACL_DENY, DISCARD -> 250 * Times.MILLISECOND;
      default -> isDeadMember() ? DEAD_MEMBER_SETTLES : Times.SECOND;
    };
  }
}
