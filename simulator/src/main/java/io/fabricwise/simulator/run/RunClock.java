package io.fabricwise.simulator.run;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.Times;
import io.fabricwise.model.api.Status;
import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Scenario;
import java.io.IOException;
import java.time.Instant;

/**
 * Turns a scenario's seconds into cluster time. History ends when its loading began, and the timed
 * run starts once that is done, so the two have different origins.
 */
public final class RunClock {
  private static final long INITIAL_LEAD = Times.SECOND;
  private static final long MOST_WAIT = 5 * Times.SECOND;

  private final long historyEnd;
  private final double firstSecond;
  private volatile long start;

  RunClock(Scenario scenario, long now) {
    historyEnd = now - Math.floorMod(now, Times.SECOND);
    start = historyEnd;
    double earliest =
        scenario.changes().stream()
            .mapToDouble(Change::at)
            .filter(at -> at < 0 && Double.isFinite(at))
            .min()
            .orElse(1);
    firstSecond = Math.floor(Math.min(-scenario.historySeconds(), earliest - 1));
  }

  /** A clock by the cluster's time, whose first state comes after any earlier run's last mark. */
  static RunClock on(ClusterFolder cluster, Plan plan) throws IOException, InterruptedException {
    Status status = ClusterApi.await(ClusterApi.to(cluster).status());
    long now = Times.of(status.time());
    long initial = new RunClock(plan.scenario(), now).initialTime();
    long wait = 0;
    for (Status.Device device : status.devices()) {
      Instant recorded = device.completeThrough();
      if (recorded != null
          && (plan.fabric().has(device.device())
              || Controllers.DEVICES.contains(device.device()))) {
        wait = Math.max(wait, Times.of(recorded) + Times.SECOND - initial);
        require(
            wait <= MOST_WAIT,
            "this cluster holds %s through %s, and the scenario would record it from %s. Use another cluster",
            device.device(),
            recorded,
            Times.format(initial));
      }
    }
    Thread.sleep(wait / Times.MILLISECOND);
    return new RunClock(plan.scenario(), now + wait);
  }

  /** Gives another share the same clock, as its {@code now}. */
  long historyEnd() {
    return historyEnd;
  }

  /** Where history begins: a whole number, and 0 if there is none. */
  double firstSecond() {
    return firstSecond;
  }

  /** When the first state is recorded. */
  long initialTime() {
    return time(firstSecond) - INITIAL_LEAD;
  }

  void startAt(long time) {
    start = time;
  }

  /** The inverse of {@link #time}. All of the pause between history and the run is second 0. */
  double seconds(long time) {
    return (double) (time >= start ? time - start : Math.min(0, time - historyEnd)) / Times.SECOND;
  }

  public long time(double seconds) {
    if (Double.isInfinite(seconds)) {
      return initialTime();
    }
    return (seconds < 0 ? historyEnd : start) + Math.round(seconds * Times.SECOND);
  }
}
