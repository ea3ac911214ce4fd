package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.DoublePredicate;

/** For each header, how many packets would have been dropped had they had it, while none was. */
final class Silences {
  /** The keys do not overlap. */
  private Map<HeaderSet, Double> passed = new LinkedHashMap<>();

  void add(HeaderSet headers, double packets) {
    Map<HeaderSet, Double> next = new LinkedHashMap<>();
    HeaderSet fresh = headers;
    for (Map.Entry<HeaderSet, Double> known : passed.entrySet()) {
      HeaderSet part = known.getKey();
      HeaderSet outside = part.overlaps(headers) ? part.minus(headers) : part;
      next.put(outside, known.getValue());
      if (!outside.equals(part)) {
        next.put(outside.isEmpty() ? part : part.minus(outside), known.getValue() + packets);
        fresh = fresh.minus(part);
      }
    }
    next.put(fresh, packets);
    next.remove(HeaderSet.NONE);
    passed = next;
  }

  /** Ends the silence of these. */
  void end(HeaderSet headers) {
    Map<HeaderSet, Double> next = new LinkedHashMap<>();
    passed.forEach((part, packets) -> next.put(part.minus(headers), packets));
    next.remove(HeaderSet.NONE);
    passed = next;
  }

  /** Ends the silence of all others. */
  void keepOnly(HeaderSet headers) {
    end(passed.keySet().stream().reduce(HeaderSet.NONE, HeaderSet::union).minus(headers));
  }

  /** The headers that were silent for enough packets, and for a number that passes a test. */
  HeaderSet silent(DoublePredicate telling) {
    return HeaderSet.of(
        passed.entrySet().stream()
            .filter(
                each -> each.getValue() >= Ledger.ENOUGH_PACKETS && telling.test(each.getValue()))
            .flatMap(each -> each.getKey().parts().stream())
            .toList());
  }
}
