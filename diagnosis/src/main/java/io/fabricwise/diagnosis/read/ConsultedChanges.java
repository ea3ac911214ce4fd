package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When the tables change that traces have consulted in some {@link RecordedTables}, and by which
 * records. Those are read only once they are wanted.
 */
final class ConsultedChanges {
  private final History history;
  private final @Nullable Marks marks;
  private final Function<String, RecordedDevice> devices;
  private final RouteIds routeIds;
  private final Map<RecordId, StateRecord> records;
  private final long since;
  private final long until;
  private final TreeMap<Long, List<TableTimeline>> changes = new TreeMap<>();
  private final Map<RouteChanges.Moment, List<StateRecord>> ofMoments = new HashMap<>();

  ConsultedChanges(RouteIds routeIds, @Nullable Marks marks, long since, long until) {
    this.routeIds = routeIds;
    this.marks = marks;
    this.since = since;
    this.until = until;
    history = routeIds.history();
    devices = routeIds.devices();
    records = routeIds.records();
  }

  void note(TableTimeline table) {
    long last = Long.MIN_VALUE;
    List<TableChange> all = table.forwardingChanges();
    for (int i = 0; i < all.size(); i++) {
      long time = all.get(i).time();
      if (time != last && time > since) {
        last = time;
        changesAt(time).add(table);
      }
    }
  }

  /** A device's losses start to count then, even if no entry changes. */
  void noteKnownFrom(String device, long time) {
    changesAt(time).add(new TableTimeline(Marks.of(device, time)));
  }

  private List<TableTimeline> changesAt(long time) {
    return changes.computeIfAbsent(time, _ -> new ArrayList<>());
  }

  long nextChange(long after) {
    Long next = changes.higherKey(after);
    return next == null || next > until ? Long.MAX_VALUE : next;
  }

  List<String> changedAt(long time) {
    return Lists.transform(
        List.copyOf(changes.getOrDefault(time, List.of())), it -> it.select().device());
  }

  boolean isSteadyThrough(long time) {
    return Iterables.all(
        Iterables.concat(changes.headMap(time, true).values()), TableTimeline::isEmpty);
  }

  boolean isOnlyRestatedAt(long time) {
    // A listing says more than its switch.
    return Iterables.all(
        changes.getOrDefault(time, List.of()),
        table ->
            !table.select().device().equals(Relations.INVENTORY_DEVICE)
                && !table.select().relation().equals(UnlistedRackLocator.RELATION)
                && table.isOnlyRestatedAt(time));
  }

  List<StateRecord> records(long from, long to, Predicate<String> of) {
    List<Changed> wanted = new ArrayList<>();
    changes
        .subMap(from, Math.max(from, to + 1))
        .forEach(
            (time, tables) -> {
              for (TableTimeline table : tables) {
                if (!table.isEmpty() && of.test(table.select().device())) {
                  wanted.add(new Changed(table, time));
                }
              }
            });
    Supplier<List<StateRecord>> found = Suppliers.memoize(() -> recordsOf(wanted));
    return new ForwardingList<>() {
      @Override
      protected List<StateRecord> delegate() {
        return found.get();
      }
    };
  }

  private record Changed(TableTimeline table, long time) {
    boolean lacksIds() {
      return table.withIdsFrom(time - 1) == null;
    }

    Stream<RecordId> ids() {
      return requireNonNull(table.withIdsFrom(time - 1)).recordsAt(time);
    }
  }

  /** Null unless the index lacks its ids, and that instant alone shows its records. */
  private RouteChanges.@Nullable Moment momentOf(Changed change) {
    RecordedDevice device = devices.apply(change.table().select().device());
    return marks != null
            && change.lacksIds()
            && device.unbrokenFrom < change.time()
            && change.time() <= requireNonNull(device.coverage).completeThrough()
        ? RouteChanges.Moment.of(change.table().select(), device.lastLife, change.time())
        : null;
  }

  /** Null if they have to be read. */
  private @Nullable List<StateRecord> atHand(Changed change) {
    RouteChanges.Moment moment = momentOf(change);
    if (moment != null) {
      return ofMoments.computeIfAbsent(moment, requireNonNull(marks).routeChanges::atHand);
    }
    return change.lacksIds() || !change.ids().allMatch(records::containsKey)
        ? null
        : change.ids().map(id -> requireNonNull(records.get(id))).toList();
  }

  private List<StateRecord> recordsOf(List<Changed> wanted) {
    Set<StateRecord> found = new TreeSet<>(StateRecord.ORDER);
    for (Changed change : wanted) {
      List<StateRecord> own = atHand(change);
      if (own == null) {
        fetchChangesFrom(wanted.getFirst().time());
      }
      found.addAll(own == null ? requireNonNull(atHand(change)) : own);
    }
    return List.copyOf(found);
  }

  /** Whoever wants one change soon wants the later ones, but seldom the first tables. */
  private void fetchChangesFrom(long from) {
    List<Changed> later = new ArrayList<>();
    Set<RouteChanges.Moment> unread = new LinkedHashSet<>();
    changes
        .tailMap(from)
        .forEach(
            (time, all) -> {
              for (TableTimeline table : all) {
                Changed change = new Changed(table, time);
                RouteChanges.Moment moment = momentOf(change);
                if (moment == null) {
                  later.add(change);
                } else if (atHand(change) == null) {
                  unread.add(moment);
                }
              }
            });
    if (marks != null) {
      marks.routeChanges.read(history, unread, ofMoments::put);
    }
    Map<TableTimeline, Long> uncited = new LinkedHashMap<>();
    later.stream()
        .filter(Changed::lacksIds)
        .forEach(it -> uncited.putIfAbsent(it.table(), it.time() - 1));
    routeIds.read(uncited);
    List<RecordId> ids =
        later.stream()
            .flatMap(Changed::ids)
            .filter(id -> !records.containsKey(id))
            .distinct()
            .toList();
    Map<RecordId, Lookup<StateRecord>> found = ids.isEmpty() ? Map.of() : history.records(ids);
    for (RecordId id : ids) {
      if (!(found.get(id) instanceof Lookup.Found<StateRecord>(StateRecord record))) {
        throw new TableIndex.OutOfStep();
      }
      records.put(id, record);
    }
  }
}
