package io.fabricwise.rules.forwarding;

import com.google.common.collect.Iterables;
import io.fabricwise.model.Value;
import io.fabricwise.rules.forwarding.EventRule.HeaderTest;
import io.fabricwise.rules.plan.Rows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one look into a table found, in order. A table that names many ports splits the headers into
 * as many parts, and each part makes the same look. So each gets only the rows that can bear on it.
 */
final class FoundRows {
  record Row(Entry entry, Value[] values) {}

  private static final Comparator<Row> ORDER = Comparator.comparing(Row::values, Rows.ORDER);
  private static final Value ANY_PORT = Value.of(0);

  static final FoundRows NONE = new FoundRows(List.of());

  /**
   * The rows as some tests see them.
   *
   * @param unlike the first of all those that differ only in their port, or in what is not tested
   */
  private record ByPort(List<HeaderTest> tests, Map<Value, List<Row>> rows, List<Row> unlike) {}

  private final List<Row> all;
  private @Nullable ByPort byPort;

  FoundRows(List<Row> rows) {
    all = rows.size() < 2 ? rows : rows.stream().sorted(ORDER).toList();
  }

  List<Row> all() {
    return all;
  }

  /** Without those for another port. */
  List<Row> forPort(Value port, List<HeaderTest> tests) {
    ByPort known = byPort(tests);
    if (known == null) {
      return all;
    }
    List<Row> some = new ArrayList<>(known.rows().getOrDefault(ANY_PORT, List.of()));
    if (!port.equals(ANY_PORT) && some.addAll(known.rows().getOrDefault(port, List.of()))) {
      some.sort(ORDER);
    }
    return some;
  }

  /** Those that tell apart all that the others do, of headers with one port. */
  List<Row> unlikeButForPorts(List<HeaderTest> tests) {
    ByPort known = byPort(tests);
    return known == null ? all : known.unlike();
  }

  private @Nullable ByPort byPort(List<HeaderTest> tests) {
    HeaderTest onPort =
        all.size() < 2 ? null : Iterables.find(tests, it -> it.field() == EventRule.PORT, null);
    if (onPort == null) {
      return null;
    } else if (byPort == null || !byPort.tests().equals(tests)) {
      byPort = new ByPort(tests, new HashMap<>(), new ArrayList<>());
      Set<List<Value>> seen = new HashSet<>();
      for (Row row : all) {
        byPort
            .rows()
            .computeIfAbsent(row.values()[onPort.column()], _ -> new ArrayList<>())
            .add(row);
        if (seen.add(
            tests.stream()
                .filter(test -> !test.equals(onPort))
                .map(test -> row.values()[test.column()])
                .toList())) {
          byPort.unlike().add(row);
        }
      }
    }
    return byPort;
  }
}
