package io.fabricwise.simulator.control.engines;

import io.fabricwise.model.Relations;
import io.fabricwise.simulator.control.devices.TableChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a worker holds back, for a rollout or a make-before-break. It keeps each table
 * entry's changes in order while others overtake them. Not thread-safe.
 */
final class Outbox {
  static final class Held {
    final TableChange change;

    /** When its app has worked it out. */
    final double readyAt;

    private final @Nullable Held older;
    private final List<TableChange> followers = new ArrayList<>(0);
    private boolean gone;

    private Held(TableChange change, double readyAt, @Nullable Held older) {
      this.change = change;
      this.readyAt = readyAt;
      this.older = older;
    }

    /** Returns false if the change need not follow, since this one has gone. */
    boolean leads(TableChange follower) {
      return !gone && followers.add(follower);
    }
  }

  private final Map<TableChange.Entry, Held> newest = new HashMap<>();
  private int members;

  /** Whether any change of a group's members is held. */
  boolean holdsMembers() {
    return members > 0;
  }

  Held hold(TableChange change, double readyAt) {
    TableChange.Entry entry = change.entry();
    var held = new Held(change, readyAt, newest.get(entry));
    newest.put(entry, held);
    members += change.is(Relations.MEMBER) ? 1 : 0;
    return held;
  }

  /**
   * The held change of the same entry. A harmless edit must follow it: sent sooner, it would bring
   * a route forward whose path is not built yet.
   */
  @Nullable Held ahead(TableChange change) {
    return newest.isEmpty() ? null : newest.get(change.entry());
  }

  /** What to send for these. Older changes of their entries are outdated, and are never sent. */
  List<TableChange> release(List<Held> some) {
    List<TableChange> changes = new ArrayList<>();
    for (Held held : some) {
      if (!held.gone) {
        changes.add(held.change);
        changes.addAll(held.followers);
        newest.remove(held.change.entry(), held);
      }
      for (Held each = held; each != null && !each.gone; each = each.older) {
        each.gone = true;
        members -= each.change.is(Relations.MEMBER) ? 1 : 0;
      }
    }
    return changes;
  }
}
