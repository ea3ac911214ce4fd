package io.fabricwise.diagnosis.loss;

import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What an answer about a window's last leak will probably read of the switches. The tables show the
 * leak before anything has been fetched, so these can travel with the pair's counts. Otherwise the
 * routes' ids, the members and the statements would each take a round. No answer depends on them.
 */
public final class LikelyReads {
  /** A source's own switch and the next. Other racks' questions have not been there. */
  private static final int OWN_HOPS = 2;

  /** About one for each plane. */
  private static final int BRANCHES = 4;

  /** A switch makes a statement about every second, so older ones are read by themselves. */
  private static final long STATEMENTS = 20 * Times.SECOND;

  /** Those of a loss that is over are read once. */
  private static final long PAST_STATEMENTS = Times.MINUTE;

  private static final Set<String> WIRING =
      Set.of(Relations.MEMBER, Relations.LINK, Relations.ATTACHED);

  private final Set<Read.Select> selects = new LinkedHashSet<>();
  private final long since;
  private final long until;

  /** Routes are cited to the end of what was traced, which may be after the window. */
  private final long traced;

  private LikelyReads(long since, long until, long traced) {
    this.traced = Math.max(until, traced);
    this.since = Math.max(0, since);
    this.until = until;
  }

  public static List<Read.Select> of(Scope scope) {
    long until = scope.span().until();
    List<Leak> leaks =
        scope.paths().leaks().stream()
            .filter(leak -> leak.overlaps(scope.span().since(), until))
            .toList();
    if (leaks.isEmpty()) {
      return List.of();
    }
    Leak last = Collections.max(leaks, Comparator.comparingLong(Leak::to));
    LikelyReads likely =
        new LikelyReads(leaks.getFirst().from() - Durations.TRANSIENT, until, last.path().until());
    List<Branch> failing = last.path().at(Math.min(until, last.to() - 1)).failing();
    Set<String> own = new LinkedHashSet<>();
    List<Branch> first = failing.subList(0, Math.min(BRANCHES, failing.size()));
    if (!first.isEmpty()) {
      first.getFirst().hops().forEach(likely::addSearches);
      first.getFirst().hops().forEach(likely::addWiring);
      if (first.getFirst().isBlocked()) {
        // A search asks when it came. An entry for a whole pod is in no rack's slice.
        Decision drop = first.getFirst().last();
        likely.addKeyOf(drop.device(), drop.matched().getLast());
      }
      for (Decision hop : last.path().likelyWorkingWay(first.getFirst())) {
        likely.addRoutes(hop);
        likely.addWiring(hop);
      }
    }
    first.forEach(branch -> branch.hops().forEach(likely::addRoutes));
    for (Leak leak : leaks) {
      List<Decision> hops = leak.branch().hops();
      for (Decision hop : hops.subList(0, Math.min(OWN_HOPS, hops.size()))) {
        if (own.add(hop.device())) {
          likely.addRoutes(hop);
        }
        if (Leak.isDeadMember(leak.branch())) {
          // Its origin shows whether the member was routed around.
          likely.addWiring(hop);
        }
      }
    }
    // A search asks when the source's switch first had its own rack.
    KeyFilter source = KeyFilter.ALL.overlaps("dst", last.path().flow().src().prefix());
    likely.selects.add(
        new Read.Select(last.path().flow().src().tor(), Relations.ROUTE, source, 0, until));
    own.addAll(scope.destinations());
    own.addAll(Branch.switches(first));
    Scope.Span stated = statements(scope, leaks.getFirst(), last);
    for (String device : own) {
      likely.selects.add(
          new Read.Select(
              device, Relations.APPLIED, KeyFilter.ALL, stated.since(), stated.until()));
    }
    return List.copyOf(likely.selects);
  }

  /**
   * A search asks what the switches had stated just before the loss, and at its last moment if that
   * does not do. A node keeps one span of a switch's statements, so that of an old outage must not
   * move with the clock.
   */
  private static Scope.Span statements(Scope scope, Leak first, Leak last) {
    long before = Math.max(0, first.from() - 1);
    long until = scope.span().until();
    if (last.to() <= until) {
      return new Scope.Span(Math.max(before, last.to() - PAST_STATEMENTS), last.to());
    }
    long latest = Math.min(until, scope.history().mark(last.path().flow().src().tor()));
    return before < latest - STATEMENTS
        ? new Scope.Span(before, before)
        : new Scope.Span(Math.max(0, Math.min(before, latest - Durations.TRANSIENT)), until);
  }

  /**
   * The switches that count the replies. Those matter only if the packets arrive in the end, which
   * they may despite a filter that nobody meets.
   */
  public static List<String> countingReplies(Scope scope) {
    return scope.paths().leaksAt(scope.span().until()).allMatch(leak -> leak.branch().isFiltered())
        ? Stream.concat(scope.paths().sources().stream(), scope.destinations().stream()).toList()
        : List.of();
  }

  /** Also those that a filter hides, since a switch's routes are cited together. */
  private void addRoutes(Decision hop) {
    KeyFilter routes = KeyFilter.ALL.overlaps("dst", hop.part().dst());
    selects.add(new Read.Select(hop.device(), Relations.ROUTE, routes, since, traced));
  }

  private void addSearches(Decision hop) {
    hop.searches().forEach(look -> add(hop.device(), look.relation(), look.filter(), since));
  }

  /** Only the entries that it used are cited, and a group may have many more. */
  private void addWiring(Decision hop) {
    for (Entry entry : hop.entries()) {
      if (WIRING.contains(entry.tuple().relation())) {
        addKeyOf(hop.device(), entry);
      }
    }
  }

  private void addKeyOf(String device, Entry entry) {
    add(device, entry.tuple().relation(), KeyFilter.exactly(entry.tuple().key()), since);
  }

  private void add(String device, String relation, KeyFilter filter, long from) {
    selects.add(new Read.Select(device, relation, filter, Math.max(0, from), until));
  }
}
