package io.fabricwise.simulator.generator;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** What a retention sweep takes from a history, by the rules in docs/storage.md. */
final class Sweep {
  private static final long MARGIN = 2 * Times.SECOND;
  private static final Set<String> DESCRIBE_APPS =
      Set.of(Relations.DEPLOY, Relations.RULE, Relations.DECLARATION);

  private final MemoryHistory whole;
  private final long floor;
  private final Set<RecordId> taken = new HashSet<>();
  private final Set<String> withFloor = new HashSet<>();

  Sweep(MemoryHistory whole, long floor) {
    this.whole = whole;
    this.floor = floor;
    Deque<StateRecord> spared = new ArrayDeque<>();
    for (String device : whole.devices()) {
      List<StateRecord> all = whole.export(device);
      Set<StateRecord> roots = roots(all);
      all.stream().filter(each -> !roots.contains(each)).forEach(each -> taken.add(each.id()));
      spared.addAll(roots);
    }
    Ancestry ancestry = new Ancestry(whole);
    while (!spared.isEmpty()) {
      Ancestry.found(ancestry.causes(List.of(spared.pop())).getFirst()).stream()
          .filter(cause -> taken.remove(cause.id()))
          .forEach(spared::add);
    }
    // A device that loses nothing gets no stub, and so no floor.
    taken.forEach(id -> withFloor.add(id.device()));
  }

  private Set<StateRecord> roots(List<StateRecord> records) {
    Set<StateRecord> roots = new HashSet<>();
    Map<Tuple.Key, List<StateRecord>> old = new HashMap<>();
    for (StateRecord record : records) {
      boolean isOld = record.time() < floor - MARGIN && record.op().changesState();
      if (isOld) {
        old.computeIfAbsent(record.tuple().key(), _ -> new ArrayList<>()).add(record);
      }
      if (!isOld
          || (record.source() != null && !(record.source() instanceof Source.Clock))
          || DESCRIBE_APPS.contains(record.tuple().relation())) {
        roots.add(record);
      }
    }
    for (List<StateRecord> versions : old.values()) {
      int firstAlike = versions.size() - 1;
      while (firstAlike > 0 && sayTheSame(versions.get(firstAlike - 1), versions.getLast())) {
        firstAlike--;
      }
      roots.add(versions.getLast());
      roots.addAll(versions.subList(Math.max(0, firstAlike - 1), firstAlike + 1));
    }
    return roots;
  }

  private static boolean sayTheSame(StateRecord one, StateRecord other) {
    return one.op().adds() == other.op().adds()
        && (!one.op().adds() || one.tuple().equals(other.tuple()));
  }

  boolean takesNothing() {
    return taken.isEmpty();
  }

  /** The history as it is read while the sweep runs. Each read asks whether it has come by. */
  History during(Predicate<String> hasPassed) {
    return new History() {
      @Override
      public long now() {
        return whole.now();
      }

      @Override
      public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
        Map<RecordId, Lookup<StateRecord>> found = whole.records(ids);
        found.replaceAll(
            (id, lookup) ->
                hasPassed.test(id.device()) && taken.contains(id)
                    ? new Lookup.Missing<>(Reason.EXPIRED)
                    : lookup);
        return found;
      }

      @Override
      @SuppressWarnings("unchecked") // A select's items are records.
      public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
        List<Result<T>> results = new ArrayList<>(whole.<T>read(reads));
        for (int i = 0; i < reads.size(); i++) {
          if (reads.get(i) instanceof Read.Select select
              && hasPassed.test(select.device())
              && withFloor.contains(select.device())) {
            results.set(i, (Result<T>) afterwards(select));
          }
        }
        return results;
      }

      @Override
      public Lookup<Packet> packet(PacketId id) {
        return whole.packet(id);
      }
    };
  }

  private Result<StateRecord> afterwards(Read.Select select) {
    Result<StateRecord> all = whole.read(select.during(0, select.until()));
    Coverage before = all.coverage();
    List<StateRecord> left =
        all.items().stream().filter(each -> !taken.contains(each.id())).toList();
    return new Result<>(select.among(left, before), before.withFloor(floor));
  }
}
