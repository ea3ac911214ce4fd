package io.fabricwise.diagnosis;

import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.DeviceMemory;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.List;

/** The history of a node that has every table in memory. */
final class HeldInMemory extends ForwardingHistory<History> {
  HeldInMemory(History stored) {
    super(stored);
  }

  @Override
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    return history.read(reads);
  }

  @Override
  public DeviceMemory inMemory(String device) {
    return new Whole(history, device, history.read(Marks.of(device, now())).coverage());
  }

  private record Whole(History stored, String device, Coverage coverage) implements DeviceMemory {
    @Override
    public List<StateRecord> select(Read.Select select) {
      return stored.read(select).items();
    }

    @Override
    public long lastChange(String relation) {
      List<StateRecord> table =
          select(new Read.Select(device, relation, KeyFilter.ALL, 0, coverage.completeThrough()));
      return table.isEmpty() ? 0 : table.getLast().time();
    }
  }
}
