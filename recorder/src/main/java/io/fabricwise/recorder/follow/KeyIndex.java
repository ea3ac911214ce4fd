package io.fabricwise.recorder.follow;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A table's keys, each as its versions, by one field. It may give too many, and never too few. */
final class KeyIndex {
  private final String field;
  private final Map<Value, List<List<StateRecord>>> byValue = new HashMap<>();

  /** In this order, those inside a prefix follow it. */
  private final NavigableMap<Prefix, List<List<StateRecord>>> byPrefix = new TreeMap<>();

  private final List<List<StateRecord>> without = new ArrayList<>(0);
  private final BitSet lengths = new BitSet();

  KeyIndex(String field, List<List<StateRecord>> keys) {
    this.field = field;
    keys.forEach(this::add);
  }

  void add(List<StateRecord> versions) {
    Tuple tuple = versions.getFirst().tuple();
    int place = tuple.shape().keyNames().indexOf(field);
    if (place < 0) {
      without.add(versions);
      return;
    }
    Prefix prefix = KeyFilter.prefixOf(tuple.get(place));
    if (prefix == null) {
      byValue.computeIfAbsent(tuple.get(place), _ -> new ArrayList<>(1)).add(versions);
    } else {
      byPrefix.computeIfAbsent(prefix, _ -> new ArrayList<>(1)).add(versions);
      lengths.set(prefix.length());
    }
  }

  List<List<StateRecord>> equalTo(Value value) {
    Prefix prefix = KeyFilter.prefixOf(value);
    return prefix == null
        ? byValue.getOrDefault(value, List.of())
        : byPrefix.getOrDefault(prefix, List.of());
  }

  List<List<StateRecord>> overlapping(Prefix prefix) {
    // A switch's entry whose address is missing, or cannot be read, may match anything.
    List<List<StateRecord>> found = new ArrayList<>(without);
    byValue.values().forEach(found::addAll);
    for (int length = lengths.nextSetBit(0);
        length >= 0 && length < prefix.length();
        length = lengths.nextSetBit(length + 1)) {
      found.addAll(byPrefix.getOrDefault(prefix.withLength(length), List.of()));
    }
    for (var inside : byPrefix.tailMap(prefix, true).entrySet()) {
      if (!prefix.contains(inside.getKey())) {
        break;
      }
      found.addAll(inside.getValue());
    }
    return found;
  }
}
