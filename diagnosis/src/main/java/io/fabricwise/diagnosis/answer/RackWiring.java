package io.fabricwise.diagnosis.answer;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.fabricwise.diagnosis.loss.tables.FlowClass;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where a switch's subnets say that a rack is wired otherwise than the inventory does. That matters
 * on a switch with unseen parts, whose bridges and tunnels may carry what its routes would lose.
 */
final class RackWiring {
  private RackWiring() {}

  /** The doubts about a loss that only the tables show. */
  static List<Answer.Unseen> doubts(
      Predicate<String> hasUnseenParts, PathHistory path, Branch lost, long time) {
    List<Answer.Unseen> doubts = new ArrayList<>();
    String first = lost.hops().getFirst().device();
    if (hasUnseenParts.test(first)) {
      whyBridged(path, first, time)
          .map(
              why ->
                  new Answer.Unseen(
                      List.of(first),
                      "the loss itself, since %s, so the packets may be bridged or tunnelled"
                          .formatted(why),
                      "see whether probes are lost"))
          .ifPresent(doubts::add);
      if (hasASoundEntrance(path, lost, time)) {
        doubts.add(
            new Answer.Unseen(
                List.of(first),
                "the loss itself, since the hosts of %s may use only another of their switches"
                    .formatted(path.flow().src().prefix()),
                "see whether it is a standby"));
      }
    }
    String last = lost.last().device();
    if (endsInTheRacksSubnet(path.flow(), lost) && hasUnseenParts.test(last)) {
      doubts.add(
          new Answer.Unseen(
              List.of(last),
              "the loss itself, since it has the subnet %s, so that rack may hang off it too"
                  .formatted(path.flow().dst().prefix()),
              "if it does, add that to the inventory"));
    }
    return doubts;
  }

  /**
   * The doubts about a partial loss. The source's other switches are taken to pass their share, but
   * one with no subnet in the rack has probably lost its cable, and takes none.
   */
  static List<Answer.Unseen> unsureShare(
      Predicate<String> hasUnseenParts, PathHistory path, Branch lost, long time) {
    if (path.flow().src().switches().equals(List.of(lost.hops().getFirst().device()))) {
      return List.of();
    }
    PathHistory.Phase phase = path.at(time);
    return path.flow().src().switches().stream()
        .filter(device -> !device.equals(lost.hops().getFirst().device()))
        .filter(device -> phase.switches().contains(device))
        .filter(_ -> phase.lostShare() < 1 - 1e-9)
        .filter(device -> subnet(path, device, time).isEmpty())
        .filter(device -> hasUnseenParts.test(device))
        .map(
            device ->
                new Answer.Unseen(
                    List.of(device),
                    "the share that is lost, since it has no subnet in %s, and so may take none of those packets"
                        .formatted(path.flow().src().prefix()),
                    "see whether its port to the rack is down"))
        .toList();
  }

  /** Whether the same packets all arrive if they enter at another of the source's switches. */
  private static boolean hasASoundEntrance(PathHistory path, Branch lost, long time) {
    if (path.flow().src().switches().size() == 1) {
      return false;
    }
    Trace trace = path.flow().tracer(path.tablesAt(time)).trace();
    Function<Trace.@Nullable Arrival, List<Decision>> ways =
        at -> at == null ? List.of() : trace.ways().getOrDefault(at, List.of());
    Traverser<Decision> onward = Traverser.forGraph(way -> ways.apply(Trace.Arrival.after(way)));
    return trace.reached().starts().keySet().stream()
        .filter(start -> !start.device().equals(lost.hops().getFirst().device()))
        .anyMatch(
            start ->
                Streams.stream(onward.breadthFirst(ways.apply(start)))
                    .filter(way -> way.outcome() != null && way.outcome() != Outcome.DELIVERED)
                    .noneMatch(
                        way -> way.part().fromAnyone().overlaps(lost.last().part().fromAnyone())));
  }

  private static boolean endsInTheRacksSubnet(FlowClass flow, Branch lost) {
    if (lost.outcome() != Outcome.WRONG_RACK) {
      return false;
    }
    Tuple last = lost.last().matched().getLast().tuple();
    return last.relation().equals(Relations.ROUTE)
        && last.prefix("dst").equals(flow.dst().prefix());
  }

  /** Hosts hand a packet to a switch's routes only as their gateway, and for another subnet. */
  private static Optional<String> whyBridged(PathHistory path, String device, long time) {
    FlowClass flow = path.flow();
    Optional<Tuple> subnet = subnet(path, device, time);
    if (subnet.isEmpty()) {
      return Optional.of("it has no subnet in " + flow.src().prefix());
    }
    return subnet
        .filter(route -> route.text("action").equals("local"))
        .map(route -> route.prefix("dst"))
        .filter(prefix -> prefix.contains(flow.headers().dst()))
        .map(prefix -> "both ends are in its subnet " + prefix);
  }

  private static Optional<Tuple> subnet(PathHistory path, String device, long time) {
    KeyFilter toSource = KeyFilter.ALL.overlaps("dst", path.flow().headers().src());
    Probe routes = new Probe(device, Relations.ROUTE, toSource);
    return path.tablesAt(time).read(List.of(routes)).getFirst().stream()
        .map(Entry::tuple)
        .filter(route -> Relations.isMatchEntry(route.shape()) && toSource.matches(route))
        .filter(route -> List.of("local", "flows").contains(route.text("action")))
        .max(Comparator.comparingInt(route -> route.prefix("dst").length()));
  }
}
