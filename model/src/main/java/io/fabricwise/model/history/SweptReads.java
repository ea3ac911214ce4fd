package io.fabricwise.model.history;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.List;
import java.util.Map;

/**
 * Asks a recorder when records were written that have expired since. These are {@link
 * LifetimeReads} with one more key field. An older recorder, and any other history, gives no time.
 */
public final class SweptReads {
  private static final String SWEPT = "swept";
  private static final String BEFORE = "before";
  private static final String TIME = "time";

  private SweptReads() {}

  /** Of the version that this one replaced, in its incarnation. */
  public static Read.Select before(StateRecord version) {
    return select(version.id(), BEFORE, version.time(), version.time());
  }

  /** Of some record of an incarnation that may have been written between two times. */
  public static Read.Select between(String device, long incarnation, long since, long until) {
    return select(new RecordId(device, incarnation, 1), "between", since, until);
  }

  private static Read.Select select(RecordId id, String which, long since, long until) {
    Map<String, Object> fields =
        Map.of(
            LifetimeReads.INCARNATION, id.incarnation(), LifetimeReads.SEQ, id.seq(), SWEPT, which);
    Tuple.Key key = Tuple.of(LifetimeReads.RELATION, fields, Map.of()).key();
    return new Read.Select(id.device(), key.relation(), KeyFilter.exactly(key), since, until);
  }

  public static boolean include(Read.Select select) {
    return LifetimeReads.subject(select) != null && select.filter().equal(SWEPT) != null;
  }

  /** Whether it is of {@link #before}, and not of {@link #between}. */
  public static boolean isOfAVersion(Read.Select select) {
    return new Value.Text(BEFORE).equals(select.filter().equal(SWEPT));
  }

  public static StateRecord item(RecordId subject, long time) {
    Tuple tuple = Tuple.of(LifetimeReads.RELATION, Map.of(), Map.of(TIME, time));
    return new StateRecord(subject, time, Op.INSERT, tuple, "", List.of(), null);
  }

  /** The time, or 0 if no such record is known to have expired. */
  public static long in(Result<StateRecord> result) {
    return !result.items().isEmpty()
            && result.items().get(0).tuple().find(TIME) instanceof Value.Int time
        ? time.number()
        : 0;
  }
}
