package io.fabricwise.diagnosis.read;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * Routes whose remarks were rewritten below the floor. A sweep keeps only the last two wordings, so
 * such a route would seem to have come late, or to have replaced any older version that something
 * still cites. On a busy fabric that is nearly every route.
 *
 * <p>A trace takes it to have been there since its span began, as the index shows it. That vouches
 * for nothing: the time has expired, and {@link QuietKeys} says how much of it is still known.
 */
final class RetaggedRoutes {
  private RetaggedRoutes() {}

  /** A select's result, in which each such route opens with its first version that is left. */
  static Result<StateRecord> heldFromTheStart(Read.Select select, Result<StateRecord> found) {
    long since = select.since();
    long floor = found.coverage().expiredBefore();
    if (floor <= since || floor > select.until() || !select.relation().equals(Relations.ROUTE)) {
      return found;
    }
    ListMultimap<Tuple.Key, StateRecord> expired = LinkedListMultimap.create();
    for (StateRecord version : found.items()) {
      if (since < version.time() && version.time() < floor) {
        expired.put(version.tuple().key(), version);
      }
    }
    List<StateRecord> items = new ArrayList<>(found.items());
    for (Tuple.Key key : expired.keySet()) {
      List<StateRecord> versions = expired.get(key);
      if (areRetags(versions, found.coverage().incarnationAt(since))) {
        StateRecord first = versions.getFirst();
        items.removeIf(it -> it.time() <= since && it.tuple().key().equals(key));
        items.set(items.indexOf(first), at(since, first));
      }
    }
    return new Result<>(items, found.coverage());
  }

  /** Versions that all say the very same still have the first of their kind before them. */
  private static boolean areRetags(List<StateRecord> versions, long incarnation) {
    Entry plain = Entry.of(versions.getFirst()).withoutId();
    return versions.stream().anyMatch(it -> !it.tuple().equals(versions.getFirst().tuple()))
        && versions.stream()
            .allMatch(
                it ->
                    it.op().adds()
                        && it.id().incarnation() == incarnation
                        && Entry.of(it).withoutId().equals(plain));
  }

  private static StateRecord at(long time, StateRecord version) {
    return new StateRecord(
        version.id(),
        time,
        version.op(),
        version.tuple(),
        version.rule(),
        version.causes(),
        version.source());
  }
}
