package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What a listing of a kernel leaves out depends on its copy of the inventory. It speaks for a pair
 * only while that copy has the two racks and the switch as the recorded inventory does.
 */
final class ListedInventories {
  private record Part(Read.Select recorded, Read.Select listed) {}

  /** One switch at one time. Its own part is the first. */
  private record Comparison(String name, List<Part> parts) {
    boolean differs(Map<Read.Select, Tuple> digests) {
      // Earlier releases record no digests.
      return digests.containsKey(parts.getFirst().recorded())
          && digests.containsKey(parts.getFirst().listed())
          && parts.stream()
              .anyMatch(
                  part ->
                      !Objects.equals(digests.get(part.recorded()), digests.get(part.listed())));
    }
  }

  private ListedInventories() {}

  /**
   * The switches whose copy differed. The span's ends suffice, since each change leaves a gap.
   *
   * @param switchOf the switch that each device speaks for
   */
  static List<String> outdated(Scope scope, Map<String, String> switchOf, Scope.Span span) {
    List<Comparison> comparisons = new ArrayList<>();
    switchOf.forEach(
        (lister, name) -> {
          if (!lister.equals(name)) {
            comparisons.add(compare(scope, lister, name, span.since()));
            comparisons.add(compare(scope, lister, name, span.until()));
          }
        });
    Map<Read.Select, Tuple> digests = read(scope, comparisons);
    return comparisons.stream()
        .filter(each -> each.differs(digests))
        .map(Comparison::name)
        .distinct()
        .toList();
  }

  private static Comparison compare(Scope scope, String lister, String name, long time) {
    return new Comparison(
        name,
        Stream.of("switch " + name, "rack " + scope.pair().src(), "rack " + scope.pair().dst())
            .map(
                part ->
                    new Part(
                        digest(Relations.INVENTORY_DEVICE, part, time), digest(lister, part, time)))
            .toList());
  }

  private static Read.Select digest(String device, String part, long time) {
    return Read.Select.at(
        device, Relations.INVENTORY_PART, KeyFilter.ALL.where("part", Value.of(part)), time);
  }

  private static Map<Read.Select, Tuple> read(Scope scope, List<Comparison> comparisons) {
    List<Read.Select> reads =
        comparisons.stream()
            .flatMap(each -> each.parts().stream())
            .flatMap(part -> Stream.of(part.recorded(), part.listed()))
            .distinct()
            .toList();
    List<Result<StateRecord>> results = scope.history().read(reads);
    Map<Read.Select, Tuple> digests = new HashMap<>();
    for (int i = 0; i < reads.size(); i++) {
      for (StateRecord record : results.get(i).items()) {
        digests.put(reads.get(i), record.tuple());
      }
    }
    return digests;
  }
}
