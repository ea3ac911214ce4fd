package io.fabricwise.recorder.api.drill;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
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

/**
 * One {@link Drill} question's view of the history, in which a switch lost its routes at some
 * moment. It lies above every cache, so no other question can see it.
 */
final class PretendedFault implements History {
  private static final long SEQ_OFFSET = 1L << 50;
  private static final Source LINE = new Source.Line("drill", 1, "", "", "");

  private final History history;
  private final String device;
  private final long time;
  private final boolean byHand;
  private final Map<RecordId, Lookup<StateRecord>> removals = new HashMap<>();

  /** The routes are removed by a config line, or else by whatever had derived them. */
  PretendedFault(History history, String device, long time, boolean byHand) {
    this.history = history;
    this.device = device;
    this.time = time;
    this.byHand = byHand;
  }

  @Override
  public long now() {
    return history.now();
  }

  @Override
  public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
    Map<RecordId, Lookup<StateRecord>> found = new HashMap<>(removals);
    found.putAll(history.records(ids.stream().filter(id -> !removals.containsKey(id)).toList()));
    return found;
  }

  @Override
  @SuppressWarnings("unchecked") // A select's items are state records.
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    List<Result<T>> results = new ArrayList<>(history.read(reads));
    for (int i = 0; i < reads.size(); i++) {
      if (reads.get(i) instanceof Read.Select select
          && select.device().equals(device)
          && select.relation().equals(Relations.ROUTE)
          && select.until() >= time) {
        results.set(i, (Result<T>) alter(select, (Result<StateRecord>) results.get(i)));
      }
    }
    return results;
  }

  private Result<StateRecord> alter(Read.Select select, Result<StateRecord> real) {
    List<StateRecord> before = real.items().stream().filter(item -> item.time() < time).toList();
    List<StateRecord> items = new ArrayList<>(select.since() < time ? before : List.of());
    if (select.since() < time || select.withRemoved()) {
      before.stream().filter(item -> item.op().adds()).map(this::removalOf).forEach(items::add);
    }
    return new Result<>(items, real.coverage());
  }

  private StateRecord removalOf(StateRecord route) {
    RecordId id = route.id().withSeq(route.id().seq() + SEQ_OFFSET);
    StateRecord removal =
        byHand
            ? new StateRecord(id, time, Op.DELETE, route.tuple(), "", List.of(), LINE)
            : new StateRecord(
                id, time, Op.UNDERIVE, route.tuple(), route.rule(), route.causes(), null);
    removals.put(id, new Lookup.Found<>(removal));
    return removal;
  }

  @Override
  public Lookup<Packet> packet(PacketId id) {
    return history.packet(id);
  }
}
