package io.fabricwise.rules.engine;

import static io.fabricwise.rules.engine.Versioned.NEW;
import static io.fabricwise.rules.engine.Versioned.OLD;

import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Declaration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One relation: its rows on every device, their indexes, and the rules that derive it. */
final class Table<H> {
  final Declaration declaration;

  /** The rules of the old state and of the new, in {@link LiveRule#ORDER}. */
  final List<LiveRule<H>> rules = new ArrayList<>();

  /** The rules that read it. */
  final List<LiveRule<H>> readers = new ArrayList<>();

  /** Whether any of its rules is affected, and so whether a commit must look at it at all. */
  boolean affected;

  /** Its place in the order of declaration. */
  final int number;

  /** The engine's tables that are affected or touched, by number. */
  private final BitSet changed;

  private final int[] keyColumns;
  private final Index<H> primary;
  private final Bucket<H> all = new Bucket<>();
  private final Map<List<Integer>, Index<H>> byColumns = new HashMap<>();
  private final List<Index<H>> indexes = new ArrayList<>();
  private List<Row<H>> touched = new ArrayList<>();
  private int oldSize;

  Table(Declaration declaration, int number, BitSet changed) {
    this.number = number;
    this.changed = changed;
    this.declaration = declaration;
    keyColumns = IntStream.range(0, declaration.keyColumns()).toArray();
    primary = index(keyColumns);
  }

  /** The index on these columns, built on first use and shared by all rules. */
  Index<H> index(int[] columns) {
    return byColumns.computeIfAbsent(
        IntStream.of(columns).boxed().toList(),
        _ -> attach(new Index<>(_ -> true, row -> Index.hash(row, columns))));
  }

  /** Fills an index, and keeps it up to date until it is dropped. */
  Index<H> attach(Index<H> index) {
    forEach(index::add);
    indexes.add(index);
    return index;
  }

  void drop(Index<H> index) {
    indexes.remove(index);
  }

  /** Visits the rows of both states, in order of arrival. */
  void forEach(Consumer<Row<H>> action) {
    for (int i = 0; i < all.size; i++) {
      if (all.rows[i].states != 0) {
        action.accept(all.rows[i]);
      }
    }
  }

  /** After a deploy: the rows whose rule is gone, each with the change that removed the rule. */
  void forEachOrphan(BiConsumer<Row<H>, H> action) {
    if (rules.stream().anyMatch(rule -> !rule.isIn(NEW))) {
      forEach(
          row -> {
            if (!row.witness().rule().isIn(NEW)) {
              action.accept(row, row.witness().rule().removal());
            }
          });
    }
  }

  /** The row with the key of {@code values}, in one state. */
  @Nullable Row<H> find(Value[] values, int state) {
    Bucket<H> bucket = primary.get(Index.hash(values, keyColumns));
    int width = keyColumns.length;
    for (int i = 0; bucket != null && i < bucket.size; i++) {
      Row<H> row = bucket.rows[i];
      if (row.isIn(state) && Arrays.equals(row.values, 0, width, values, 0, width)) {
        return row;
      }
    }
    return null;
  }

  /** Makes these the new state's values for their key. A row that was there before is revived. */
  Row<H> put(Value[] values) {
    Row<H> current = find(values, NEW);
    if (current != null && Arrays.equals(current.values, values)) {
      return current;
    } else if (current != null) {
      remove(current);
    }
    Row<H> row = find(values, OLD);
    if (row != null && Arrays.equals(row.values, values)) {
      row.states |= NEW;
      return row;
    }
    row = new Row<>(values);
    row.states = NEW;
    touch(row);
    all.add(row);
    for (Index<H> index : indexes) {
      index.add(row);
    }
    return row;
  }

  void remove(Row<H> row) {
    row.states &= ~NEW;
    touch(row);
  }

  void affect() {
    affected = true;
    changed.set(number);
  }

  private void touch(Row<H> row) {
    if (touched.isEmpty()) {
      changed.set(number);
      readers.forEach(LiveRule::affect);
    }
    if (!row.touched) {
      row.touched = true;
      touched.add(row);
    }
  }

  /** The rows that may be in one state only. */
  List<Row<H>> touched() {
    return touched;
  }

  boolean wasEmpty() {
    return oldSize == 0;
  }

  boolean isEmpty() {
    return oldSize == 0 && touched.isEmpty();
  }

  /** Makes the new state the old one. */
  void settle() {
    if (affected) {
      affected = false;
      rules.forEach(rule -> rule.affected = false);
    }
    if (touched.isEmpty()) {
      return;
    }
    for (Row<H> row : touched) {
      oldSize += (row.isIn(NEW) ? 1 : 0) - (row.isIn(OLD) ? 1 : 0);
      row.touched = false;
      row.states = row.isIn(NEW) ? Versioned.BOTH : 0;
      if (row.states == 0) {
        row.witness = null;
        all.oneDied();
        for (Index<H> index : indexes) {
          index.died(row);
        }
      }
    }
    touched = new ArrayList<>();
  }
}
