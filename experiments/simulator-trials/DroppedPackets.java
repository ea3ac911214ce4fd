import io.fabricwise.agent.Transport;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import java.time.Instant;

/**
 * Compares the packets that one scenario drops when trains are drawn afresh, and when they are
 * replayed. A packet a second more is what tips it from one to the other.
 *
 * <pre>java -cp 'cli/target/lib/*' experiments/simulator-trials/DroppedPackets.java SEEDS</pre>
 */
public class DroppedPackets {
  public static void main(String[] arguments) throws Exception {
    int seeds = Integer.parseInt(arguments[0]);
    double sum = 0;
    double squares = 0;
    for (int seed = 1; seed <= seeds; seed++) {
      double drawn = dropped(seed, 1_000_000);
      double replayed = dropped(seed, 1_000_001);
      double more = 100 * (replayed / drawn - 1);
      System.out.printf("seed %d: %.0f drawn, %.0f replayed, %+.1f%%%n", seed, drawn, replayed, more);
      sum += more;
      squares += more * more;
    }
    double deviation = Math.sqrt((squares - sum * sum / seeds) / (seeds - 1));
    System.out.printf(
        "mean %+.1f%% +- %.1f; one pair of runs +- %.1f%n",
        sum / seeds, deviation / Math.sqrt(seeds), deviation);
  }

  private static long dropped(int seed, int packetsPerSecond) throws Exception {
    long[] dropped = {0};
    Transport sink =
        (_, _, listener) ->
            new Transport.Connection() {
              @Override
              public void send(Frame frame) {
                frame.getBatchesList().stream()
                    .filter(batch -> batch.getKind().name().equals("KIND_COUNTS"))
                    .flatMap(batch -> batch.getEntriesList().stream())
                    .flatMap(entry -> CountsBlock.pairRows(entry.toByteArray(), true).stream())
                    .forEach(row -> dropped[0] += row.packets());
                listener.onReply(
                    FrameReply.newBuilder()
                        .setId(frame.getId())
                        .setClusterTime(Times.of(Instant.now()))
                        .build());
              }

              @Override
              public void close() {}
            };
    String scenario =
        """
        seed: %d
        duration_s: 20
        fabric: {pod_groups: [{pods: 6, tors_per_pod: 24, planes: [0, 1]}], spines_per_plane: 2}
        traffic: {packets_per_s: %d, active_pairs: 10000, zipf: 0.9, pairs_replaced_per_min: 0.1}
        incidents:
        - id: withdrawn
          changes:
          - {id: gone, at: 1, kind: config, file: routing.conf, line: 9000, stmt: {type: announce, rack: 77, home: none}}
        """
            .formatted(seed, packetsPerSecond);
    VirtualRun run = VirtualRun.into(sink, ScenarioReader.parse("drops", scenario));
    for (int second = 1; second <= 20; second++) {
      run.playUntil(second);
    }
    return dropped[0];
  }
}
