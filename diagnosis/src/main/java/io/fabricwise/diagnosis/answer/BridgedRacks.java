package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.tables.FlowClass;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Hosts hand a packet to a switch's routes only if it is their gateway, and the destination is in
 * another subnet. Otherwise it is bridged, as on an EVPN segment, and the routes say nothing of it.
 */
final class BridgedRacks {
  private BridgedRacks() {}

  /** Those of these switches at which packets enter, and which may not route them. */
  static List<Answer.Unseen> among(Collection<String> switches, Scope scope, long time) {
    List<Answer.Unseen> doubts = new ArrayList<>();
    for (PathHistory path : scope.paths().paths()) {
      for (String device : path.flow().src().switches()) {
        if (switches.contains(device)
            && !path.during(time, time).isEmpty()
            && hasUnseenParts(scope, device, time)) {
          whyBridged(path, device, time)
              .map(
                  why ->
                      new Answer.Unseen(
                          List.of(device),
                          "the loss itself, since %s, so the packets may be bridged or tunnelled"
                              .formatted(why),
                          "see whether probes are lost"))
              .ifPresent(doubts::add);
        }
      }
    }
    return doubts;
  }

  /** A switch that records all that it does has no other way for them. */
  private static boolean hasUnseenParts(Scope scope, String device, long time) {
    Read.Select unseen = Read.Select.at(device, Relations.UNSEEN, KeyFilter.ALL, time);
    return !scope.history().read(unseen).items().isEmpty();
  }

  private static Optional<String> whyBridged(PathHistory path, String device, long time) {
    FlowClass flow = path.flow();
    KeyFilter toSource = KeyFilter.ALL.overlaps("dst", flow.headers().src());
    Optional<Tuple> subnet =
        path
            .tablesAt(time)
            .read(List.of(new Probe(device, Relations.ROUTE, toSource)))
            .getFirst()
            .stream()
            .map(Entry::tuple)
            .filter(route -> Relations.isMatchEntry(route.shape()) && toSource.matches(route))
            .filter(route -> List.of("local", "flows").contains(route.text("action")))
            .max(Comparator.comparingInt(route -> route.prefix("dst").length()));
    if (subnet.isEmpty()) {
      return Optional.of("it has no subnet in " + flow.src().prefix());
    }
    return subnet
        .filter(route -> route.text("action").equals("local"))
        .map(route -> route.prefix("dst"))
        .filter(prefix -> prefix.contains(flow.headers().dst()))
        .map(prefix -> "both ends are in its subnet " + prefix);
  }
}
