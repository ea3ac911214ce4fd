package io.fabricwise.simulator.control;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.control.devices.DeviceLog;
import io.fabricwise.simulator.control.devices.Network;
import io.fabricwise.simulator.control.devices.SwitchTables;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Times the control plane alone on a scenario file, against devices that only count. */
final class ControlPlaneBenchmark implements Network {
  private static final int THREADS = 4;
  private static final int CHANGES_PER_THREAD = 2_000_000;

  private final LongAdder onSwitches = new LongAdder();
  private final LongAdder elsewhere = new LongAdder();
  private final Map<String, Sink> logs = new ConcurrentHashMap<>();
  private final List<Sink> switches;

  private ControlPlaneBenchmark(Fabric fabric) {
    switches =
        fabric.names().stream().map(name -> new Sink(name, onSwitches, new AtomicLong())).toList();
  }

  public static void main(String[] arguments) {
    Scenario scenario = ScenarioReader.read(Path.of(arguments[0]));
    Fabric fabric = Fabric.of(scenario.fabric());
    ControlPlaneBenchmark network = new ControlPlaneBenchmark(fabric);
    Controllers control = new Controllers(scenario, fabric, network);
    network.time("load", control::load);
    System.gc();
    System.out.printf(
        "live heap: %d MiB%n",
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    for (int round = 0; round < 2; round++) {
      network.time(
          "background",
          () ->
              IntStream.range(0, THREADS)
                  .parallel()
                  .forEach(_ -> control.background(CHANGES_PER_THREAD)));
    }
    while (control.nextStepSeconds() < Double.POSITIVE_INFINITY) {
      network.time(
          "step at " + control.nextStepSeconds(),
          () -> control.advanceTo(control.nextStepSeconds()));
    }
  }

  private void time(String what, Runnable action) {
    Duration cpu = cpu();
    long start = System.nanoTime();
    action.run();
    System.out.printf(
        "%s: %.3f s, %.2f s of CPU, %d switch records, %d others%n",
        what,
        (System.nanoTime() - start) / 1e9,
        cpu().minus(cpu).toMillis() / 1e3,
        onSwitches.sumThenReset(),
        elsewhere.sumThenReset());
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  @Override
  public SwitchTables tables(int device) {
    return switches.get(device);
  }

  @Override
  public DeviceLog log(String device) {
    return logs.computeIfAbsent(device, _ -> new Sink(device, elsewhere, new AtomicLong()));
  }

  private record Sink(String name, LongAdder count, AtomicLong seq) implements SwitchTables {
    private RecordId next() {
      count.increment();
      return new RecordId(name, 1, seq.incrementAndGet());
    }

    @Override
    public RecordId insert(Tuple tuple, Source source) {
      return next();
    }

    @Override
    public RecordId delete(Tuple tuple, Source source) {
      return next();
    }

    @Override
    public RecordId derive(Tuple tuple, String rule, List<RecordId> causes) {
      return next();
    }

    @Override
    public RecordId underive(Tuple tuple, String rule, List<RecordId> causes) {
      return next();
    }

    @Override
    public void power(boolean on) {}

    @Override
    public Tuple installedRoute(Tuple route) {
      return null;
    }

    @Override
    public List<String> members(String group) {
      return List.of();
    }
  }
}
