package io.fabricwise.recorder.api.warmup;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.DeviceMemory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One {@link WarmUpQueries} question's view of the history, in which a switch began to drop packets
 * at some moment. It lies above every cache, so no other question can see it.
 */
final class PretendedFault implements History {
  private static final long SEQ_OFFSET = 1L << 50;
  private static final Source LINE = new Source.Line("drill", 1, "", "", "");
  private static final Tuple DENY_ALL =
      Tuple.of(
          Relations.ACL,
          Map.of(
              "name",
              "drill",
              "priority",
              Integer.MAX_VALUE,
              "src",
              "0.0.0.0/0",
              "dst",
              "0.0.0.0/0",
              "port",
              0),
          Map.of("action", "deny"));

  private final History history;
  private final String device;
  private final long time;
  private final Kind kind;
  private final Map<RecordId, Lookup<StateRecord>> pretended = new HashMap<>();

  enum Kind {
    /** A config line removes the switch's routes. */
    DELETED,
    /** Whatever had derived them does. */
    UNDERIVED,
    /** A config line denies all packets. */
    DENIED
  }

  PretendedFault(History history, String device, long time, Kind kind) {
    this.history = history;
    this.device = device;
    this.time = time;
    this.kind = kind;
  }

  @Override
  public long now() {
    return history.now();
  }

  @Override
  public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
    Map<RecordId, Lookup<StateRecord>> found = new HashMap<>(pretended);
    found.putAll(history.records(ids.stream().filter(id -> !pretended.containsKey(id)).toList()));
    return found;
  }

  @Override
  @SuppressWarnings("unchecked") // A select's items are state records.
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    List<Result<T>> results = new ArrayList<>(history.read(reads));
    for (int i = 0; i < reads.size(); i++) {
      if (reads.get(i) instanceof Read.Select select
          && select.device().equals(device)
          && select.relation().equals(kind == Kind.DENIED ? Relations.ACL : Relations.ROUTE)
          && select.until() >= time) {
        Result<StateRecord> real = (Result<StateRecord>) results.get(i);
        results.set(
            i, (Result<T>) (kind == Kind.DENIED ? deny(select, real) : remove(select, real)));
      }
    }
    return results;
  }

  private Result<StateRecord> deny(Read.Select select, Result<StateRecord> real) {
    RecordId id =
        new RecordId(device, Math.max(1, real.coverage().incarnationAt(time)), SEQ_OFFSET);
    StateRecord denial = new StateRecord(id, time, Op.INSERT, DENY_ALL, "", List.of(), LINE);
    pretended.put(id, new Lookup.Found<>(denial));
    List<StateRecord> items = new ArrayList<>(real.items());
    if (select.filter().matches(DENY_ALL)) {
      items.add(denial);
    }
    items.sort(Comparator.comparingLong(StateRecord::time));
    return new Result<>(items, real.coverage());
  }

  private Result<StateRecord> remove(Read.Select select, Result<StateRecord> real) {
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
        kind == Kind.DELETED
            ? new StateRecord(id, time, Op.DELETE, route.tuple(), "", List.of(), LINE)
            : new StateRecord(
                id, time, Op.UNDERIVE, route.tuple(), route.rule(), route.causes(), null);
    pretended.put(id, new Lookup.Found<>(removal));
    return removal;
  }

  /** Real searches read most from memory, so that is the code to practise. */
  @Override
  public @Nullable DeviceMemory inMemory(String other) {
    return other.equals(device) ? null : history.inMemory(other);
  }

  @Override
  public Lookup<Packet> packet(PacketId id) {
    return history.packet(id);
  }
}
