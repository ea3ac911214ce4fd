package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioException;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Seconds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/**
 * Gives a plain incident what real networks have: a repair, delays, staged rollouts, devices that
 * restart, and racks that are added or renumbered.
 */
final class Timing {
  private static final double LONGEST_SECONDS = 60;
  private static final double SHORTEST_SECONDS = 0.02;

  /** A longer run sends about as many packets, and makes as many changes, as one of this length. */
  private static final double FULL_RATE_SECONDS = 20;

  /** The run goes on for this long after its last change has reached its last switch. */
  private static final double QUIET_SECONDS = 3;

  /** A new rack's routes pass at most this many apps and switches, one after another. */
  private static final int SLOWEST_STEPS = 4;

  private final Generated plain;
  private final RandomGenerator random;
  private ScenarioText file;

  Timing(Generated plain, RandomGenerator random) {
    this.plain = plain;
    this.random = random;
    file = new ScenarioText(plain.withoutTruth());
  }

  static boolean isDelayed(Scenario scenario) {
    return !scenario.fabric().propagation().isInstant()
        || scenario.changes().stream().anyMatch(change -> change.rolloutSeconds() > 0);
  }

  /** The file, up to its question's truth. */
  String draw() {
    if (random.nextBoolean()) {
      repair();
    }
    double slowest = 0;
    if (!oneIn(3)) {
      slowest = Math.max(delay(), stageRollouts());
      // Half have each step made while the one before is still on its way.
      if (random.nextBoolean()) {
        file = file.slowed(Math.ceil(logUniform(1, 1 + 3 * slowest)));
      }
    }
    Scenario scenario = ScenarioReader.parse("timing", file.text());
    ControlRun run = new Reruns(scenario).actual();
    double settled =
        scenario.changes().stream()
            .flatMapToDouble(change -> DoubleStream.of(change.at(), change.until()))
            .filter(Double::isFinite)
            .map(run::settled)
            .reduce(0, Math::max);
    double end = Math.max(scenario.durationSeconds(), Math.ceil(settled + QUIET_SECONDS));
    if (oneIn(4)) {
      restart(end);
    }
    if (oneIn(4) && scenario.changes().stream().allMatch(each -> each.at() > Seconds.INITIAL)) {
      addRack(Math.ceil(1 + SLOWEST_STEPS * slowest));
    }
    return file.endingAt(end).thinned(Math.max(1, end / FULL_RATE_SECONDS)).text();
  }

  /** Takes back one of the changes that the loss lasts by, or all of them. */
  private void repair() {
    Finding finding = plain.oracle().find(plain.question().about()).orElseThrow();
    List<Change> lasting =
        new ArrayList<>(
            finding.causes().stream().map(plain.scenario()::change).filter(this::canEnd).toList());
    Collections.shuffle(lasting, random);
    double earliest = Math.max(0, finding.spell().from()) + 0.5;
    for (Change change : lasting.stream().limit(oneIn(2) ? 1 : lasting.size()).toList()) {
      double from = Math.max(earliest, change.at() + 0.5);
      file = file.withField(change.id(), "until", millis(from + random.nextDouble(3)));
    }
  }

  /** A version under a later one cannot be rolled back by itself. */
  private boolean canEnd(Change change) {
    return change.until() == Seconds.NEVER
        && switch (change.action()) {
          case Change.Failover _ -> false;
          case Change.Deploy deploy ->
              plain.scenario().changes().stream()
                  .noneMatch(
                      later ->
                          later.at() > change.at()
                              && later.action() instanceof Change.Deploy other
                              && other.app().equals(deploy.app()));
          default -> true;
        };
  }

  /** Returns the most that any app or switch can be late. */
  private double delay() {
    double app = oneIn(5) ? 0 : anyLength();
    double device = oneIn(5) ? 0 : anyLength();
    file =
        file.withFabricField(
            "propagation_ms: {app: %s, switch: %s}".formatted(range(app), range(device)));
    return Math.max(app, device);
  }

  private String range(double mostSeconds) {
    double least = oneIn(2) ? 0 : mostSeconds * random.nextDouble();
    return "[" + Math.round(least * 1000) + ", " + Math.round(mostSeconds * 1000) + "]";
  }

  /** Returns the length of the longest. */
  private double stageRollouts() {
    double longest = 0;
    boolean staged = oneIn(2);
    for (Change change : plain.scenario().changes()) {
      boolean line =
          change.action() instanceof Change.WriteLine
              || change.action() instanceof Change.RemoveLine;
      if (staged && line && oneIn(2)) {
        double seconds = anyLength();
        file = file.withField(change.id(), "rollout_s", seconds);
        longest = Math.max(longest, seconds);
      }
    }
    return longest;
  }

  /** Each begins a new incarnation and restates its tuples, mostly on the pair's paths or apps. */
  private void restart(double end) {
    List<String> onPath =
        plain.oracle().waysAt(0).stream().flatMap(way -> way.path().stream()).distinct().toList();
    List<String> faults = new ArrayList<>();
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      List<String> among = oneIn(2) ? onPath : Controllers.DEVICES;
      String at = Draft.text(millis(random.nextDouble(0.1, end)));
      faults.add(
          "{kind: agent_crash, target: %s, at: %s, until: %s}"
              .formatted(among.get(random.nextInt(among.size())), at, at));
    }
    file = file.withSection("recorder_faults: " + faults);
  }

  /**
   * One of the pair's racks is new, or had other addresses on another switch. That is over before
   * the incident begins, since nothing says whose fault it is if a rack comes late to a broken
   * path.
   */
  private void addRack(double settleSeconds) {
    Question asked = plain.question();
    boolean source = oneIn(3);
    int rack = source ? asked.src() : asked.dst();
    double ready = asked.about().from() - 1;
    double at = ready - settleSeconds;
    String added = "id: added, at: %s, kind: rack_add, rack: %s".formatted(Draft.text(at), rack);
    if (oneIn(2)) {
      added += ", was: " + formerPlace(source);
    }
    file =
        file.beginningAt(at - 2 * settleSeconds)
            .withDecoy(added)
            .withDecoy(
                "id: unrouted, at: initial, until: %s, kind: config, file: routing.conf, line: 499, stmt: {type: %s}"
                    .formatted(Draft.text(at - settleSeconds), Lines.announce(rack, "none")))
            .withDecoy(
                "id: idle, at: initial, until: %s, kind: traffic_stop, src: %s, dst: %s"
                    .formatted(Draft.text(ready), asked.src(), asked.dst()));
  }

  private int formerPlace(boolean ofSource) {
    Question asked = plain.question();
    Reruns reruns = plain.oracle().reruns();
    int place = random.nextInt(reruns.fabric().racks());
    if (place == asked.src()
        || place == asked.dst()
        || !new Oracle(reruns, ofSource ? place : asked.src(), ofSource ? asked.dst() : place)
            .isJoined()) {
      throw new ScenarioException("the pair would not have worked from there");
    }
    return place;
  }

  private double anyLength() {
    return millis(logUniform(SHORTEST_SECONDS, LONGEST_SECONDS));
  }

  private double logUniform(double least, double most) {
    return least * Math.pow(most / least, random.nextDouble());
  }

  private static double millis(double seconds) {
    return Math.round(seconds * 1000) / 1000.0;
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }
}
