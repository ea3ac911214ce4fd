package io.fabricwise.diagnosis.read;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The versions of a key that was written in several spellings, as those of one key. */
final class SpelledKey {
  /** From the record {@code by} on, {@code version} is the key's current one. */
  private record Turn(StateRecord by, StateRecord version) {}

  private final List<Turn> turns = new ArrayList<>();
  private final long expiredBefore;
  private final SpellingsInForce spellings = new SpellingsInForce();
  private @Nullable Long doubtfulFrom;
  private Coverage coverage;

  /** {@code coverage} came with the versions. */
  SpelledKey(Coverage coverage) {
    this.coverage = coverage;
    expiredBefore = coverage.expiredBefore();
  }

  /** Takes the next version in stream order, in its plain spelling. */
  void add(Tuple.Key spelling, StateRecord plain) {
    SpellingsInForce.Outcome outcome = spellings.add(spelling, plain);
    if (plain.op().adds()) {
      endDoubt(plain.time());
    } else if (outcome.removesOthers() && plain.time() <= expiredBefore) {
      // An earlier release may have swept the version in this very spelling, and the others stayed.
      doubtfulFrom = plain.time();
    }
    if (turns.isEmpty() || !outcome.current().equals(turns.getLast().version())) {
      turns.add(new Turn(plain, outcome.current()));
    }
  }

  private void endDoubt(long time) {
    if (doubtfulFrom != null) {
      coverage = withDoubt(doubtfulFrom, time);
      doubtfulFrom = null;
    }
  }

  /** With a gap wherever the records cannot tell whether the key was there. */
  Coverage coverage() {
    return doubtfulFrom == null ? coverage : withDoubt(doubtfulFrom, Long.MAX_VALUE);
  }

  /** Unlike a recorded gap it is the sweep's doing, so that time has also expired. */
  private Coverage withDoubt(long from, long to) {
    List<Coverage.Hole> holes = new ArrayList<>(coverage.withGap(from, to).holes());
    holes.add(new Coverage.Hole(from, to, Reason.EXPIRED));
    holes.sort(Comparator.comparingLong(Coverage.Hole::from));
    return new Coverage(coverage.lives(), holes, coverage.reachable(), coverage.forgotten());
  }

  /**
   * What a select finds of it, by place in the stream. A version that outlives a later one comes
   * again, dated when that was removed.
   *
   * @param stored what the recorder found for that select. Below the floor only it knows which
   *     versions a swept record may have ended
   */
  Map<RecordId, StateRecord> foundBy(Read.Select select, Set<RecordId> stored) {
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
    if (opening != null
        && (opening.version().op().adds() || select.withRemoved())
        && (!select.needsOwnRead(coverage) || stored.contains(opening.version().id()))) {
      found.put(opening.version().id(), opening.version());
    }
    return found;
  }
}
