package io.fabricwise.recorder.follow;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.recorder.store.SweptCopies.Taken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sweeps whose decision this node has been told, and what they do to the records in its memory.
 *
 * <p>Replicas remove one device's records after another, each in its own time. Here all floors rise
 * at once, at the decision, so a question meets one rise at most, and every replica tells the same.
 * Records that are left beneath a floor do no harm. Once the removal is over, whatever was read
 * earlier loses just those records, when it is next used, and is then as if it had been read again.
 * What has met a sweep of which the node was not told is of no more use.
 *
 * <p>Invariant: no record is left out of what is shown with a floor from before its sweep. Safe for
 * many threads.
 */
public final class KnownSweeps {
  /**
   * What had been swept when some records were read.
   *
   * @param past the coverage that came with them
   * @param removals {@link #removals} before the read began
   */
  public record Stamp(Coverage past, long removals) {}

  /** What a sweep makes of records that were read earlier. */
  public record Thinning(Stamp stamp, long floor, Predicate<RecordId> removed) {
    public boolean takes(StateRecord record) {
      return record.time() <= floor && removed.test(record.id());
    }

    public List<StateRecord> of(List<StateRecord> records) {
      return records.stream().anyMatch(this::takes)
          ? records.stream().filter(record -> !takes(record)).toList()
          : records;
    }
  }

  /** The last sweep to take any of a device's records, and the one before it, or zeros. */
  private record Sweep(long number, Taken taken, long numberBefore, long floorBefore) {
    /** A replica with a lower floor has missed a sweep, and one with a higher has met a later. */
    boolean appliesTo(Coverage coverage) {
      return floorBefore <= coverage.expiredBefore()
          && coverage.expiredBefore() <= taken.floor()
          && !coverage.lives().isEmpty()
          && coverage.forgotten().spared().isEmpty();
    }
  }

  /** Only the records of the sweep with the number {@code decided} are still known. */
  private record State(
      long decided, long removed, Predicate<RecordId> records, Map<String, Sweep> devices) {}

  /** How a device was last shown. Threads may race here, since any of them will do. */
  private record Shown(long floor, Forgotten told, Forgotten shown, @Nullable Sweep raisedBy) {}

  private final Map<String, Shown> shown = new ConcurrentHashMap<>();
  private volatile State state = new State(0, 0, _ -> false, Map.of());

  /** These records have expired. {@code floors} has just the devices that lose some. */
  public synchronized void onDecided(Predicate<RecordId> records, Map<String, Taken> floors) {
    long number = state.decided() + 1;
    Map<String, Sweep> devices = new HashMap<>(state.devices());
    floors.forEach(
        (device, taken) ->
            devices.merge(
                device,
                new Sweep(number, taken, 0, 0),
                (last, _) -> new Sweep(number, taken, last.number(), last.taken().floor())));
    state = new State(number, state.decided(), records, devices);
  }

  /** The replicas have removed what was decided. */
  public synchronized void onRemoved() {
    state = new State(state.decided(), state.decided(), state.records(), state.devices());
  }

  /** How many of the sweeps are over. */
  public long removals() {
    return state.removed();
  }

  /** What to show of a word on a device's state that may be a little old, as the feed's is. */
  public Coverage ofWord(String device, Coverage told, long now) {
    return show(device, told, state.devices().get(device), now);
  }

  /** The same for a read. A replica that has missed the removal keeps its own floor. */
  public Coverage ofRead(String device, Coverage told, long now) {
    State known = state;
    Sweep last = known.devices().get(device);
    return show(device, told, last != null && last.number() > known.removed() ? last : null, now);
  }

  /** Whether such a read may have found what a sweep that is over has removed. */
  public boolean isOutdated(String device, Stamp stamp) {
    State known = state;
    Sweep last = known.devices().get(device);
    if (last == null) {
      return false;
    }
    boolean isOver = last.number() <= known.removed();
    return stamp.removals() < (isOver ? last.number() : last.numberBefore())
        || stamp.past().expiredBefore() < (isOver ? last.taken().floor() : last.floorBefore());
  }

  /** Replicas differ in when they were swept. Those that are otherwise alike are shown as equal. */
  @SuppressWarnings("ReferenceEquality") // Only to spare the work.
  private Coverage show(String device, Coverage told, @Nullable Sweep last, long now) {
    Sweep by = last != null && last.appliesTo(told) ? last : null;
    long floor = by == null ? told.expiredBefore() : by.taken().floor();
    Shown known = floor == 0 ? null : shown.get(device);
    if (floor == 0 || (known != null && by == null && floor < known.floor())) {
      return told;
    }
    Forgotten own = told.forgotten();
    if (known == null
        || known.floor() != floor
        || !((known.raisedBy() == by && known.told().isAlike(own))
            || ((by == null || known.raisedBy() == by) && known.shown().isAlike(own)))) {
      Forgotten all = by == null ? own : own.plus(by.taken().forgotten()).plus(Forgotten.DATED);
      if (known != null && known.floor() == floor && known.shown().isAlike(all)) {
        all = known.shown();
      } else if (floor > told.expiredBefore()) {
        all = all.plus(Forgotten.sweep(now, told.expiredBefore()));
      }
      known = new Shown(floor, own, all, by);
      shown.put(device, known);
    }
    Coverage raised = told.withFloor(floor);
    return known.shown() == own
        ? raised
        : new Coverage(raised.lives(), raised.holes(), raised.reachable(), known.shown());
  }

  /** Whether records that were read then may be shown with this coverage, just as they are. */
  public boolean stands(String device, Stamp stamp, Coverage coverage) {
    State known = state;
    Sweep last = known.devices().get(device);
    if (last == null || stamp.removals() >= last.number()) {
      return stamp.past().isSweptAlike(coverage);
    }
    return last.number() > known.removed() && leadsTo(last, stamp, coverage);
  }

  /** For records that no longer {@linkplain #stands stand}. Null if they must be read again. */
  public @Nullable Thinning thinning(String device, Stamp stamp, Coverage coverage) {
    State known = state;
    Sweep last = known.devices().get(device);
    return last != null
            && last.number() == known.decided()
            && last.number() == known.removed()
            && stamp.removals() < last.number()
            && leadsTo(last, stamp, coverage)
        ? new Thinning(new Stamp(coverage, known.removed()), last.taken().floor(), known.records())
        : null;
  }

  private static boolean leadsTo(Sweep sweep, Stamp stamp, Coverage coverage) {
    return stamp.removals() >= sweep.numberBefore()
        && sweep.appliesTo(stamp.past())
        && sweep.appliesTo(coverage)
        && coverage.expiredBefore() == sweep.taken().floor();
  }
}
