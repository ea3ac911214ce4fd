package io.fabricwise.experiments.walks;

import static com.google.common.base.Preconditions.checkState;
import static io.fabricwise.experiments.load.Figures.print;

import io.fabricwise.experiments.load.Tape;
import io.fabricwise.experiments.load.Waits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Walks the large proofs in each way, three times over. */
public final class Ways {
  private Ways() {}

  public static void run(List<Integer> nodeCounts) throws IOException {
    var tape = new Tape(0);
    for (int count : nodeCounts) {
      try (var nodes = new Nodes(tape, count)) {
        for (Walk.Way way : Walk.Way.values()) {
          var _ = measure(nodes, tape.practice(), way);
        }
        for (int round = 0; round < 3; round++) {
          for (Walk.Way way : Walk.Way.values()) {
            print("%d nodes, %s: %s", count, way, measure(nodes, tape.large(), way));
          }
        }
      }
    }
  }

  private static String measure(Nodes nodes, List<Tape.Proof> proofs, Walk.Way way) {
    var waits = new Waits();
    List<Walk.Done> walks = new ArrayList<>();
    for (Tape.Proof proof : proofs) {
      String asked = nodes.names().get(walks.size() % nodes.names().size());
      long began = System.nanoTime();
      Walk.Done walk = Walk.run(nodes, asked, proof.root(), way);
      waits.since(began);
      checkState(walk.vertices().equals(proof.vertices()), "other vertices for %s", proof.root());
      walks.add(walk);
    }
    return "%.1f round trips, %.0f messages, %.0f records read; %s"
        .formatted(
            mean(walks, Walk.Done::crossings) / 2,
            mean(walks, Walk.Done::messages),
            mean(walks, Walk.Done::recordsRead),
            waits);
  }

  private static double mean(List<Walk.Done> walks, ToIntFunction<Walk.Done> figure) {
    return walks.stream().mapToInt(figure).average().orElseThrow();
  }
}
