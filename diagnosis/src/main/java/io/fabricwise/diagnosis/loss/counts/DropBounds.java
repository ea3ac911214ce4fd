package io.fabricwise.diagnosis.loss.counts;

import static io.fabricwise.model.Checks.check;

/** How many of some counted drops can be one loss's own. */
public record DropBounds(long least, long most) {
  public static final DropBounds NONE = new DropBounds(0, 0);

  /** A packet counts when it is sent and is recorded when it ends, so the two never quite agree. */
  private static final double SLACK = 0.01;

  public DropBounds {
    check(0 <= least && least <= most, "%s to %s are no bounds", least, most);
  }

  static DropBounds exactly(long packets) {
    return new DropBounds(packets, packets);
  }

  public DropBounds plus(DropBounds other) {
    return new DropBounds(least + other.least, most + other.most);
  }

  public boolean isExact() {
    return areTight((double) least, (double) most);
  }

  static boolean areTight(double least, double most) {
    return most - least <= SLACK * most;
  }
}
