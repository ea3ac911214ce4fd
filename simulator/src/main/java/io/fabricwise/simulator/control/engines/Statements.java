package io.fabricwise.simulator.control.engines;

import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.engine.Progress;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.control.devices.Network;
import io.fabricwise.simulator.control.devices.Switches;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Seconds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Has each app say what it has sent, and each switch what it has applied. After new work it takes a
 * checkpoint, which an app states once all that it owes from before is out. A marker then follows
 * through every switch's queue. Runs on the share that leads. Not thread-safe.
 */
public final class Statements {
  private static final double CHECKPOINTS_PER_SECOND = 4;
  private static final double CHECKPOINTS_AT_ONCE = 100;

  /** A round is a record on every switch, which is nearly all of the cost. */
  private static final double ROUNDS_PER_SECOND = 1;

  private static final double RECORDS_AT_ONCE = 5000;

  /** Background changes are followed at this pace, and in history by their number. */
  private static final double BACKGROUND_SECONDS = 1;

  private static final long PAST_CHANGES_PER_RECORD = 100;

  /** A token bucket in the scenario's time, so that a quiet fabric's statements come at once. */
  private static final class Allowance {
    private final double gapSeconds;
    private final double burstSeconds;
    double nextSeconds = Seconds.INITIAL;

    Allowance(double perSecond, double atOnce) {
      gapSeconds = 1 / perSecond;
      burstSeconds = Math.max(0, atOnce - 1) * gapSeconds;
    }

    boolean take(double seconds) {
      boolean allowed = nextSeconds <= seconds;
      if (allowed) {
        nextSeconds = Math.max(nextSeconds, seconds - burstSeconds) + gapSeconds;
      }
      return allowed;
    }
  }

  /** The inputs so far. What the workers owe for them is known once they have been told. */
  private static final class Checkpoint {
    final double toldAt;
    final Map<String, Double> settledAt = new HashMap<>();
    boolean told;
    long step;

    Checkpoint(double toldAt) {
      this.toldAt = toldAt;
    }

    void waitFor(List<Double> byApp) {
      for (int i = 0; i < byApp.size(); i++) {
        settledAt.merge(Schema.APPS.get(i), byApp.get(i), Math::max);
      }
    }
  }

  private final Network network;
  private final Engines engines;
  private final Workers workers;
  private final Switches switches;
  private final long pastChanges;
  private final Allowance checkpoints = new Allowance(CHECKPOINTS_PER_SECOND, CHECKPOINTS_AT_ONCE);
  private final Allowance rounds;
  private final Map<String, Progress> apps = new LinkedHashMap<>();
  private final Deque<Checkpoint> untold = new ArrayDeque<>();
  private final NavigableSet<Double> moments = new TreeSet<>();
  private double now = Seconds.INITIAL;
  private double lookedAt = Seconds.INITIAL;
  private long changesCovered;
  private boolean appsWereBusy;
  private boolean checkpointOwed;
  private boolean roundOwed;

  public Statements(
      Fabric fabric, Network network, Engines engines, Workers workers, Switches switches) {
    this.network = network;
    this.engines = engines;
    this.workers = workers;
    this.switches = switches;
    pastChanges = PAST_CHANGES_PER_RECORD * (fabric.size() + Schema.APPS.size());
    rounds = new Allowance(ROUNDS_PER_SECOND, RECORDS_AT_ONCE / fabric.size());
    Schema.APPS.forEach(app -> apps.put(app, new Progress()));
  }

  /** When a statement that is on its way is next due. */
  public double nextSeconds() {
    double next = moments.isEmpty() ? Seconds.NEVER : moments.first();
    next = checkpointOwed ? Math.min(next, checkpoints.nextSeconds) : next;
    return roundOwed ? Math.min(next, rounds.nextSeconds) : next;
  }

  /**
   * Writes the statements that are due. The engines must have come as far.
   *
   * @param timeStands whether the clock is set, and this moment's work is over
   */
  public void write(double seconds, boolean timeStands) {
    now = seconds;
    checkpointOwed |= engines.takeNews() || backgroundIsNews();
    boolean taken = checkpointOwed && checkpoints.take(now);
    if (taken) {
      checkpoint(timeStands);
    }
    while (!untold.isEmpty() && untold.element().toldAt <= now) {
      askWorkers(untold.remove());
    }
    stateSent();
    boolean marked = roundOwed && rounds.take(now);
    if (marked) {
      roundOwed = false;
      long through = close(timeStands);
      workers.send(now);
      switches.mark(Progress.applied(through), now);
      if (timeStands) {
        switches.awaitMarkers();
      }
      switches.distinctDelays().forEach(delay -> moments.add(now + delay));
    }
    if (timeStands && (taken || marked)) {
      // Two seconds of a scenario can fall into one microsecond.
      network.observe(network.now() + 1);
    }
    moments.headSet(now, true).clear();
  }

  private boolean backgroundIsNews() {
    if (now == Seconds.INITIAL || now < lookedAt + BACKGROUND_SECONDS) {
      return false;
    }
    lookedAt = now;
    long made = workers.backgroundChanges();
    boolean news =
        now < 0 ? made - changesCovered >= pastChanges : made > changesCovered || appsWereBusy;
    changesCovered = news ? made : changesCovered;
    return news;
  }

  /** The latest time with which nothing more will be stamped. */
  private long close(boolean timeStands) {
    long time = network.now();
    if (!timeStands) {
      network.observe(time + 1);
    }
    return time;
  }

  private void checkpoint(boolean timeStands) {
    checkpointOwed = false;
    workers.send(now);
    long through = close(timeStands);
    var checkpoint = new Checkpoint(engines.toldAt());
    checkpoint.waitFor(engines.settledAt());
    untold.add(checkpoint);
    moments.add(checkpoint.toldAt);
    apps.forEach((app, progress) -> progress.committed(through, () -> hasSent(app, checkpoint)));
  }

  private void askWorkers(Checkpoint checkpoint) {
    workers.settledAt(now).forEach(checkpoint::waitFor);
    checkpoint.told = true;
    checkpoint.step = engines.steps();
    moments.addAll(checkpoint.settledAt.values());
    // The tuples that they have yet to record are inputs too, and need a later checkpoint.
    appsWereBusy = checkpoint.settledAt.values().stream().anyMatch(seconds -> seconds > now);
  }

  private boolean hasSent(String app, Checkpoint checkpoint) {
    return checkpoint.told
        && checkpoint.settledAt.getOrDefault(app, Seconds.INITIAL) <= now
        && !engines.holdsBack(app, checkpoint.step);
  }

  private void stateSent() {
    Map<String, Tuple> due = new LinkedHashMap<>();
    apps.forEach((app, progress) -> progress.statement().ifPresent(sent -> due.put(app, sent)));
    if (!due.isEmpty()) {
      workers.send(now);
      due.forEach((app, sent) -> network.log(Schema.device(app)).insert(sent, Source.CLOCK));
      roundOwed = true;
    }
  }
}
