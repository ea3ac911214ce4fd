package io.fabricwise.simulator.scenario;

import java.util.List;

/** The background of harmless switch-table changes. */
public record ChangeRate(
    List<Phase> phases,
    List<Burst> bursts,
    List<Hot> hot,
    double inUseShare,
    double rerouteShare,
    Past history) {
  public static final ChangeRate NONE =
      new ChangeRate(List.of(), List.of(), List.of(), 0, 0, Past.NONE);

  /** The most changes a second in any phase. */
  public double peakPerSecond() {
    return phases.stream().mapToDouble(Phase::perSecond).max().orElse(0);
  }

  public record Phase(double from, double to, double perSecond) {}

  public record Burst(double at, long rules, double overSeconds, Names devices) {}

  /** Switches that receive, or an app that causes, this share of the changes. */
  public record Hot(Names devices, double share) {}

  /** The rates before the timed run. */
  public record Past(
      double perSecond, double rolloutsPerDay, long rolloutChanges, double rolloutSeconds) {
    public static final Past NONE = new Past(0, 0, 0, 0);
  }
}
