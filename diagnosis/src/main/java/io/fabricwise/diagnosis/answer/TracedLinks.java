package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.counts.Probes;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A probe traces its flows through routers. Once every flow has been traced from end to end under
 * the present tables, a link that none crosses is known to be unprobed, whatever the odds were.
 */
final class TracedLinks {
  private TracedLinks() {}

  /**
   * The links that the pair's packets could take at a time, and that the traces show no probe to.
   */
  static List<Answer.Unseen> unprobed(
      Scope scope, Probes probes, CaveatRecords caveats, long time) {
    if (!caveats.hasListers() || !isTraced(scope, probes, time)) {
      return List.of();
    }
    List<StateRecord> flows = select(scope, probes, Relations.PROBE_PATH, time);
    Map<Value, String> owners = caveats.owners();
    Set<List<String>> crossed = new HashSet<>();
    for (StateRecord flow : flows) {
      List<String> path =
          flow.tuple().list("hops").stream().map(hop -> owners.getOrDefault(hop, "")).toList();
      if (path.isEmpty() || path.contains("") || !scope.destinations().contains(path.getLast())) {
        return List.of();
      }
      for (int i = 1; i < path.size(); i++) {
        crossed.add(path.subList(i - 1, i + 1));
      }
    }
    if (flows.size() < (probes.byAddresses() ? probes.headers().size() : Probes.SOURCE_PORTS)) {
      return List.of();
    }
    return scope.paths().paths().stream()
        .filter(path -> path.flow().from() <= time && time < path.flow().to())
        .flatMap(path -> path.trace(path.flow().headers(), time).ways().values().stream())
        .flatMap(List::stream)
        .filter(way -> way.outcome() == null)
        .map(way -> List.of(way.device(), String.valueOf(way.next())))
        .filter(link -> !crossed.contains(link))
        .distinct()
        .map(
            link ->
                new Answer.Unseen(
                    List.of(link.getFirst()),
                    "its link to %s, to which no probe is hashed".formatted(link.getLast()),
                    "give the probes more addresses, or other ones"))
        .toList();
  }

  /** Whether a whole round of traces has been made since the pair's paths last changed. */
  private static boolean isTraced(Scope scope, Probes probes, long time) {
    return select(scope, probes, Relations.PROBE_ROUND, time).stream()
        .anyMatch(
            round ->
                round.tuple().find("began") instanceof Value.Int(long began)
                    && began >= scope.paths().since()
                    && scope.paths().paths().stream().allMatch(it -> isSteady(it, began, time)));
  }

  private static boolean isSteady(PathHistory path, long from, long to) {
    return path.during(from, to).size() == 1;
  }

  private static List<StateRecord> select(Scope scope, Probes probes, String relation, long time) {
    KeyFilter rack = KeyFilter.ALL.where("rack", Value.of(scope.pair().dst()));
    return scope.history().read(Read.Select.at(probes.sender(), relation, rack, time)).items();
  }
}
