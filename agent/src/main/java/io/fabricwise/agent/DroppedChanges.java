package io.fabricwise.agent;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.Source;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.Wire;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last dropped change to each key, oldest first, until it is restated. Guarded by its writer's
 * lock.
 */
final class DroppedChanges {
  /** About what the objects around a small one take. */
  private static final int BYTES_A_KEY = 512;

  /** However small the agent, a few of the largest records do not make it lose track. */
  private static final int LEAST_BYTES = 4 * RecordCodec.MAX_RECORD_BYTES;

  private final Limits limits;
  private final Map<Tuple.Key, Kept> byKey = new LinkedHashMap<>();

  record Change(
      Op op, Tuple tuple, String rule, List<? extends Cause> causes, @Nullable Source source) {}

  private record Kept(Change change, long bytes) {}

  /** Shared by all of an agent's devices. */
  record Limits(Budget keys, Budget bytes) {
    Limits(long memoryBytes) {
      this(new Budget(memoryBytes / BYTES_A_KEY), new Budget(Math.max(memoryBytes, LEAST_BYTES)));
    }
  }

  DroppedChanges(Limits limits) {
    this.limits = limits;
  }

  /** {@code entries} is its encoding. False if that passes a limit. */
  boolean remember(Change change, List<byte[]> entries) {
    Tuple.Key key = keyOf(change.tuple());
    long bytes = entries.stream().mapToLong(entry -> entry.length).sum();
    release(byKey.remove(key));
    byKey.put(key, new Kept(change, bytes));
    limits.keys().add(1);
    limits.bytes().add(bytes);
    return limits.keys().hasRoomFor(StreamKind.STATE)
        && limits.bytes().hasRoomFor(StreamKind.STATE);
  }

  /** A change to this tuple's key has been written. */
  void forget(Tuple tuple) {
    if (!byKey.isEmpty()) {
      release(byKey.remove(keyOf(tuple)));
    }
  }

  void clear() {
    byKey.values().forEach(this::release);
    byKey.clear();
  }

  boolean isEmpty() {
    return byKey.isEmpty();
  }

  Change oldest() {
    return byKey.values().iterator().next().change();
  }

  private void release(@Nullable Kept kept) {
    if (kept != null) {
      limits.keys().add(-1);
      limits.bytes().add(-kept.bytes());
    }
  }

  /** As it will be read back, since a caller may spell one key in several ways. */
  private static Tuple.Key keyOf(Tuple tuple) {
    Wire.Out out = new Wire.Out();
    out.tuple(tuple);
    Tuple.Key stored = new Wire.In(out.toBytes()).tuple().key();
    // A key holds its whole tuple, so the caller's spares a copy.
    return stored.equals(tuple.key()) ? tuple.key() : stored;
  }
}
