package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.counts.Probes;
import io.fabricwise.diagnosis.loss.tables.FlowClass;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far probes that arrive speak for a pair's other packets: for those that go the same way, and
 * only while no entry could tell the two apart.
 */
final class ProbeReach {
  private static final Value TRUE = new Value.Bool(true);

  /** A way out of a switch. Packets that share one are alike to all that its tables do not show. */
  private record Exit(String device, boolean v6, @Nullable String next, List<Value> framing) {
    static Exit of(Decision way) {
      return new Exit(
          way.device(),
          way.part().dst().v6(),
          way.next(),
          way.matched().stream().map(Entry::tuple).flatMap(Exit::framing).toList());
    }

    /** A group's buckets may set Ethernet addresses too. */
    private static Stream<Value> framing(Tuple entry) {
      boolean group =
          entry.relation().equals(Relations.FLOW) && Value.of("group").equals(entry.find("action"));
      return Stream.concat(
          Stream.ofNullable(entry.find(Relations.ETHERNET_TO)),
          Stream.ofNullable(group ? entry.find("via") : null));
    }
  }

  private ProbeReach() {}

  /** The ways that the tables send some of the packets, and none of the probes. */
  static List<Answer.Unseen> unprobedWays(Scope scope, Probes probes, long time) {
    Set<Exit> probed = new HashSet<>();
    List<Decision> asked = new ArrayList<>();
    for (FlowClass flow : flows(scope, time)) {
      asked.addAll(ways(scope, flow, time));
      ways(scope, flow.whole(), time).stream()
          .filter(way -> probes.headers().stream().anyMatch(way.part()::overlaps))
          .forEach(way -> probed.add(Exit.of(way)));
    }
    return asked.stream()
        .filter(way -> way.outcome() == null || way.outcome() == Outcome.DELIVERED)
        .filter(way -> !probed.contains(Exit.of(way)))
        .map(
            way ->
                new Answer.Unseen(
                    List.of(way.device()),
                    "the way that %s takes from there, which no probe does".formatted(way.part()),
                    "give the probes addresses among these packets'"))
        .distinct()
        .toList();
  }

  private static List<FlowClass> flows(Scope scope, long time) {
    return scope.paths().paths().stream()
        .map(PathHistory::flow)
        .filter(flow -> flow.from() <= time && time < flow.to())
        .toList();
  }

  private static List<Decision> ways(Scope scope, FlowClass flow, long time) {
    return flow.traceAt(scope.history(), time).ways().values().stream()
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Whether an {@code unmodelled} entry could treat some of the pair's packets otherwise than the
   * probes. A kernel's route that the switch's own table holds has been traced, and so does not.
   */
  static boolean isSelective(Scope scope, String onSwitch, Tuple entry, long lastHeld) {
    if (!TRUE.equals(entry.find(Relations.SELECTIVE))) {
      return false;
    }
    if (!(entry.find("prefix") instanceof Prefix prefix)) {
      return true;
    }
    return flows(scope, lastHeld).stream().anyMatch(flow -> concerns(flow.headers(), prefix))
        && !(TRUE.equals(entry.find(Relations.ROUTE))
            && hasRoute(scope, onSwitch, prefix, lastHeld));
  }

  private static boolean concerns(HeaderSpace headers, Prefix prefix) {
    return headers.src().overlaps(prefix) || headers.dst().overlaps(prefix);
  }

  /** A kernel is listed only now and then, so its copy is seen to go a little later. */
  private static boolean hasRoute(Scope scope, String device, Prefix dst, long until) {
    KeyFilter filter = KeyFilter.ALL.where("dst", dst);
    long from = until - Durations.PULL_BACK;
    return !scope
        .history()
        .<StateRecord>read(List.of(new Read.Select(device, Relations.ROUTE, filter, from, until)))
        .getFirst()
        .items()
        .isEmpty();
  }
}
