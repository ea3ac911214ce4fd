package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.generator.Walk.Way;
import io.fabricwise.simulator.scenario.Span;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * Loss of one sort at one place, without a break.
 *
 * @param begunBy the seconds of the steps whose effect began it
 * @param endedBy likewise; empty if it never ends
 */
record Leak(Site site, Span span, Set<Double> begunBy, Set<Double> endedBy) {
  record Site(String outcome, Set<String> places, String deadPeer) {
    static Site of(Way way) {
      return new Site(way.outcome(), new TreeSet<>(way.places()), way.deadPeer());
    }

    boolean isSilent() {
      return outcome.equals("silent");
    }

    @Override
    public String toString() {
      return outcome + " at " + places + (deadPeer.isEmpty() ? "" : " to " + deadPeer);
    }
  }

  boolean touches(Leak other) {
    return span.from() <= other.span.to() && other.span.from() <= span.to();
  }

  boolean beginsLike(Leak other) {
    return site.equals(other.site) && !Collections.disjoint(begunBy, other.begunBy);
  }

  /** Whether another run's leak is this one, made and ended by the same steps at other times. */
  boolean isShifted(Leak other) {
    return beginsLike(other)
        && (endedBy.equals(other.endedBy) || !Collections.disjoint(endedBy, other.endedBy));
  }
}
