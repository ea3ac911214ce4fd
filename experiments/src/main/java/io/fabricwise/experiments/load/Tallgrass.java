package io.fabricwise.experiments.load;

import static com.google.common.base.Preconditions.checkState;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Transport;
import io.fabricwise.model.Placement;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.dataplane.Agents;
import io.fabricwise.simulator.dataplane.DataPlane;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.Scaling;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.traffic.Sender;
import io.fabricwise.simulator.traffic.TrafficSource;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The simulator on the Tallgrass fabric in virtual time, without incidents, into a consumer. */
public final class Tallgrass {
  public static final int CHANGES_A_SECOND = 400_000;
  public static final long START = Times.parse("2026-06-01T12:00:00Z");

  private static final Path FILE = Path.of("scenarios/tallgrass.yaml");
  private static final int TICKS_A_SECOND = 200;

  private final Agents agents;
  private final Controllers control;
  private final Sender sender;
  private long ticks;
  private long owed;

  /** The scenario as it is. */
  public static Scenario full() {
    return ScenarioReader.read(FILE);
  }

  /** All 6,000 switches, with routes summarised by pod and no padding, and less traffic. */
  public static Scenario withSmallTables(double traffic) throws IOException {
    String yaml =
        Files.readString(FILE)
            .replace("per_rack", "per_pod")
            .replaceAll("(?m)^  (routes|acl_entries): .*\n", "");
    return Scaling.timesLoad(ScenarioReader.parse(FILE.toString(), yaml), traffic);
  }

  /** Records the first state. */
  public Tallgrass(Scenario scenario, Consumer<Batch> sink) {
    Plan plan = Plan.of(scenario);
    agents =
        new Agents(
            List.of(
                Agent.polled(
                    new Tap(sink),
                    Placement.evenlyOver(List.of("tap")),
                    new AgentOptions().startAt(START - Times.SECOND).ticker(() -> 0))));
    var network = new DataPlane(plan.fabric(), agents, _ -> false);
    sender =
        new TrafficSource(scenario, network, plan.activePairs(), plan.scriptedPairs(), 1)
            .senders()
            .getFirst();
    control = new Controllers(scenario, plan.fabric(), network);
    control.load();
    flush();
  }

  /** Plays one more second, with this many changes to switches' tables. */
  public void playSecond(int changes) {
    for (int i = 0; i < TICKS_A_SECOND; i++) {
      ticks++;
      agents.advanceTo(START + ticks * Times.SECOND / TICKS_A_SECOND);
      owed += changes / TICKS_A_SECOND;
      while (owed > 0) {
        owed -= control.background(owed);
      }
      control.flush();
      while (sender.send((double) ticks / TICKS_A_SECOND, agents.now()) > 0) {
        // Each round sends a bounded number of flows.
      }
      agents.controllers().poll();
    }
    flush();
  }

  private void flush() {
    checkState(agents.flush(Duration.ofMinutes(10)), "the agent did not drain");
  }

  private record Tap(Consumer<Batch> sink) implements Transport {
    @Override
    public Connection connect(String node, StreamKind kind, Listener listener) {
      return new Connection() {
        @Override
        public void send(Frame frame) {
          frame.getBatchesList().forEach(sink);
          listener.onReply(FrameReply.newBuilder().setId(frame.getId()).build());
        }

        @Override
        public void close() {}
      };
    }
  }
}
