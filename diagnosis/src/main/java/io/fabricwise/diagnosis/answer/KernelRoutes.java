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
   * Whether the table had a route for the same prefix that led the same way. Either of the two may
   * be heard of a little before the other.
   *
   * @param last the removal that ended this stay, or the latest record up to {@code until}
   */
  static boolean isCopy(
      Scope scope, String device, StateRecord added, StateRecord last, long until) {
    Tuple listed = added.tuple();
    if (!isPlainRoute(listed) || !(listed.find("prefix") instanceof Prefix dst)) {
      return false;
    }
    long ended = last.op().adds() ? until : last.time();
    long lastListed =
        last.tuple().find(Relations.LAST_LISTED) instanceof Value.Int(long time)
            ? Math.min(time, ended)
            : ended;
    Scope.Span span =
        new Scope.Span(
            lastListed - Durations.PULL_BACK,
            Math.max(ended, Math.min(scope.history().now(), heardBy(added))));
    Set<String> recorded = new HashSet<>();
    for (Tuple route : held(scope, device, Relations.ROUTE, "dst", dst, span)) {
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
            held(scope, device, Relations.MEMBER, "group", via, span)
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

  /** Whether the table's own record of a listed route may be yet to come. */
  static boolean isAwaited(Scope scope, String device, StateRecord added) {
    return isPlainRoute(added.tuple()) && scope.history().mark(device) < heardBy(added);
  }

  private static long heardBy(StateRecord added) {
    return added.time() + Durations.PULL_BACK;
  }

  private static boolean isPlainRoute(Tuple entry) {
    return entry.find(Relations.ROUTE) instanceof Value.Bool(boolean plain) && plain;
  }

  private static String text(Tuple tuple, String field) {
    return Objects.toString(tuple.find(field), "");
  }

  private static List<Tuple> held(
      Scope scope, String device, String relation, String field, Value value, Scope.Span span) {
    Read.Select read =
        new Read.Select(
            device, relation, KeyFilter.ALL.where(field, value), span.since(), span.until());
    return scope.history().<StateRecord>read(List.of(read)).getFirst().items().stream()
        .map(StateRecord::tuple)
        .toList();
  }
}
