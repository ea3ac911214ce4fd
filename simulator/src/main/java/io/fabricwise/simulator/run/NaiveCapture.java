package io.fabricwise.simulator.run;

import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.Cause;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.packet.PacketId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a packet would take if its whole tree were stored with it, in the records' own binary form:
 * the means over a sample of real packets.
 */
record NaiveCapture(double vertices, double bytes) {
  static NaiveCapture measure(ClusterApi api, List<PacketId> packets)
      throws IOException, InterruptedException {
    double trees = 0;
    double vertices = 0;
    double bytes = 0;
    for (PacketId packet : packets) {
      Explanation tree = ClusterApi.await(api.explain(packet.toString()));
      if (tree.complete()) {
        trees++;
        vertices += tree.vertices().size();
        bytes += tree.vertices().stream().mapToInt(NaiveCapture::size).sum();
      }
    }
    return new NaiveCapture(vertices / trees, bytes / trees);
  }

  private static int size(Vertex vertex) {
    List<Cause> causes = new ArrayList<>(vertex.causes());
    return RecordCodec.encode(
            new StateRecord(
                vertex.id(),
                Times.of(vertex.time()),
                vertex.op(),
                vertex.tuple(),
                vertex.rule(),
                causes,
                vertex.source()))
        .length;
  }
}
