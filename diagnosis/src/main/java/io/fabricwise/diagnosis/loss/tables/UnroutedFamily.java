package io.fabricwise.diagnosis.loss.tables;

import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Outcome;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An address family that two racks are listed with, and that was never put into service between
 * them. Their packets use the other family, so its missing routes are no loss.
 */
final class UnroutedFamily {
  private static final Set<String> ROUTES =
      Set.of(Relations.ROUTE, Relations.FLOW, Relations.REJECTED);

  private UnroutedFamily() {}

  /** Its flow classes; none unless just one of two families is so. */
  static List<PathHistory> among(Marks history, List<PathHistory> paths) {
    Collection<List<PathHistory>> families =
        paths.stream()
            .collect(Collectors.partitioningBy(path -> path.flow().dst().prefix().v6()))
            .values();
    if (families.contains(List.of())) {
      return List.of();
    }
    List<List<PathHistory>> unrouted =
        families.stream()
            .filter(family -> family.stream().allMatch(path -> isUnrouted(history, path)))
            .toList();
    return unrouted.size() == 1 ? unrouted.getFirst() : List.of();
  }

  /** In both directions, since a prefix that only one rack lacks a route to is a mistake. */
  private static boolean isUnrouted(Marks history, PathHistory path) {
    PathHistory.Phase last = path.at(path.until());
    return !last.dark()
        && last.passing().isEmpty()
        && neverHadARoute(history, last.failing(), path.until())
        && !Onset.of(history, path, path.until(), _ -> phase -> phase.passing().isEmpty())
            .followsDelivery()
        && isUnroutedBack(history, path);
  }

  private static boolean isUnroutedBack(Marks history, PathHistory there) {
    long time = there.until();
    PathHistory.Phase back = new PathHistory(history, there.flow().reversed(), time, time).at(time);
    return back.passing().isEmpty() && neverHadARoute(history, back.failing(), time);
  }

  /** A removed route's last version is kept, so this holds however long ago one went. */
  private static boolean neverHadARoute(Marks history, List<Branch> failing, long until) {
    if (!failing.stream().allMatch(branch -> branch.outcome() == Outcome.NO_ROUTE)) {
      return false;
    }
    List<Read.Select> misses =
        failing.stream()
            .map(Branch::last)
            .flatMap(
                last ->
                    last.searches().stream()
                        .filter(look -> !look.found() && ROUTES.contains(look.relation()))
                        .map(
                            look ->
                                new Read.Select(
                                    last.device(), look.relation(), look.filter(), 0, until, true)))
            .distinct()
            .toList();
    return !misses.isEmpty()
        && history.<StateRecord>read(misses).stream().allMatch(found -> found.items().isEmpty());
  }
}
