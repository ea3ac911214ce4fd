package io.fabricwise.model.history;

import io.fabricwise.model.Lifetime;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks a recorder for {@link Lifetime}s, as a select of a relation that it computes. An older
 * recorder, and any other history, finds nothing in it and so vouches for nothing.
 */
public final class LifetimeReads {
  static final String RELATION = "(lifetimes)";
  static final String INCARNATION = "incarnation";
  static final String SEQ = "seq";
  private static final String LASTED = "lasted";

  private LifetimeReads() {}

  /**
   * Of a version, its own. Of what stands in for an expired record, those of the versions between
   * the previous such record and this one.
   */
  public static Read.Select of(RecordId id, long time) {
    return Read.Select.at(id.device(), RELATION, KeyFilter.exactly(tuple(id, "").key()), time);
  }

  /** The record that a select asks about, or null if it is any other select. */
  public static @Nullable RecordId subject(Read.Select select) {
    return select.relation().equals(RELATION)
            && select.filter().equal(INCARNATION) instanceof Value.Int incarnation
            && select.filter().equal(SEQ) instanceof Value.Int seq
            && incarnation.number() > 0
            && seq.number() > 0
        ? new RecordId(select.device(), incarnation.number(), seq.number())
        : null;
  }

  public static StateRecord item(StateRecord subject, List<Lifetime> lifetimes) {
    Tuple tuple = tuple(subject.id(), Lifetime.format(lifetimes));
    return new StateRecord(subject.id(), subject.time(), Op.INSERT, tuple, "", List.of(), null);
  }

  public static List<Lifetime> in(Result<StateRecord> result) {
    return result.items().isEmpty()
        ? List.of()
        : Lifetime.parse(result.items().get(0).tuple().text(LASTED));
  }

  private static Tuple tuple(RecordId id, String lasted) {
    return Tuple.of(
        RELATION, Map.of(INCARNATION, id.incarnation(), SEQ, id.seq()), Map.of(LASTED, lasted));
  }
}
