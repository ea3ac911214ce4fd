package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.tables.Diversion;
import io.fabricwise.diagnosis.loss.tables.FlowClass;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.Inventory;
import io.fabricwise.diagnosis.read.Inventory.Rack;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.diagnosis.trace.Endings;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.AddressSet;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The replies to a question's packets. They start where those are delivered. */
final class WayBack {
  /**
   * Some replies, and the share of the question's packets that they answer.
   *
   * @param since from when packets have gone to their senders
   */
  record Replies(FlowClass flow, double share, long since) {
    boolean overlaps(Replies other) {
      return flow.src().number() == other.flow.src().number()
          && flow.headers().overlaps(other.flow.headers());
    }
  }

  /** A virtual IP may have had any number of servers. */
  private static final int MOST_MOMENTS = 10;

  private WayBack() {}

  /**
   * The end of a window, and then the last moments before a prefix left or packets were sent to
   * other servers, latest first.
   */
  static List<Long> lastMoments(Scope scope, Scope.Span span) {
    NavigableSet<Long> moments = new TreeSet<>(List.of(span.until()));
    for (PathHistory path : scope.paths().paths()) {
      moments.add(path.flow().to() - 1);
      List<PathHistory.Phase> phases = path.during(span.since(), span.until());
      for (int i = 1; i < phases.size(); i++) {
        if (!phases.get(i).diverted().equals(phases.get(i - 1).diverted())) {
          moments.add(phases.get(i).from() - 1);
        }
      }
    }
    return moments.subSet(span.since(), true, span.until(), true).reversed().stream()
        .limit(MOST_MOMENTS)
        .toList();
  }

  /** It lacks the replies of any address that packets are rewritten to, and that is in no rack. */
  static Known<List<Replies>> of(Scope scope, List<PathHistory> there, long time) {
    List<Replies> all = new ArrayList<>();
    List<MissingEvidence> lacks = new ArrayList<>();
    for (PathHistory path : there) {
      FlowClass back = path.flow().reversed();
      if (path.at(time).diverted().isEmpty()) {
        all.add(new Replies(back, 1.0 / there.size(), back.from()));
        continue;
      }
      Trace trace = path.flow().tracer(path.tablesAt(time)).trace();
      Predicate<Decision> elsewhere =
          end -> end.outcome() == Outcome.DELIVERED && !back.src().holds(end.leaving().dst());
      Map<Prefix, Double> servers = new TreeMap<>();
      new Endings(trace)
          .branches().stream()
              .filter(branch -> elsewhere.test(branch.last()))
              .forEach(
                  branch ->
                      servers.merge(branch.last().leaving().dst(), branch.share(), Double::sum));
      servers.forEach(
          (server, share) ->
              rackOf(scope, server, time)
                  .map(rack -> sentBy(back, rack, AddressSet.of(server)))
                  .ifPresentOrElse(
                      flow ->
                          all.add(
                              new Replies(
                                  flow, share / there.size(), divertedSince(path, server, time))),
                      () ->
                          lacks.add(
                              MissingEvidence.of(Relations.INVENTORY_DEVICE, Reason.UNRECORDED))));
      HeaderSet staying = trace.sentTo(end -> end.outcome() != null && !elsewhere.test(end));
      List<Prefix> virtual =
          path.at(time).diverted().stream()
              .map(Diversion::dst)
              .filter(
                  dst -> staying.parts().stream().noneMatch(it -> it.destinations().overlaps(dst)))
              .toList();
      double rest = 1 - servers.values().stream().mapToDouble(share -> share).sum();
      back.headers()
          .sources()
          .without(virtual)
          .ifPresent(
              own ->
                  all.add(
                      new Replies(
                          sentBy(back, back.src(), own), rest / there.size(), back.from())));
    }
    return new Known<>(all, lacks);
  }

  private static long divertedSince(PathHistory path, Prefix server, long time) {
    return path.during(path.since(), time).reversed().stream()
        .takeWhile(phase -> phase.diverted().stream().anyMatch(it -> it.to().equals(server)))
        .mapToLong(PathHistory.Phase::from)
        .reduce(time, Math::min);
  }

  private static Optional<Rack> rackOf(Scope scope, Prefix address, long time) {
    List<KeyFilter> holding = List.of(Inventory.rack(address.toString()));
    return scope.inventory().racksAt(time, holding).getFirst().stream().findFirst();
  }

  private static FlowClass sentBy(FlowClass back, Rack rack, AddressSet hosts) {
    HeaderSpace headers = back.headers().between(hosts, back.headers().destinations());
    return new FlowClass(rack, back.dst(), headers, back.from(), back.monitors());
  }
}
