package io.fabricwise.diagnosis.loss.tables;

import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Outcome;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An address family that two racks are listed with, and that was never put into service between
 * them. Their packets use the other family, so its missing routes are no loss, and nor is an entry
 * that blocks it.
 */
public final class UnroutedFamily {
  private static final Set<String> ROUTES =
      Set.of(Relations.ROUTE, Relations.FLOW, Relations.REJECTED);
  private static final Set<String> DROPS = Set.of("deny", "discard");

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
        && neverHadARoute(history, path)
        && path.findBefore(path.until(), phase -> !phase.dark() && !phase.passing().isEmpty())
            != PathHistory.Earlier.FOUND
        && isUnroutedBack(history, path);
  }

  private static boolean isUnroutedBack(Marks history, PathHistory there) {
    long time = there.until();
    PathHistory back = new PathHistory(history, there.flow().reversed(), time, time);
    return back.at(time).passing().isEmpty() && neverHadARoute(history, back);
  }

  /** Where a flow class would end at its last moment, were no entry there to drop it. */
  public static Trace unblocked(PathHistory path) {
    TableSource tables = new TablesWithout(path.tablesAt(path.until()), (_, entry) -> drops(entry));
    return path.flow().tracer(tables).trace();
  }

  private static boolean drops(Tuple entry) {
    return DROPS.contains(String.valueOf(entry.find("action")));
  }

  /** A sweep keeps a removed route's last version, so this holds however long ago one went. */
  private static boolean neverHadARoute(Marks history, PathHistory path) {
    Trace trace = unblocked(path);
    List<Branch> failing = trace.failing();
    long until = path.until();
    if (failing.size() != trace.reached().endings().size()
        || !failing.stream().allMatch(branch -> branch.outcome() == Outcome.NO_ROUTE)) {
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
        && history.<StateRecord>read(misses).stream()
            .flatMap(found -> found.items().stream())
            .allMatch(version -> version.op().removes() || drops(version.tuple()));
  }
}
