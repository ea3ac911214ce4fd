package io.fabricwise.recorder.query;

import com.google.common.collect.Maps;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.recorder.store.index.LastChanges;
import io.fabricwise.wire.DeviceNames;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One node's share of the history, here or across the network. */
interface Replica {
  /** A node that has been removed since a question chose it. */
  Replica GONE =
      new Replica() {
        @Override
        public CompletableFuture<Reply> fetch(Request request) {
          return CompletableFuture.failedFuture(new IOException("the node has been removed"));
        }

        @Override
        public CompletableFuture<DeviceNames> devices() {
          return CompletableFuture.failedFuture(new IOException("the node has been removed"));
        }
      };

  CompletableFuture<Reply> fetch(Request request);

  CompletableFuture<DeviceNames> devices();

  /** The cluster's time by that node, or 0. Its news of sweeps has been heard by then. */
  default CompletableFuture<Long> clock() {
    return CompletableFuture.completedFuture(0L);
  }

  /**
   * Whether a replica first catches up from its peers, and how long it waits for those that are up.
   */
  enum Refresh {
    NONE(Duration.ZERO),
    /** For a read that has a result, which may be a little old. */
    BRIEF(Gather.BRIEF),
    /** For a read that has none without it. A slow peer must cost time, and not the answer. */
    PATIENT(Gather.LIMIT.minusMillis(500));

    final long limitMicros;

    Refresh(Duration limit) {
      limitMicros = TimeUnit.MICROSECONDS.convert(limit);
    }
  }

  /**
   * Reads of devices that the replica holds.
   *
   * @param asStored what stands in the place of an expired record is given, and no ancestors
   */
  record Request(
      List<Read<?>> reads,
      List<RecordId> records,
      List<PacketId> packets,
      Refresh refresh,
      boolean asStored) {
    public Request(
        List<Read<?>> reads, List<RecordId> records, List<PacketId> packets, Refresh refresh) {
      this(reads, records, packets, refresh, false);
    }

    boolean refreshes() {
      return refresh != Refresh.NONE;
    }
  }

  /**
   * Results and packets are in the request's order. Records may include ancestors.
   *
   * @param certain the devices whose refresh showed that nothing acknowledged is missing here
   * @param changes for the devices that were selected from, as of their results or later
   */
  record Reply(
      List<Result<Object>> results,
      Map<RecordId, Lookup<StateRecord>> records,
      List<Lookup<Packet>> packets,
      Set<String> certain,
      Map<String, LastChanges> changes) {
    static Reply tooLarge(Request request) {
      return new Reply(
          Collections.nCopies(request.reads().size(), Result.tooLarge()),
          Maps.toMap(request.records(), _ -> new Lookup.Missing<>(Reason.TOO_LARGE)),
          Collections.nCopies(request.packets().size(), new Lookup.Missing<>(Reason.TOO_LARGE)),
          Set.of(),
          Map.of());
    }
  }
}
