package io.fabricwise.simulator.generator;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A history whose devices never say what they have sent or applied. No record cites those. */
record WithoutStatements(History whole) implements History {
  private static final Set<String> STATEMENTS = Set.of("sent", "applied");

  @Override
  public long now() {
    return whole.now();
  }

  @Override
  public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
    return whole.records(ids);
  }

  @Override
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    return whole.<T>read(reads).stream()
        .map(
            result ->
                new Result<>(
                    result.items().stream().filter(item -> !isStatement(item)).toList(),
                    result.coverage()))
        .toList();
  }

  private static boolean isStatement(Object item) {
    return item instanceof StateRecord record && STATEMENTS.contains(record.tuple().relation());
  }

  @Override
  public Lookup<Packet> packet(PacketId id) {
    return whole.packet(id);
  }
}
