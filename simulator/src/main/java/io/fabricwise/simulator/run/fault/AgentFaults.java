package io.fabricwise.simulator.run.fault;

import com.google.common.collect.Maps;
import io.fabricwise.simulator.dataplane.DataPlane;
import io.fabricwise.simulator.dataplane.Reporter;
import io.fabricwise.simulator.scenario.RecorderFault;
import io.fabricwise.simulator.scenario.RecorderFault.Kind;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Cuts agents off, and crashes them. A crashed agent is cut off for the fault's span, then loses
 * what it held and starts a new incarnation.
 */
public final class AgentFaults {
  private record Step(double at, RecorderFault fault, boolean begins) {}

  /** Packets that were on their way to a crashed agent are reported this much later, at most. */
  private static final double AFTERMATH_SECONDS = 2;

  private final DataPlane network;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(
          Comparator.comparingDouble(Step::at).thenComparing(step -> !step.begins()));
  private final List<RecorderFault> active = new ArrayList<>();

  /** When each fault that has ended did so, which may be later than it was due. */
  private final Map<RecorderFault, Double> endedAt = new HashMap<>();

  private final List<String> notMade = new ArrayList<>();

  public AgentFaults(Scenario scenario, DataPlane network) {
    this.network = network;
    for (RecorderFault fault : scenario.recorderFaults()) {
      if (fault.kind().hitsAgents()) {
        steps.add(new Step(fault.at(), fault, true));
        steps.add(new Step(fault.until(), fault, false));
      }
    }
  }

  /** The devices whose agents the scenario crashes. */
  public static Predicate<String> crashing(Scenario scenario) {
    return device ->
        scenario.recorderFaults().stream()
            .anyMatch(fault -> fault.kind() == Kind.AGENT_CRASH && fault.target().matches(device));
  }

  public synchronized double nextStepSeconds() {
    return steps.isEmpty() ? Double.POSITIVE_INFINITY : steps.element().at();
  }

  /** Takes the steps due by then. Infinity heals every fault. */
  public synchronized void advanceTo(double seconds) {
    while (!steps.isEmpty() && steps.element().at() <= seconds) {
      Step step = steps.remove();
      RecorderFault fault = step.fault();
      List<Reporter> devices =
          network.reporters().stream()
              .filter(device -> fault.target().matches(device.name()))
              .toList();
      if (step.begins()) {
        active.add(fault);
        if (devices.isEmpty()) {
          notMade.add(fault.describe() + " could not be made: no device has that name");
        }
      } else {
        active.remove(fault);
        endedAt.put(fault, seconds);
      }
      for (Reporter device : devices) {
        if (!step.begins() && fault.kind() == Kind.AGENT_CRASH) {
          network.crash(device);
        }
        network.cutOff(
            device, active.stream().anyMatch(other -> other.target().matches(device.name())));
      }
    }
  }

  /** Whether the device was crashed or cut off at some moment of a span that ends now. */
  public synchronized boolean hasHit(String device, Span lately) {
    return Stream.concat(
            active.stream(),
            Maps.filterValues(endedAt, end -> end + AFTERMATH_SECONDS >= lately.from())
                .keySet()
                .stream())
        .anyMatch(fault -> fault.target().matches(device));
  }

  public synchronized List<String> notMade() {
    return List.copyOf(notMade);
  }
}
