package io.fabricwise.recorder.query;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.recorder.store.LocalHistory;
import io.fabricwise.recorder.store.index.LastChanges;
import io.fabricwise.recorder.streams.Streams;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves reads from this node's store, for its own questions and for its peers'. */
final class LocalReplica implements Replica {
  private static final long REFRESH_LIMIT_MICROS = 500 * Times.MILLISECOND;
  private static final int MAX_ANCESTORS = 512;

  private final LocalHistory store;
  private final Streams streams;
  private final Executor readers;

  LocalReplica(LocalHistory store, Streams streams, Executor readers) {
    this.store = store;
    this.streams = streams;
    this.readers = readers;
  }

  /** Without a refresh, the work is done on the caller's thread. */
  @Override
  public CompletableFuture<Reply> fetch(Request request) {
    if (!request.refresh()) {
      return CompletableFuture.supplyAsync(() -> read(request, Set.of()), Runnable::run);
    }
    Set<String> devices = new TreeSet<>();
    Set<StreamKind> kinds = EnumSet.of(StreamKind.STATE);
    for (Read<?> read : request.reads()) {
      devices.add(read.device());
      kinds.add(read.stream());
    }
    for (PacketId id : request.packets()) {
      devices.add(id.device());
      kinds.add(StreamKind.PACKETS);
    }
    request.records().forEach(id -> devices.add(id.device()));
    return streams
        .refresh(devices, kinds, REFRESH_LIMIT_MICROS)
        .thenApplyAsync(
            uncertain -> read(request, Set.copyOf(Sets.difference(devices, uncertain))), readers);
  }

  @Override
  public CompletableFuture<List<String>> devices() {
    return CompletableFuture.supplyAsync(store::devices, readers);
  }

  private Reply read(Request request, Set<String> certain) {
    List<Result<Object>> results = new ArrayList<>(store.read(request.reads()));
    Map<RecordId, Lookup<StateRecord>> records = withAncestors(request.records());
    List<Lookup<Packet>> packets = request.packets().stream().map(store::packet).toList();
    Map<String, LastChanges> changes = HashMap.newHashMap(results.size());
    for (Read<?> read : request.reads()) {
      if (read instanceof Read.Select && !changes.containsKey(read.device())) {
        store.lastChanges(read.device()).ifPresent(last -> changes.put(read.device(), last));
      }
    }
    // Asked after the reads: a shard is deleted only once the map has taken it from this node.
    for (int i = 0; i < results.size(); i++) {
      if (!streams.holds(request.reads().get(i).device())) {
        results.set(i, Result.unreachable());
      }
    }
    return new Reply(
        results, records, packets, Set.copyOf(Sets.filter(certain, streams::holds)), changes);
  }

  /** Follows the edges that this node holds, which saves the asker a round trip for each. */
  private Map<RecordId, Lookup<StateRecord>> withAncestors(List<RecordId> ids) {
    Map<RecordId, Lookup<StateRecord>> level = store.records(ids);
    Map<RecordId, Lookup<StateRecord>> all = new LinkedHashMap<>(level);
    while (!level.isEmpty() && all.size() < MAX_ANCESTORS) {
      Set<RecordId> next = new LinkedHashSet<>();
      for (Lookup<StateRecord> lookup : level.values()) {
        if (lookup instanceof Lookup.Found<StateRecord>(StateRecord record)) {
          for (Cause cause : record.causes()) {
            if (cause instanceof RecordId id
                && next.size() < MAX_ANCESTORS
                && !all.containsKey(id)
                && streams.holds(id.device())) {
              next.add(id);
            }
          }
        }
      }
      level = Maps.filterValues(store.records(next), Lookup.Found.class::isInstance);
      all.putAll(level);
    }
    return all;
  }
}
