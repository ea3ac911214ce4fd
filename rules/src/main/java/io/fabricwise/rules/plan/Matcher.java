package io.fabricwise.rules.plan;

import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Declaration;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;

/** A pattern at one point of a plan, where it is known which of its columns are already bound. */
public final class Matcher {
  private final Pattern pattern;
  private final boolean[] bound;
  private final int[] columns;
  private final int[] slots;
  private final boolean[] binds;
  private final boolean unique;

  Matcher(Pattern pattern, BitSet boundSlots) {
    this.pattern = pattern;
    bound = new boolean[pattern.columns()];
    columns =
        IntStream.range(0, bound.length)
            .filter(each -> pattern.slot(each) != Pattern.ANY)
            .toArray();
    slots = new int[columns.length];
    binds = new boolean[columns.length];
    BitSet filled = (BitSet) boundSlots.clone();
    for (int i = 0; i < columns.length; i++) {
      slots[i] = pattern.slot(columns[i]);
      bound[columns[i]] = boundSlots.get(slots[i]);
      binds[i] = !filled.get(slots[i]);
      filled.set(slots[i]);
    }
    unique = IntStream.range(0, declaration().keyColumns()).allMatch(this::isBound);
  }

  public Pattern pattern() {
    return pattern;
  }

  public Declaration declaration() {
    return pattern.declaration();
  }

  /** Whether the column's value is known before the match, so that rows can be found by it. */
  public boolean isBound(int column) {
    return bound[column];
  }

  /** Whether the location and the whole key are bound, so that one row matches at most. */
  public boolean isUnique() {
    return unique;
  }

  /** The value of a bound column. */
  public Value value(int column, Value[] frame) {
    return frame[pattern.slot(column)];
  }

  /** Compares the bound columns and writes the others to the frame, where they need no undoing. */
  public boolean match(Value[] row, Value[] frame) {
    for (int i = 0; i < columns.length; i++) {
      Value value = row[columns[i]];
      if (binds[i]) {
        frame[slots[i]] = value;
      } else if (!Objects.equals(value, frame[slots[i]])) {
        return false;
      }
    }
    return true;
  }
}
