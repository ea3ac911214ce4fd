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
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A history in which some devices have expired before a floor. */
record SweptHistory(History kept, Predicate<String> swept, long floor) implements History {
  @Override
  public long now() {
    return kept.now();
  }

  @Override
  public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
    return kept.records(ids);
  }

  @Override
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    List<Result<T>> results = new ArrayList<>(kept.<T>read(reads));
    for (int i = 0; i < reads.size(); i++) {
      Result<T> all = results.get(i);
      if (swept.test(reads.get(i).device())) {
        results.set(i, new Result<>(all.items(), all.coverage().withFloor(floor)));
      }
    }
    return results;
  }

  @Override
  public Lookup<Packet> packet(PacketId id) {
    return kept.packet(id);
  }
}
