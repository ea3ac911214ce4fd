package io.fabricwise.simulator.run;

import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Question;
import io.fabricwise.simulator.control.ControlPlane;
import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.dataplane.Agents;
import io.fabricwise.simulator.dataplane.DataPlane;
import io.fabricwise.simulator.dataplane.TrafficSource;
import io.fabricwise.simulator.run.check.Tally;
import io.fabricwise.simulator.run.fault.AgentFaults;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.DoubleConsumer;

/** A scenario's network, with its parts joined. Whoever drives it keeps the time. */
final class Simulation {
  private static final Duration LOAD_LIMIT = Duration.ofMinutes(10);

  /** However long history is, its changes are made in about this many steps. */
  private static final double HISTORY_TICKS = 100_000;

  private static final double JUST_BEFORE_START = -1e-6;

  final Plan plan;
  final RunClock clock;
  final Agents agents;
  final DataPlane network;
  final ControlPlane control;
  final TrafficSource traffic;
  final ChangePacer pacer;
  final AgentFaults agentFaults;
  private double reached;

  /** The agents' time must stand at the clock's initial time. */
  Simulation(Plan plan, RunClock clock, Agents agents, int senders) {
    Scenario scenario = plan.scenario();
    this.plan = plan;
    this.clock = clock;
    this.agents = agents;
    network = new DataPlane(plan.fabric(), agents, AgentFaults.crashing(scenario));
    traffic =
        new TrafficSource(scenario, network, plan.activePairs(), plan.scriptedPairs(), senders);
    control = new Controllers(scenario, plan.fabric(), network);
    pacer = new ChangePacer(scenario.changeRate(), control, clock.firstSecond(), scenario.seed());
    agentFaults = new AgentFaults(scenario, network);
    reached = clock.firstSecond();
  }

  /** Records the first state, and returns once it is acknowledged. */
  void load() throws IOException {
    control.load();
    network.reporters().forEach(reporter -> reporter.device().restated());
    flush("the first state");
  }

  /** Plays the time before the run with backdated stamps, and returns once it is acknowledged. */
  void loadHistory() throws IOException {
    double every = Math.rint(plan.scenario().traffic().historyStepSeconds());
    double tick = Math.max(0.1, -clock.firstSecond() / HISTORY_TICKS);
    NavigableSet<Double> edges = new TreeSet<>(traffic.edges().boxed().toList());
    edges.add(0.0);
    for (double from = clock.firstSecond(); from < 0; ) {
      playUntil(from, tick, _ -> {});
      // A span of counts ends with the second in which anything changes, so one state stands for
      // it.
      double change = Math.min(nextStepSeconds(), edges.tailSet(from, false).getFirst());
      double to = Math.min(Math.ceil(change), (Math.floor(from / every) + 1) * every);
      playUntil((from + to) / 2, tick, _ -> {});
      long begins = clock.time(from);
      traffic.beginPast(
          begins,
          begins + Math.round((to - from) * Times.SECOND),
          (from + to) / 2,
          -clock.firstSecond() / every);
      traffic.endPast();
      from = to;
    }
    playUntil(JUST_BEFORE_START, tick, _ -> {});
    agents.advanceTo(clock.time(JUST_BEFORE_START));
    flush("the history");
  }

  void flush(String what) throws IOException {
    if (!agents.flush(LOAD_LIMIT)) {
      throw new IOException(
          "the recorders did not take " + what + " within " + LOAD_LIMIT.toMinutes() + " minutes");
    }
  }

  /** Moves virtual time on, stopping at each step and at least once a tick. */
  void playUntil(double end, double tick, DoubleConsumer atEachStop) {
    while (reached < end || nextStepSeconds() <= end) {
      reached = Math.max(reached, Math.min(Math.min(end, reached + tick), nextStepSeconds()));
      agents.advanceTo(clock.time(reached));
      if (nextStepSeconds() <= reached) {
        // Set time outruns the marks, and a device that this step silences can send no later one.
        agents.flush(LOAD_LIMIT);
        takeSteps(reached);
      }
      pacer.makeAll(reached);
      atEachStop.accept(reached);
    }
  }

  /** When the next scripted thing happens to the network or to an agent. */
  double nextStepSeconds() {
    return Math.min(control.nextStepSeconds(), agentFaults.nextStepSeconds());
  }

  void takeSteps(double seconds) {
    agentFaults.advanceTo(seconds);
    control.advanceTo(seconds);
  }

  /** All that the recorder is told. */
  Question question(int src, int dst, Span window) {
    return Question.of(Integer.toString(src), Integer.toString(dst))
        .during(Times.instant(clock.time(window.from())), Times.instant(clock.time(window.to())));
  }

  Tally newTally() {
    return new Tally(plan.scenario(), control::blame);
  }
}
