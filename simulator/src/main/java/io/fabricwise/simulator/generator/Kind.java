package io.fabricwise.simulator.generator;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fabricwise.simulator.generator.Faults.Fault;
import io.fabricwise.simulator.run.check.SilentLoss;
import io.fabricwise.simulator.scenario.Seconds;
import java.util.Locale;
import java.util.function.Predicate;

/** A kind of incident: how it is planted, and what the oracle must find for it to count as one. */
@SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
public enum Kind {
  ACL_DENY(Faults::deny, shows("acl_deny")),
  ACL_PORT(Faults::denyPort, shows("acl_deny")),
  ACL_HALF_RACK(Faults::denyHalf, shows("acl_deny")),
  ACL_SET_MEMBER(Faults::denyBySet, shows("acl_deny")),
  REMOVED_PERMIT(Faults::removePermit, shows("acl_deny")),
  DISCARD(Faults::discard, shows("discard")),
  DELETED_ANNOUNCEMENT(Faults::withdraw, says("cause")),
  MOVED_ANNOUNCEMENT(Faults::move, shows("wrong_rack")),
  LOOP(Faults::loop, shows("loop")),
  PINNED_ROUTE(Faults::pinAndCut, related("joint")),
  EACH_SUFFICIENT(Faults::eachSufficient, related("each_sufficient")),
  LAST_PATH(Faults::cutLastPath, says("cause")),
  SWITCH_DOWN(Faults::switchDown, says("cause")),
  TABLE_FULL(Faults::fillTable, shows("table_full")),
  NAT_OR_VIP(Faults::translate, says("cause")),
  OMITS_ROUTE(Bugs::omitRoute, says("cause")),
  WRONG_NEXT_HOP(Bugs::wrongNextHop, says("cause")),
  KEEPS_DEAD_MEMBER(Bugs::keepDeadMember, shows("dead_next_hop")),
  WIDENS_MATCH(Bugs::widenMatch, says("cause")),
  REPLAYS_REMOVED_LINE(Bugs::replayRemovedLine, says("cause")),
  MUTATION((d, when) -> Mutations.plant(d, when, true), says("cause")),
  UNDECLARED_MUTATION((d, when) -> Mutations.plant(d, when, false), says("cause")),
  OLD_CAUSE(Faults::longAgo, says("cause")),
  REPAIRED(Faults::repaired, Finding::isOver),
  FLAPPING(Faults::flapping, says("cause")),
  NEVER_WORKED((d, _) -> Faults.any(d, Draft.lasting(Seconds.INITIAL)), says("never_worked")),
  SILENT_LOSS(Faults::silent, Kind::showsInCounts),
  STOPPED_SOURCE(Faults::stopSource, _ -> true),
  NO_TRAFFIC(Faults::noTraffic, _ -> true),
  HEALTHY(Faults::transients, says("no_fault"));

  private final Fault fault;
  private final Predicate<Finding> fits;

  Kind(Fault fault, Predicate<Finding> fits) {
    this.fault = fault;
    this.fits = fits;
  }

  /** Consecutive seeds go through the kinds in turn. */
  static Kind of(long seed) {
    return values()[Math.floorMod(seed, values().length)];
  }

  private static Predicate<Finding> says(String verdict) {
    return finding -> finding.verdict().equals(verdict);
  }

  private static Predicate<Finding> shows(String symptom) {
    return finding -> finding.symptoms().contains(symptom);
  }

  private static Predicate<Finding> related(String relation) {
    return finding -> finding.relation().filter(relation::equals).isPresent();
  }

  /** A decoy can steer the packets off the bad switch before enough are lost to tell. */
  private static boolean showsInCounts(Finding finding) {
    double seconds = Math.min(finding.spell().to(), Draft.ASKED_AT) - finding.spell().from();
    return finding.verdict().equals("unexplained") && seconds >= SilentLoss.EVIDENT_SECONDS;
  }

  void plant(Draft draft) {
    fault.accept(draft, Draft.lasting(draft.strikes));
  }

  boolean fits(Finding finding) {
    return fits.test(finding);
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
