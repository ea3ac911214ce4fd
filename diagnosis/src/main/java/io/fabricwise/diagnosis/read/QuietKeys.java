package io.fabricwise.diagnosis.read;

import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A history in which a select's floor is that of the keys which it matches. Most entries never
 * change, and so are known long before their device's floor.
 *
 * <p>Of a key's old versions a sweep keeps the last, the first that says the same, and the one
 * which that replaced. So those that are left show from when on none can be missing.
 */
public final class QuietKeys extends ForwardingHistory<History> {
  public QuietKeys(History history) {
    super(history);
  }

  /** It reads the same from the floors on. */
  History aboveFloors() {
    return history;
  }

  @Override
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    List<Result<T>> results = new ArrayList<>(history.<T>read(reads));
    Map<Integer, Read.Select> belowTheFloor = new LinkedHashMap<>();
    for (int i = 0; i < reads.size(); i++) {
      Coverage coverage = results.get(i).coverage();
      if (reads.get(i) instanceof Read.Select select
          && select.since() < coverage.expiredBefore()
          && leavesEveryKey(select, coverage.forgotten())) {
        belowTheFloor.put(i, below(select, coverage.expiredBefore()));
      }
    }
    if (belowTheFloor.isEmpty()) {
      return results;
    }
    Iterator<Result<StateRecord>> kept =
        history.<StateRecord>read(List.copyOf(belowTheFloor.values())).iterator();
    for (int i : belowTheFloor.keySet()) {
      Result<T> found = results.get(i);
      Result<StateRecord> old = kept.next();
      if (old.coverage().reachable()) {
        results.set(
            i, new Result<>(found.items(), lowered(found.coverage(), floorOf(old.items()))));
      }
    }
    return results;
  }

  /** The further read that it makes for a select which begins before a floor. */
  static Read.Select below(Read.Select select, long floor) {
    return select.during(0, floor - 1);
  }

  private static boolean leavesEveryKey(Read.Select select, Forgotten forgotten) {
    Read.Select withRemoved =
        new Read.Select(select.device(), select.relation(), select.filter(), 0, 0, true);
    return !forgotten.unlisted() && !forgotten.mayHide(withRemoved);
  }

  private static long floorOf(List<StateRecord> kept) {
    Map<Tuple.Key, StateRecord> last = new HashMap<>();
    Map<Tuple.Key, Long> floors = new HashMap<>();
    for (StateRecord version : kept) {
      StateRecord before = last.put(version.tuple().key(), version);
      if (before != null && !(staysForGood(before) && staysForGood(version))) {
        // Between two that say the same there may have been more of those.
        floors.put(version.tuple().key(), (saySame(before, version) ? version : before).time());
      }
    }
    return floors.values().stream().reduce(0L, Math::max);
  }

  private static boolean staysForGood(StateRecord version) {
    return version.source() instanceof Source.Event || version.source() instanceof Source.Inventory;
  }

  private static boolean saySame(StateRecord one, StateRecord other) {
    return one.op().adds() == other.op().adds()
        && (!one.op().adds() || one.tuple().equals(other.tuple()));
  }

  /** The same, with another floor or none. */
  static Coverage lowered(Coverage coverage, long floor) {
    List<Coverage.Hole> others =
        coverage.holes().subList(coverage.expiredBefore() > 0 ? 1 : 0, coverage.holes().size());
    return new Coverage(coverage.lives(), others, true, coverage.forgotten()).withFloor(floor);
  }
}
