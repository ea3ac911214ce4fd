package io.fabricwise.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.SplittableRandom;

/** How long an app process takes to act on an input, and a switch to apply what it is sent. */
public record Propagation(Range ofApp, Range ofSwitch) {
  public static final Propagation NONE = new Propagation(Range.ZERO, Range.ZERO);

  public record Range(double leastMillis, double mostMillis) {
    public static final Range ZERO = new Range(0, 0);

    /** A device's delay. It depends on nothing else, so a run with other changes has the same. */
    public double seconds(long seed, String device) {
      long name = Hashing.farmHashFingerprint64().hashString(device, UTF_8).asLong();
      double drawn = new SplittableRandom(seed ^ name).nextDouble() * (mostMillis - leastMillis);
      return (leastMillis + Math.floor(drawn)) / 1000;
    }
  }

  public boolean isInstant() {
    return equals(NONE);
  }
}
