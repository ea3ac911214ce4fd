package io.fabricwise.diagnosis;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Answers a read that it has had before as it did then, coverage included. */
record CachedHistory(History kept, Map<Read<?>, Result<?>> results) implements History {
  CachedHistory(History kept) {
    this(kept, new HashMap<>());
  }

  @Override
  public long now() {
    return kept.now();
  }

  @Override
  public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
    return kept.records(ids);
  }

  @Override
  @SuppressWarnings("unchecked") // A read's result has the read's type.
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    List<Result<T>> fresh = kept.read(reads);
    List<Result<T>> given = new ArrayList<>();
    for (int i = 0; i < reads.size(); i++) {
      Result<T> result = fresh.get(i);
      given.add((Result<T>) results.computeIfAbsent(reads.get(i), _ -> result));
    }
    return given;
  }

  @Override
  public Lookup<Packet> packet(PacketId id) {
    return kept.packet(id);
  }
}
