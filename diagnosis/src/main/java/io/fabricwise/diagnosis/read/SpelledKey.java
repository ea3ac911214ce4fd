package io.fabricwise.diagnosis.read;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a key that was written in several spellings, as those of one key.
 *
 * <p>Spellings with the same value state one entry twice, and it lasts until each is removed. A
 * version with another value replaces them all. So does a removal in a spelling that is not held.
 */
final class SpelledKey {
  /** From the record {@code by} on, {@code version} is the key's current one. */
  private record Turn(StateRecord by, StateRecord version) {}

  private final List<Turn> turns = new ArrayList<>();
  private final long expiredBefore;

  /** The spellings that their writer has added and not removed, whether or not still in force. */
  private final Set<Tuple.Key> held = new HashSet<>();

  private final SequencedMap<Tuple.Key, StateRecord> inForce = new LinkedHashMap<>();
  private long incarnation;
  private @Nullable Long doubtfulFrom;
  private Coverage coverage;

  /** {@code coverage} came with the versions. */
  SpelledKey(Coverage coverage) {
    this.coverage = coverage;
    expiredBefore = coverage.expiredBefore();
  }

  /** Takes the next version in stream order, in its plain spelling. */
  void add(Tuple.Key spelling, StateRecord plain) {
    if (plain.id().incarnation() != incarnation) {
      incarnation = plain.id().incarnation();
      held.clear();
      inForce.clear();
    }
    if (plain.op().adds()) {
      endDoubt(plain.time());
      held.add(spelling);
      inForce.values().removeIf(other -> !other.tuple().equals(plain.tuple()));
      inForce.putLast(spelling, plain);
      turns.add(new Turn(plain, plain));
      return;
    }
    if (!held.remove(spelling)) {
      if (!inForce.isEmpty() && plain.time() <= expiredBefore) {
        // A sweep may have taken the version in this very spelling, and the others then stayed.
        doubtfulFrom = plain.time();
      }
      inForce.clear();
    }
    inForce.remove(spelling);
    StateRecord current = inForce.isEmpty() ? plain : inForce.lastEntry().getValue();
    if (turns.isEmpty() || !current.equals(turns.getLast().version())) {
      turns.add(new Turn(plain, current));
    }
  }

  private void endDoubt(long time) {
    if (doubtfulFrom != null) {
      coverage = coverage.withGap(doubtfulFrom, time);
      doubtfulFrom = null;
    }
  }

  /** With a gap wherever the records cannot tell whether the key was there. */
  Coverage coverage() {
    return doubtfulFrom == null ? coverage : coverage.withGap(doubtfulFrom, Long.MAX_VALUE);
  }

  /**
   * What a select finds of it, by place in the stream. A version that outlives a later one comes
   * again, dated when that was removed.
   */
  Map<RecordId, StateRecord> foundBy(Read.Select select) {
    Map<RecordId, StateRecord> found = new TreeMap<>();
    Turn opening = null;
    for (Turn turn : turns) {
      StateRecord version = turn.version();
      if (turn.by().time() > select.since()) {
        found.put(
            turn.by().id(),
            new StateRecord(
                version.id(),
                turn.by().time(),
                version.op(),
                version.tuple(),
                version.rule(),
                version.causes(),
                version.source()));
      } else if (version.id().incarnation() == coverage.incarnationAt(select.since())) {
        opening = turn;
      }
    }
    if (opening != null && (opening.version().op().adds() || select.withRemoved())) {
      found.put(opening.version().id(), opening.version());
    }
    return found;
  }
}
