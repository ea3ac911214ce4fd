package io.fabricwise.simulator.control.devices;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.fabric.Fabric;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Makes changes on this share's switches. */
final class SwitchWriter {
  private static final int MAX_REISSUED_PER_SWITCH = 500;

  private final Network network;
  private final Map<Integer, FullTable> full = new ConcurrentHashMap<>();

  /** The engine stores no outputs, so those that a deploy may re-issue are kept here. */
  private final List<@Nullable Map<Tuple.Key, TableChange>> remembered;

  SwitchWriter(Fabric fabric, Network network, Set<Integer> reissuedOn) {
    this.network = network;
    remembered = new ArrayList<>(Collections.nCopies(fabric.size(), null));
    reissuedOn.forEach(device -> remembered.set(device, new LinkedHashMap<>()));
  }

  void write(TableChange change) {
    FullTable table = full.isEmpty() ? null : full.get(change.device());
    if (table == null || !FullTable.concerns(change) || table.admits(change)) {
      make(change);
    } else {
      remember(change, false);
    }
  }

  /** Brings a switch into the cache. The result means nothing. */
  int fetch(int device) {
    return network.tables(device).fetch();
  }

  /** Null unless the change is one that only its switch need hear of. */
  @Nullable StagedChange stage(TableChange change) {
    return remembered.get(change.device()) != null || change.is(Relations.TABLE_FULL)
        ? null
        : network.tables(change.device()).stage(change);
  }

  /** Whether a change that was staged must be {@linkplain #write written} all the same. */
  boolean hasFullTables() {
    return !full.isEmpty();
  }

  /** Starts or stops rejecting routes, for a change of {@code table_full}. */
  private void setFull(int device, boolean isFull, RecordId id) {
    if (isFull) {
      full.putIfAbsent(device, new FullTable(network.tables(device), id));
    } else if (full.containsKey(device)) {
      // A removal can overtake the rollout of what it removes.
      requireNonNull(full.remove(device)).release(id, this::make);
    }
  }

  /** Sends some of an app's entries again, unchanged, as a restarted app does. */
  void reissue(int device, String app, RecordId deploy) {
    Map<Tuple.Key, TableChange> entries = requireNonNull(remembered.get(device));
    synchronized (entries) {
      entries.values().stream()
          .filter(entry -> entry.app().equals(app))
          .limit(MAX_REISSUED_PER_SWITCH)
          .forEach(entry -> send(entry.after(deploy)));
    }
  }

  /** Skips the check for room, as the first state does. */
  void make(TableChange change) {
    if (change.is(Relations.TABLE_FULL)) {
      setFull(change.device(), change.install(), send(change));
      return;
    }
    // Remembered first: a re-issue that comes between the two must not bring back an old entry.
    remember(change, change.install());
    send(change);
  }

  private RecordId send(TableChange change) {
    SwitchTables tables = network.tables(change.device());
    return change.install()
        ? tables.derive(change.tuple(), change.rule(), change.causes())
        : tables.underive(change.tuple(), change.rule(), change.causes());
  }

  private void remember(TableChange change, boolean installed) {
    Map<Tuple.Key, TableChange> entries = remembered.get(change.device());
    if (entries != null && !change.is(Relations.PORT_DOWN)) {
      synchronized (entries) {
        entries.compute(change.tuple().key(), (_, _) -> installed ? change : null);
      }
    }
  }
}
