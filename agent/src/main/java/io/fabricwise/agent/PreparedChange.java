package io.fabricwise.agent;

import static io.fabricwise.model.Checks.check;
import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A derivation or an underivation that is encoded ahead of its {@link Device#record recording}. One
 * that waits in a queue then costs a few cache misses, where its tuple and causes would cost
 * thirty. Record it only once.
 *
 * @hidden
 */
public final class PreparedChange {
  /** The first 64 relations of this process. */
  private static final Map<String, Long> RELATION_BITS = new ConcurrentHashMap<>();

  final Op op;

  /** Stands for the tuple's relation, unless it is 0. */
  final long relationBit;

  private final Tuple tuple;
  private final String rule;
  private final List<RecordId> causes;
  private final byte[] entry;
  private boolean recorded;

  /** Refuses what {@link Device#derive} would, and more causes than fit in one record. */
  public PreparedChange(boolean adds, Tuple tuple, String rule, List<RecordId> causes) {
    require(causes.size() <= RecordCodec.MAX_CAUSES, "a prepared change has too many causes");
    this.op = adds ? Op.DERIVE : Op.UNDERIVE;
    this.tuple = tuple;
    this.rule = rule;
    this.causes = causes;
    this.entry = StateWriter.WRITER.get().encode(1, op, tuple, rule, causes, null);
    Long known = RELATION_BITS.get(tuple.relation());
    this.relationBit = known != null ? known : newBit(tuple.relation());
  }

  private static synchronized long newBit(String relation) {
    if (RELATION_BITS.size() < Long.SIZE) {
      RELATION_BITS.putIfAbsent(relation, 1L << RELATION_BITS.size());
    }
    return RELATION_BITS.getOrDefault(relation, 0L);
  }

  public boolean adds() {
    return op.adds();
  }

  public Tuple tuple() {
    return tuple;
  }

  public String rule() {
    return rule;
  }

  public List<RecordId> causes() {
    return causes;
  }

  /** The size of its record. */
  public int bytes() {
    return entry.length;
  }

  byte[] stamped(long time) {
    check(!recorded, "a prepared change is recorded once");
    recorded = true;
    RecordCodec.setTime(entry, time);
    return entry;
  }
}
