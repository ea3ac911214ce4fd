package io.fabricwise.diagnosis.loss.tables;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import java.util.List;

/**
 * An entry that rewrites packets for a rack to an address outside it. That may be a load balancer
 * or a mistake, and no table tells which.
 *
 * @param all whether no packet is delivered to the rack itself
 */
public record Diversion(RecordId entry, Prefix dst, Prefix to, boolean all) {
  static List<Diversion> in(Trace trace, Prefix rack) {
    if (trace.reached().rewrites().isEmpty()) {
      return List.of();
    }
    List<Decision> leaving =
        trace.reached().rewrites().stream()
            .filter(way -> rack.contains(way.part().dst()) && !rack.contains(way.leaving().dst()))
            .toList();
    boolean all =
        !leaving.isEmpty()
            && trace.reached().endings().stream()
                .noneMatch(
                    end ->
                        end.outcome() == Outcome.DELIVERED && rack.contains(end.leaving().dst()));
    return leaving.stream().map(way -> of(way, all)).distinct().toList();
  }

  private static Diversion of(Decision way, boolean all) {
    Prefix to = way.leaving().dst();
    Entry entry =
        way.entries().stream()
            .filter(each -> each.tuple().find("to") != null)
            .filter(each -> to.equals(KeyFilter.prefixOf(each.tuple().get("to"))))
            .findFirst()
            .orElseThrow();
    return new Diversion(requireNonNull(entry.id()), entry.tuple().prefix("dst"), to, all);
  }
}
