package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Losses;
import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.tables.Diversion;
import io.fabricwise.diagnosis.loss.tables.FlowClass;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Inventory;
import io.fabricwise.diagnosis.read.Inventory.Rack;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Endings;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.AddressSet;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The replies to a question's packets. They start where those are delivered. */
final class WayBack {
  /** Some replies, and the share of the question's packets that they answer. */
  record Replies(FlowClass flow, double share) {}

  private WayBack() {}

  /** It lacks the replies of any address that packets are rewritten to, and that is in no rack. */
  static Known<List<Replies>> of(Scope scope, List<PathHistory> there, long time) {
    List<Replies> all = new ArrayList<>();
    List<Lack> lacks = new ArrayList<>();
    for (PathHistory path : there) {
      FlowClass back = path.flow().reversed();
      if (path.at(time).diverted().isEmpty()) {
        all.add(new Replies(back, 1.0 / there.size()));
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
                      flow -> all.add(new Replies(flow, share / there.size())),
                      () -> lacks.add(Lack.of(Relations.INVENTORY_DEVICE, Reason.UNRECORDED))));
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
              own -> all.add(new Replies(sentBy(back, back.src(), own), rest / there.size())));
    }
    return new Known<>(all, lacks);
  }

  private static Optional<Rack> rackOf(Scope scope, Prefix address, long time) {
    List<KeyFilter> holding = List.of(Inventory.rack(address.toString()));
    return scope.inventory().racksAt(time, holding).getFirst().stream().findFirst();
  }

  private static FlowClass sentBy(FlowClass back, Rack rack, AddressSet hosts) {
    HeaderSpace headers = back.headers().between(hosts, back.headers().destinations());
    return new FlowClass(rack, back.dst(), headers, back.from(), back.monitors());
  }

  /**
   * Their loss at the end of a window. Replies go to the sender's port, which is not known, so a
   * leak on some ports only does not count. Nor does one that may be a transient.
   */
  static Known<Optional<Loss>> loss(Losses losses) {
    List<Lack> lacks = new ArrayList<>();
    Scope scope = losses.scope();
    long until = losses.span().until();
    List<Replies> all = of(scope, losses.inServiceAt(until), until).value();
    Map<Integer, HeaderSet> unused = new HashMap<>();
    OwedReplies owed = new OwedReplies(scope.history(), scope.pair(), losses.span());
    List<Branch> broken = new ArrayList<>();
    double share = 0;
    for (Replies some : all) {
      PathHistory path =
          new PathHistory(scope.history(), some.flow(), until - Durations.TRANSIENT, until);
      List<Branch> lost = lastingLoss(path, until);
      if (!lost.isEmpty()) {
        int rack = some.flow().src().number();
        List<FlowClass> its =
            all.stream().map(Replies::flow).filter(it -> it.src().number() == rack).toList();
        HeaderSet idle = unused.computeIfAbsent(rack, _ -> losses.unusedAmong(its));
        lost =
            idle.isEmpty() ? lost : Spell.without(idle.minus(owed.among(lost, some.flow())), lost);
      }
      broken.addAll(lost);
      lacks.addAll(lost.isEmpty() ? List.of() : path.lacks(until, until));
      share += some.share() * Descriptions.share(lost, 1);
    }
    if (broken.isEmpty()) {
      return Known.fully(Optional.empty());
    }
    Loss loss =
        Descriptions.loss(
            broken,
            Descriptions.rounded(share),
            null,
            Leak.OPEN,
            Loss.Evidence.PREDICTED,
            new HeaderSet(all.stream().map(some -> some.flow().headers()).toList()));
    return new Known<>(Optional.of(loss), lacks);
  }

  private static List<Branch> lastingLoss(PathHistory path, long until) {
    Set<Site> lasting =
        path.leaks().stream()
            .filter(Leak::isOpen)
            .filter(
                leak -> leak.from() <= path.since() || !Leak.mayBeRerouting(leak.site().outcome()))
            .map(Leak::site)
            .collect(Collectors.toSet());
    return path.at(until).failing().stream()
        .filter(branch -> branch.headers().ports() instanceof Ports.AllBut)
        .filter(branch -> lasting.contains(branch.site()))
        .toList();
  }
}
