package io.fabricwise.simulator.traffic;

import io.fabricwise.agent.Transport;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import java.time.Instant;
import java.util.function.Consumer;

/** A recorder that acknowledges everything, and keeps nothing. */
final class Sink {
  private Sink() {}

  /** Shows each pair's row of counts, one at a time. */
  static Transport ofCounts(Consumer<Counts.PairRow> rows) {
    return (_, _, listener) ->
        new Transport.Connection() {
          @Override
          public void send(Frame frame) {
            synchronized (rows) {
              frame.getBatchesList().stream()
                  .filter(batch -> batch.getKind().name().equals("KIND_COUNTS"))
                  .flatMap(batch -> batch.getEntriesList().stream())
                  .flatMap(entry -> CountsBlock.decode(entry.toByteArray()).pairs().stream())
                  .forEach(rows);
            }
            listener.onReply(
                FrameReply.newBuilder()
                    .setId(frame.getId())
                    .setClusterTime(Times.of(Instant.now()))
                    .build());
          }

          @Override
          public void close() {}
        };
  }
}
