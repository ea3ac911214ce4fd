package io.fabricwise.simulator.scenario;

/**
 * How large the tables and config files are. A size of 0 asks for no padding.
 *
 * @param perPod whether computed routes summarise remote racks by pod
 * @param appWorkers how many processes each app runs as; 0 leaves it to the load
 */
public record Tables(
    boolean perPod, PerTier routes, PerTier aclEntries, int configLinesPerApp, int appWorkers) {
  public static final Tables UNPADDED = new Tables(false, PerTier.ZERO, PerTier.ZERO, 0);

  public Tables(boolean perPod, PerTier routes, PerTier aclEntries, int configLinesPerApp) {
    this(perPod, routes, aclEntries, configLinesPerApp, 0);
  }

  /** A number for each kind of switch. */
  public record PerTier(int tor, int agg, int spine, int core) {
    public static final PerTier ZERO = new PerTier(0, 0, 0, 0);
  }
}
