package io.fabricwise.simulator.run.check;

import io.fabricwise.simulator.control.Arrival;
import io.fabricwise.simulator.control.Blame;
import io.fabricwise.simulator.traffic.TrueCounts;
import java.util.List;

/** What a run really did, and when. */
public interface Happenings {
  /** How an answer names the change with this id. */
  List<Blame> blame(String changeId);

  /** The steps of a change that have begun so far, in order. */
  List<Arrival> arrivals(String changeId);

  /** What has become of a scripted pair's packets so far. Each share gives its own intervals. */
  List<TrueCounts.Interval> counts(int src, int dst);

  /** The cluster time of a second of the scenario. For {@code initial}, when recording began. */
  long time(double seconds);

  /** The scenario's second at a cluster time. */
  double seconds(long time);
}
