package io.fabricwise.diagnosis.answer;

import com.google.common.base.Splitter;
import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Compares a route that a kernel lists with those of its switch's recorded table. */
final class KernelRoutes {
  private KernelRoutes() {}

  /**
   * Whether the table had a route for the same prefix that led the same way. A kernel is listed
   * only now and then, so its copy is seen to go a little later.
   */
  static boolean isCopy(Scope scope, String device, Tuple listed, Prefix dst, long lastHeld) {
    Set<String> recorded = new HashSet<>();
    for (Tuple route : held(scope, device, Relations.ROUTE, "dst", dst, lastHeld)) {
      String action = text(route, "action");
      Value via = route.find("via");
      switch (action) {
        case Relations.UNMODELLED -> {
          return true; // No packet that meets it is vouched for.
        }
        case "discard" -> recorded.add(Relations.NOWHERE);
        case "next" -> recorded.add(text(route, "via"));
        case "group" -> {
          if (via != null) {
            held(scope, device, Relations.MEMBER, "group", via, lastHeld)
                .forEach(member -> recorded.add(text(member, "next")));
          }
        }
        default -> recorded.add(Relations.OUTSIDE);
      }
      if (!action.equals("discard")) {
        recorded.add(Relations.SOMEWHERE);
      }
    }
    List<String> ways =
        Splitter.on(' ').omitEmptyStrings().splitToList(text(listed, Relations.LEADS_TO));
    return !recorded.isEmpty() && recorded.containsAll(ways);
  }

  private static String text(Tuple tuple, String field) {
    return Objects.toString(tuple.find(field), "");
  }

  private static List<Tuple> held(
      Scope scope, String device, String relation, String field, Value value, long until) {
    Read.Select read =
        new Read.Select(
            device,
            relation,
            KeyFilter.ALL.where(field, value),
            until - Durations.PULL_BACK,
            until);
    return scope.history().<StateRecord>read(List.of(read)).getFirst().items().stream()
        .map(StateRecord::tuple)
        .toList();
  }
}
