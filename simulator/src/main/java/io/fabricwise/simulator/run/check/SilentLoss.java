package io.fabricwise.simulator.run.check;

/** When loss that only the counts show must be found. Less may be found, or not. */
public final class SilentLoss {
  /** Two whole intervals of counts. */
  public static final double EVIDENT_SECONDS = 2;

  /** This many lost packets must show, however short the time. */
  public static final double EVIDENT_PACKETS = 200;

  private static final double FEWEST_PACKETS = 40;

  private SilentLoss() {}

  /** The counts place an edge of such loss within this. */
  public static double edgeSeconds(double lostPerSecond) {
    return EVIDENT_SECONDS + EVIDENT_PACKETS / lostPerSecond;
  }

  public static boolean isEvident(double seconds, double packets) {
    return packets >= (seconds >= EVIDENT_SECONDS ? FEWEST_PACKETS : EVIDENT_PACKETS);
  }
}
