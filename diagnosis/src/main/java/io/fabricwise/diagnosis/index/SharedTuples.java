package io.fabricwise.diagnosis.index;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fabricwise.model.Shape;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.TupleBytes;
import java.util.HashMap;
import java.util.Map;

/**
 * Thousands of switches hold the same members and filters. Each is kept and charged once, for as
 * long as any table holds it. Thread-safe.
 */
final class SharedTuples {
  private static final int ENTRY_BYTES = 72;

  private static final class Held {
    final Tuple tuple;
    int holders;

    Held(Tuple tuple) {
      this.tuple = tuple;
    }
  }

  private final Budget budget;
  private final Map<Tuple, Held> tuples = new HashMap<>();
  private final Multiset<Shape> shapes = HashMultiset.create();

  SharedTuples(Budget budget) {
    this.budget = budget;
  }

  /** Returns the object to keep. */
  synchronized Tuple hold(Tuple tuple) {
    Held held = tuples.computeIfAbsent(tuple, Held::new);
    if (held.holders++ == 0) {
      budget.charge(bytes(tuple, shapes.add(tuple.shape(), 1) == 0));
    }
    return held.tuple;
  }

  synchronized void release(Tuple tuple) {
    if (--requireNonNull(tuples.get(tuple)).holders == 0) {
      tuples.remove(tuple);
      budget.charge(-bytes(tuple, shapes.remove(tuple.shape(), 1) == 1));
    }
  }

  private static long bytes(Tuple tuple, boolean withShape) {
    return ENTRY_BYTES + TupleBytes.of(tuple) + (withShape ? TupleBytes.of(tuple.shape()) : 0L);
  }
}
