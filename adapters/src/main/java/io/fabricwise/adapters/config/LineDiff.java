package io.fabricwise.adapters.config;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.fabricwise.adapters.config.Masking.Shown;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jgit.diff.HistogramDiff;
import org.eclipse.jgit.diff.Sequence;
import org.eclipse.jgit.diff.SequenceComparator;
import org.jspecify.annotations.Nullable;

/**
 * Compares two versions of the lines whose meaning is not known. Such a file may be read in order,
 * so a line's place among those under the same headings counts, and so does a second copy.
 */
final class LineDiff {
  /** The key field that numbers a line's copies, from the second on. */
  static final String COPY = "copy";

  /** A line that came, went, or with both, moved. The tuples have the key to record. */
  record Step(@Nullable Shown gone, @Nullable Shown come) {}

  private static final class Lines extends Sequence {
    final List<Shown> all;

    Lines(List<Shown> all, Multiset<Tuple> among) {
      this.all = all.stream().filter(line -> among.contains(line.tuple())).toList();
    }

    @Override
    public int size() {
      return all.size();
    }
  }

  private static final class SameTuple extends SequenceComparator<Lines> {
    @Override
    public boolean equals(Lines a, int i, Lines b, int j) {
      return a.all.get(i).tuple().equals(b.all.get(j).tuple());
    }

    @Override
    public int hash(Lines lines, int i) {
      return lines.all.get(i).tuple().hashCode();
    }
  }

  private LineDiff() {}

  static List<Step> between(List<Shown> before, List<Shown> after) {
    Map<Value, List<Shown>> old = byHeadings(before);
    Map<Value, List<Shown>> now = byHeadings(after);
    List<Step> steps = new ArrayList<>();
    for (Value within : Sets.union(old.keySet(), now.keySet())) {
      compare(old.getOrDefault(within, List.of()), now.getOrDefault(within, List.of()), steps);
    }
    return steps;
  }

  private static Map<Value, List<Shown>> byHeadings(List<Shown> lines) {
    return lines.stream()
        .collect(
            Collectors.groupingBy(
                line -> line.tuple().get("within"), LinkedHashMap::new, Collectors.toList()));
  }

  /** Copies say the same, so the highest number is the one that comes or goes, wherever it is. */
  private static void compare(List<Shown> before, List<Shown> after, List<Step> steps) {
    Multiset<Tuple> copies = tuples(before);
    Multiset<Tuple> copiesAfter = tuples(after);
    Lines a = new Lines(before, copiesAfter);
    Lines b = new Lines(after, copies);
    Set<Integer> left = new HashSet<>();
    Set<Integer> entered = new HashSet<>();
    for (var edit : new HistogramDiff().diff(new SameTuple(), a, b)) {
      a.all.subList(edit.getBeginA(), edit.getEndA()).forEach(line -> left.add(line.line()));
      b.all.subList(edit.getBeginB(), edit.getEndB()).forEach(line -> entered.add(line.line()));
    }
    Map<Tuple, Deque<Shown>> gone = new LinkedHashMap<>();
    for (Shown line : before) {
      if (left.contains(line.line()) || !copiesAfter.contains(line.tuple())) {
        gone.computeIfAbsent(line.tuple(), _ -> new ArrayDeque<>()).add(line);
      }
    }
    List<Shown> come =
        after.stream()
            .filter(line -> entered.contains(line.line()) || !copies.contains(line.tuple()))
            .toList();
    for (Shown line : come) {
      Shown from = gone.getOrDefault(line.tuple(), new ArrayDeque<>()).poll();
      if (from == null) {
        steps.add(new Step(null, numbered(line, copies.add(line.tuple(), 1) + 1)));
      } else {
        steps.add(new Step(from, line));
      }
    }
    gone.values().stream()
        .flatMap(Deque::stream)
        .forEach(line -> steps.add(new Step(numbered(line, copies.remove(line.tuple(), 1)), null)));
  }

  private static Multiset<Tuple> tuples(List<Shown> lines) {
    return HashMultiset.create(lines.stream().map(Shown::tuple).toList());
  }

  static Tuple.Key firstCopy(Tuple tuple) {
    if (!tuple.relation().equals(Outline.RELATION) || tuple.find(COPY) == null) {
      return tuple.key();
    }
    return Tuple.Key.of(
        Outline.RELATION, Maps.filterKeys(tuple.keyFields(), name -> !name.equals(COPY)));
  }

  private static Shown numbered(Shown line, int copy) {
    if (copy == 1) {
      return line;
    }
    Map<String, Object> key = new HashMap<>(line.tuple().keyFields());
    key.put(COPY, copy);
    return new Shown(Tuple.of(Outline.RELATION, key, Map.of()), line.line(), line.text());
  }
}
