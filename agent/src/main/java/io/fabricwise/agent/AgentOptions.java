package io.fabricwise.agent;

import static io.fabricwise.model.Checks.require;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An agent's settings, read when it starts. */
public final class AgentOptions {
  ThreadFactory threads = Thread::new;
  long memoryBytes = 256L << 20;
  WhenFull whenFull = WhenFull.BLOCK;
  @Nullable Path spoolFolder;
  long spoolBytes;
  LongSupplier ticker = () -> Math.floorDiv(System.nanoTime(), 1_000);
  Supplier<LongSupplier> sleepMeter = SleepMeter::ofThisMachine;
  long startAt;
  @Nullable LongSupplier countsWatermark;
  long seed = ThreadLocalRandom.current().nextLong();
  Duration openTimeout = Duration.ofSeconds(60);

  /** The most that unacknowledged entries may take in memory, for all devices together. */
  public AgentOptions memoryBytes(long bytes) {
    require(bytes > 0, "an agent needs some memory");
    memoryBytes = bytes;
    return this;
  }

  public AgentOptions whenFull(WhenFull policy) {
    whenFull = policy;
    return this;
  }

  /**
   * Moves what cannot be sent to this folder, and sends what an earlier process left there.
   *
   * <p>Records then outlive a long outage and a restart of the process. It is off because the agent
   * knows of no folder that it may fill. Turn it on wherever the device has a disk. The gain was
   * not measured. See journal/decisions/spool-damage.md.
   */
  public AgentOptions spool(Path folder, long bytes) {
    require(bytes > 0, "a spool needs some room");
    spoolFolder = folder;
    spoolBytes = bytes;
    return this;
  }

  /**
   * A monotonic clock in microseconds, with any origin. No stamp comes from the wall clock.
   *
   * @hidden
   */
  public AgentOptions ticker(LongSupplier micros) {
    return ticker(micros, () -> 0);
  }

  /**
   * Likewise, with how long it is known to have stood still so far.
   *
   * @hidden
   */
  public AgentOptions ticker(LongSupplier micros, LongSupplier sleptMicros) {
    ticker = micros;
    sleepMeter = () -> sleptMicros;
    return this;
  }

  /**
   * Starts with a clock that stands at this time, until {@link Agent#advanceTo} moves it.
   *
   * <p>Records can then have times in the past. It is off because a live device must follow the
   * cluster's clock. Turn it on to load history, or to simulate. The gain was not measured. See
   * journal/bugs/L08-shared-incarnation.md.
   */
  public AgentOptions startAt(long time) {
    require(time > 0, "a time must be after 1970");
    startAt = time;
    return this;
  }

  /**
   * For a data plane that may fall behind the clock: gives the earliest sending time that it may
   * still count or record. The counts and packet marks wait for it. It is read from any thread. All
   * of the agent's devices then count from their opening.
   *
   * <p>Counts that come late then still count. It is off because only the caller knows how far
   * behind it is. Turn it on if packets are counted from a queue. The gain was not measured. See
   * journal/decisions/visible-expiry.md.
   */
  public AgentOptions countsWatermark(LongSupplier time) {
    countsWatermark = time;
    return this;
  }

  /**
   * Seeds the jitter of retries.
   *
   * @hidden
   */
  public AgentOptions seed(long value) {
    seed = value;
    return this;
  }

  /**
   * Makes the agent's three threads.
   *
   * @hidden
   */
  public AgentOptions threads(ThreadFactory factory) {
    threads = factory;
    return this;
  }

  /** How long opening a device, or going live, waits for the cluster. */
  public AgentOptions openTimeout(Duration timeout) {
    openTimeout = timeout;
    return this;
  }
}
