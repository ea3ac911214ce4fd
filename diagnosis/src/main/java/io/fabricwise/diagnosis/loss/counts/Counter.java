package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.packet.Outcome;

/**
 * One count of a pair's lost packets. A switch keeps one for each outcome, and none for an entry.
 *
 * @param device empty if it is the sum over all switches
 */
record Counter(String device, Outcome outcome) {
  /** Probes say only that they did not arrive. */
  static final Counter PROBES = new Counter("", Outcome.SILENT);

  static Counter of(Site site) {
    return new Counter(site.device(), site.outcome());
  }

  long in(Interval interval) {
    return equals(PROBES)
        ? Math.max(0, interval.sent - interval.delivered)
        : interval.dropped(this);
  }
}
