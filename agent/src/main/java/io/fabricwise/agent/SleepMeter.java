package io.fabricwise.agent;

import io.fabricwise.model.Times;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * How long the machine has slept, in microseconds. On waking, Linux adds that time to the wall
 * clock and the boot-time clock, and not to the monotonic one. A step moves only the wall clock.
 * Confined to one thread.
 */
final class SleepMeter implements LongSupplier {
  /** Of the boot-time clock, as Java can read it. */
  private static final long RESOLUTION = 10 * Times.MILLISECOND;

  private final LongSupplier wallLead;
  private final Supplier<OptionalLong> bootLead;
  private long lastWallLead;
  private OptionalLong lastBootLead;
  private long slept;

  /** Each lead is that clock less the monotonic one. */
  SleepMeter(LongSupplier wallLead, Supplier<OptionalLong> bootLead) {
    this.wallLead = wallLead;
    this.bootLead = bootLead;
    lastWallLead = wallLead.getAsLong();
    lastBootLead = bootLead.get();
  }

  static SleepMeter ofThisMachine() {
    return new SleepMeter(ClusterClock::origin, SleepMeter::readBootLead);
  }

  @Override
  public long getAsLong() {
    long wall = wallLead.getAsLong();
    // The boot-time clock is in a file, so it is read only when the wall clock has moved.
    if (!ClusterClock.agree(wall, lastWallLead)) {
      OptionalLong boot = bootLead.get();
      if (boot.isPresent() && lastBootLead.isPresent()) {
        long leap = boot.getAsLong() - lastBootLead.getAsLong();
        if (leap > 0 && wall > lastWallLead && !ClusterClock.agree(leap, 0)) {
          slept += Math.min(wall - lastWallLead, leap + RESOLUTION);
        }
      }
      lastWallLead = wall;
      lastBootLead = boot;
    }
    return slept;
  }

  private static OptionalLong readBootLead() {
    // The thread may stand still between the two readings.
    return LongStream.range(0, 3)
        .flatMap(i -> readUptime().stream().map(uptime -> uptime - System.nanoTime() / 1000))
        .max();
  }

  private static OptionalLong readUptime() {
    try (FileInputStream file = new FileInputStream("/proc/uptime")) {
      String text = new String(file.readAllBytes(), StandardCharsets.US_ASCII);
      double seconds = Double.parseDouble(text.split(" ", 2)[0]);
      return OptionalLong.of(Math.round(seconds * Times.SECOND));
    } catch (IOException | NumberFormatException notLinux) {
      return OptionalLong.empty();
    }
  }
}
