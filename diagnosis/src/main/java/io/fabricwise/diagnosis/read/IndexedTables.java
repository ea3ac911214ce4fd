package io.fabricwise.diagnosis.read;

import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The index's copy of a device's tables, with a replica's coverage.
 *
 * <p>Below the floor the copy may have versions that the store has lost, and no answer may show
 * those. A sweep takes only versions that were replaced before the floor. So a table in which none
 * was is the same in both, and any other is left to the store. The copy does not tell when a
 * route's remarks were rewritten, which matters only to {@link QuietKeys}: see {@link
 * RetaggedRoutes}.
 */
record IndexedTables(TableIndex.Device tables, Coverage coverage) {
  /**
   * What the store would find; null if that takes a read.
   *
   * @param datesKeys whether the reader is to learn how far below the floor the table is known
   */
  @Nullable List<TableIndex.Version> select(Read.Select select, boolean datesKeys) {
    long floor = coverage.expiredBefore();
    if (select.since() >= floor) {
      return tables.select(select);
    }
    List<TableIndex.Version> all =
        tables.select(select.during(select.since(), Math.max(select.until(), floor)));
    if (all == null || all.isEmpty()) {
      return all;
    }
    Set<Tuple.Key> old = new HashSet<>();
    List<TableIndex.Version> found = new ArrayList<>(all.size());
    for (TableIndex.Version version : all) {
      if (version.time() < floor
          && ((select.relation().equals(Relations.ROUTE)
                  && (version.time() > select.since()
                      || !servesRoutes(select.since(), select.until(), datesKeys)))
              || !old.add(version.entry().tuple().key())
              || mayReplaceAnother(version, select.since()))) {
        return null;
      } else if (version.time() <= select.until()) {
        found.add(version);
      }
    }
    return found;
  }

  /** Whether routes that have forwarded alike up to the floor are so to such a reader too. */
  boolean servesRoutes(long since, long until, boolean datesKeys) {
    return !isBelowTheFloor(since) || (!datesKeys && !isBelowTheFloor(until));
  }

  private boolean mayReplaceAnother(TableIndex.Version version, long since) {
    return version.time() > since
        && (!version.adds() || version.incarnation() != coverage.lives().getFirst().incarnation());
  }

  /** Through when a table must stay the same, for the store to have it so all through a span. */
  long quietThrough(long since, long until) {
    return isBelowTheFloor(since) ? Math.max(until, coverage.expiredBefore()) : until;
  }

  boolean isBelowTheFloor(long time) {
    return time < coverage.expiredBefore();
  }
}
