package io.fabricwise.rules.lang;

import static java.util.Objects.requireNonNull;

import com.google.common.graph.Graph;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * For each relation, itself and all that it reads, however indirectly. They are kept as bits, since
 * a chain of relations makes them the square of its length.
 */
final class Needs {
  private final Map<String, Integer> numbers = new HashMap<>();
  private final int[][] reads;
  private final BitSet[] needs;

  Needs(Graph<String> graph) {
    graph.nodes().forEach(relation -> numbers.put(relation, numbers.size()));
    reads =
        graph.nodes().stream()
            .map(relation -> graph.successors(relation).stream().mapToInt(this::number).toArray())
            .toArray(int[][]::new);
    needs = new BitSet[reads.length];
    for (int relation = 0; relation < needs.length; relation++) {
      needs[relation] = new BitSet();
      visit(relation, needs[relation]);
    }
  }

  private void visit(int relation, BitSet seen) {
    if (!seen.get(relation)) {
      seen.set(relation);
      for (int read : reads[relation]) {
        visit(read, seen);
      }
    }
  }

  private int number(String relation) {
    return requireNonNull(numbers.get(relation));
  }

  BitSet of(String relation) {
    return needs[number(relation)];
  }

  boolean includes(String relation, String needed) {
    return of(relation).get(number(needed));
  }
}
