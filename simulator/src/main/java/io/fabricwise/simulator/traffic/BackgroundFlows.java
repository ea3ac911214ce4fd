package io.fabricwise.simulator.traffic;

/** Decides which of the active pairs send a flow, and when. One thread's. */
sealed interface BackgroundFlows permits Lineup, Sweep.Sweeper {
  double LEAD_IN_SECONDS = 3;

  /**
   * Sends some of what is due by this second of the run, which is {@code time} in the cluster.
   *
   * @return by how many seconds it is still behind; 0 once all is sent
   */
  double send(double seconds, long time);

  /**
   * Sends some of the traffic that leads up to the run, after it has {@linkplain Carrier#walk
   * walked} every pair.
   *
   * @return false once it has all been sent
   */
  boolean leadIn(long time);
}
