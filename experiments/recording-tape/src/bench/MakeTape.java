package bench;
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
import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import io.fabricwise.model.codec.*;

/** Tallgrass at full rate in virtual time (small tables). Writes seconds 6 to 10 to the file in its one argument, and all state before them to the same name with .first. */
public class MakeTape {
  static final long START = Times.parse("2028-06-01T12:00:00Z");
  static int second = -1;
  static DataOutputStream live, first;
  static long[] n = new long[3], bytes = new long[3];
  static synchronized void take(Batch b) {
    try {
      for (var e : b.getEntriesList()) {
        int k = b.getKindValue();
        n[k]++; bytes[k] += e.size();
        if (second >= 6 && second < 10) write(live, b, e.toByteArray(), second - 6);
        else if (second < 6 && k == 0) write(first, b, e.toByteArray(), 0);
      }
    } catch (IOException x) { throw new UncheckedIOException(x); }
  }
  static void write(DataOutputStream o, Batch b, byte[] e, int sec) throws IOException {
    int at = b.getKindValue() == 0
        ? (int) Math.clamp(RecordCodec.time(e) - START - 6_000_000 - 1, 0, 3_999_999)
        : sec * 1_000_000 + Math.floorMod(b.getDevice().hashCode() * 0x9E3779B1, 1_000_000);
    o.writeInt(at); o.writeUTF(b.getDevice()); o.writeByte(b.getKindValue()); o.writeInt(e.length); o.write(e);
  }
  public static void main(String[] a) throws Exception {
    int seconds = 11, threads = 5;
    live = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(a[0]), 1 << 20));
    first = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(a[0] + ".first"), 1 << 20));
    String yaml = Files.readString(Path.of(System.getProperty("scenario", "scenarios/tallgrass.yaml"))).replace("per_rack", "per_pod").replaceAll("(?m)^  (routes|acl_entries): .*\n", "");
    Scenario scenario = ScenarioReader.parse("t", yaml);
    Plan plan = Plan.of(scenario);
    Transport tap = (node, kind, listener) -> new Transport.Connection() {
      public void send(Frame f) { f.getBatchesList().forEach(MakeTape::take); listener.onReply(FrameReply.newBuilder().setId(f.getId()).build()); }
      public void close() {}
    };
    Agents agents = new Agents(List.of(Agent.polled(tap, Placement.evenlyOver(List.of("tap")), new AgentOptions().memoryBytes(1L << 30).startAt(START - Times.SECOND).ticker(() -> 0))));
    var network = new DataPlane(plan.fabric(), agents, _ -> false);
    var senders = new TrafficSource(scenario, network, plan.activePairs(), plan.scriptedPairs(), threads).senders();
    var control = new Controllers(scenario, plan.fabric(), network);
    control.load();
    agents.flush(Duration.ofMinutes(10));
    System.out.println("first state " + n[0] + " " + bytes[0]);
    var pool = Executors.newFixedThreadPool(threads);
    long ticks = 0, owed = 0;
    for (second = 0; second < seconds; second++) {
      long t0 = System.nanoTime();
      Arrays.fill(n, 0); Arrays.fill(bytes, 0);
      for (int i = 0; i < 200; i++) {
        ticks++;
        agents.advanceTo(START + ticks * 5000);
        owed += second < 10 ? 2000 : 20;
        while (owed > 0) owed -= control.background(owed);
        control.flush();
        double t = ticks / 200.0;
        List<Callable<Object>> work = new ArrayList<>();
        for (Sender s : senders) work.add(() -> { while (s.send(t, agents.now()) > 0) {} return null; });
        for (var f : pool.invokeAll(work)) f.get();
        agents.controllers().poll();
      }
      agents.flush(Duration.ofMinutes(10));
      if (second == 10) { live.close(); first.close(); }
      System.out.println(second + " entries " + Arrays.toString(n) + " bytes " + Arrays.toString(bytes) + " ms " + (System.nanoTime() - t0) / 1000000);
    }
    System.exit(0);
  }
}
