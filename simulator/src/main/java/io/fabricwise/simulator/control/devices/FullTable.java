package io.fabricwise.simulator.control.devices;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.fabric.Addresses;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A switch's route table while it has no room. It rejects a computed rack route that is new or has
 * other next hops, and installs what it rejected once there is room again.
 */
final class FullTable {
  private static final Prefix RACKS = Prefix.v4(Addresses.rack(0).v4Address(), 8);

  private final SwitchTables tables;
  private final RecordId full;
  private final Map<Tuple.Key, TableChange> refused = new LinkedHashMap<>();

  FullTable(SwitchTables tables, RecordId full) {
    this.tables = tables;
    this.full = full;
  }

  static boolean concerns(TableChange change) {
    return change.isComputedRoute() && RACKS.contains(change.tuple().prefix("dst"));
  }

  /** Returns whether the change is still to be made. */
  boolean admits(TableChange change) {
    Tuple route = change.tuple();
    TableChange earlier = refused.remove(route.key());
    Tuple installed = tables.installedRoute(route);
    if (!needsRoom(change, installed)) {
      if (earlier != null) {
        tables.underive(rejected(earlier), change.rule(), change.causes());
      }
      return change.install() || installed != null;
    }
    if (change.install() && installed != null) {
      tables.underive(installed, change.rule(), citingFull(change));
    }
    refused.put(route.key(), change);
    tables.derive(rejected(change), change.rule(), citingFull(change));
    return false;
  }

  private boolean needsRoom(TableChange change, @Nullable Tuple installed) {
    if (change.tuple().text("action").equals("throw")) {
      // Where a summary stands for rack routes, closing a hole in it is installing one.
      return !change.install() && change.tuple().text("name").equals("hole");
    } else if (!change.install() || installed == null) {
      return change.install();
    }
    Set<String> next = nextHops(change.tuple());
    return !next.isEmpty() && !next.equals(nextHops(installed));
  }

  private Set<String> nextHops(Tuple route) {
    String via = route.text("via");
    return route.text("action").equals("group") ? new HashSet<>(tables.members(via)) : Set.of(via);
  }

  /** Makes the changes that were refused, and withdraws their rejections. */
  void release(RecordId freed, Consumer<TableChange> make) {
    List<TableChange> changes =
        refused.values().stream().map(change -> change.after(freed)).toList();
    for (TableChange change : changes) {
      make.accept(change);
      tables.underive(rejected(change), change.rule(), List.of(freed, change.causes().getLast()));
    }
  }

  private List<RecordId> citingFull(TableChange change) {
    List<RecordId> causes = new ArrayList<>(change.causes());
    causes.add(causes.size() - 1, full);
    return causes;
  }

  private static Tuple rejected(TableChange change) {
    Tuple route = change.tuple();
    return Tuple.of(
        Relations.REJECTED,
        route.keyFields(),
        change.install()
            ? Map.of("action", route.get("action"), "via", route.get("via"))
            : Map.of("action", "group", "via", ""));
  }
}
