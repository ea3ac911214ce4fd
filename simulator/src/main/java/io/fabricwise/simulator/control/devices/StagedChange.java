package io.fabricwise.simulator.control.devices;

/**
 * A change that its switch has got ready when it was sent, and so still in the cache. Making it
 * after the switch's delay then reads little.
 */
public interface StagedChange {
  /** How many times to call {@link #fetch}. */
  int LEVELS = 3;

  /**
   * Brings one more level of what {@link #make} will read into the cache. Called for many changes
   * in a short loop, the misses overlap. The result means nothing.
   */
  long fetch(int level);

  void make();
}
