package io.fabricwise.simulator.control;

import io.fabricwise.simulator.scenario.Names;
import java.util.List;

/**
 * Plays a scenario's changes. Times are the scenario's seconds; the caller keeps the clock, and the
 * devices stamp the records. Any thread may call any method after {@link #load}.
 */
public interface ControlPlane {
  /** Records the inventory, the apps, their config with the initial changes, and the tables. */
  void load();

  /**
   * When the next step is due: a change, an undoing, the end of convergence, an edge of a bug's
   * {@code during}, or an app's or a switch's part in one of those. Infinite if none is left.
   */
  double nextStepSeconds();

  /** Takes every step that is due by then, in order. */
  void advanceTo(double seconds);

  /**
   * Has this share's apps and switches do what has waited until then, and gives its background
   * changes their time. Calls from several threads share the work.
   */
  void deliver(double seconds);

  /**
   * Makes about this many harmless switch-table changes, with the scenario's hot devices and in-use
   * share. Calls from several threads run side by side. Each share is given the whole fabric's
   * number, and makes its part of them.
   *
   * @return how many it made; a line changes tens of switches, so carry the difference over
   */
  long background(long changes);

  /** The same for a burst, which lands on these switches only. */
  long burst(long changes, Names devices);

  /** The causes that stand for this change: one, or one for each link or switch. */
  List<Blame> blame(String changeId);
}
