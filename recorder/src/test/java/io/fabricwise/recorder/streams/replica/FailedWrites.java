package io.fabricwise.recorder.streams.replica;

import com.google.protobuf.ByteString;
import io.fabricwise.recorder.store.StreamLog;
import java.util.List;

/** For the store of a node that is stopped. */
public final class FailedWrites {
  private FailedWrites() {}

  /** Leaves the entry tentative, as a write does that reached no other replica. */
  public static void leave(StreamLog log, ByteString entry) {
    Ranking.endFirmPart(log);
    log.append(List.of(entry));
  }
}
