package io.fabricwise.diagnosis.control;

import io.fabricwise.model.Relations;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What one search has rested on: the keys that it looked up, and how much it depends on its moment.
 * While those keys keep all but their remarks, a search at another moment finds the same.
 */
public final class Grounds {
  /** The rulebook and the statements have checks of their own, and a replay finds full tables. */
  private static final Set<String> CHECKED_APART =
      Set.of(
          Relations.DEPLOY,
          Relations.DECLARATION,
          Relations.RULE,
          Relations.SENT,
          Relations.APPLIED,
          Relations.TABLE_FULL);

  private final Set<Query> keys = new LinkedHashSet<>();
  private final Set<String> devices = new HashSet<>();
  private boolean withEntries;
  private long earliest;

  void note(Query query) {
    if (!CHECKED_APART.contains(query.relation())
        && (withEntries || !SwitchRelations.RELATIONS.contains(query.relation()))) {
      keys.add(query);
    }
  }

  /** A record of it was read by its id. */
  void note(String device) {
    devices.add(device);
  }

  /** Switches' entries count only in this work. Those that a replay meets are traced again. */
  public <T> T withEntries(Supplier<T> work) {
    withEntries = true;
    try {
      return work.get();
    } finally {
      withEntries = false;
    }
  }

  /** The search might have gone otherwise at an earlier moment than this. */
  public void holdFrom(long time) {
    earliest = Math.max(earliest, time);
  }

  /** The same for any moment but its own. */
  public void holdOnlyNow() {
    holdFrom(Long.MAX_VALUE);
  }

  public long earliest() {
    return earliest;
  }

  public Set<Query> keys() {
    return Collections.unmodifiableSet(keys);
  }

  /** Those of the keys, and of the records that were read by their ids. */
  public Set<String> devices() {
    Set<String> all = new HashSet<>(devices);
    keys.forEach(query -> all.add(query.device()));
    return all;
  }
}
