package io.fabricwise.diagnosis.fabric;

import com.google.common.base.Suppliers;
import io.fabricwise.diagnosis.read.SwitchChange;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.packet.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says whether changes of members, links and ports may lose one switch's packets, also those that
 * it now drops before they would be sent. For as long as no table changes.
 */
final class Rewiring {
  private static final Set<Outcome> ON_PURPOSE = Set.of(Outcome.ACL_DENY, Outcome.DISCARD);

  private final FabricTables fabric;
  private final SwitchTables at;
  private final Supplier<Set<String>> members;
  private final Map<List<Object>, Way> behind = new HashMap<>();

  Rewiring(FabricTables fabric, SwitchTables at) {
    this.fabric = fabric;
    this.at = at;
    members = Suppliers.memoize(at::members);
  }

  /** Whether the switch ends some of a destination's packets before it picks their next hop. */
  boolean hidesWayTo(int dst) {
    List<Way.Ending> endings = fabric.way(at, dst).endings;
    return !endings.isEmpty()
        && endings.stream()
            .map(Way.Ending::drop)
            .anyMatch(it -> !it.shutsAService() && it.outcome() != Outcome.DEAD_NEXT_HOP);
  }

  boolean mayLose(SwitchChange change, int dst) {
    return wayBehindDrops(dst).endings.stream()
        .anyMatch(it -> it.drop().outcome() != Outcome.NO_ROUTE || mayLackAWay(change, dst));
  }

  private Way wayBehindDrops(int dst) {
    Way way = fabric.way(at, dst);
    if (way.endings.stream().noneMatch(it -> ON_PURPOSE.contains(it.drop().outcome()))) {
      return way;
    }
    // What is delivered or rewritten depends on the destination itself.
    boolean isItsOwn = at.ends.contains(dst) || at.tellsApart(dst);
    return behind.computeIfAbsent(
        List.of(at.zone(dst).wider(), at.held(dst).likeness(), isItsOwn ? dst : -1),
        _ -> fabric.wayBehindDrops(at, dst));
  }

  /** Where no route matches, one that returns may lead to any neighbour that is still in use. */
  private boolean mayLackAWay(SwitchChange change, int dst) {
    Tuple tuple = change.entry().tuple();
    if (tuple.relation().equals(Relations.MEMBER)) {
      String group = String.valueOf(tuple.find("group"));
      return RuleRuns.entriesFor(at, dst)
          .anyMatch(route -> group.equals(String.valueOf(route.tuple().find("via"))));
    }
    String lost = lostNeighbour(change);
    Way former = at.formerWays.get(dst);
    return lost != null
        && (former == null || former.sendsTo(fabric.named(lost).number))
        && (members.get().isEmpty()
            || members.get().contains(lost)
            || fabric.racks.ends().get(dst).switches().contains(lost));
  }

  private @Nullable String lostNeighbour(SwitchChange change) {
    Tuple tuple = change.entry().tuple();
    String peer = String.valueOf(tuple.find("peer"));
    return switch (tuple.relation()) {
      case Relations.LINK -> change.adds() ? null : peer;
      case Relations.PORT_DOWN ->
          change.adds() && change.device().equals(at.name) ? peer : ifRefusing(change.device());
      case Relations.SWITCH_DOWN -> ifRefusing(String.valueOf(tuple.find("device")));
      default -> null;
    };
  }

  private @Nullable String ifRefusing(String neighbour) {
    return fabric.named(neighbour).takesNothingFrom(at.name) ? neighbour : null;
  }
}
