package io.fabricwise.diagnosis.blame;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.replay.Change;
import io.fabricwise.diagnosis.replay.Fact;
import io.fabricwise.diagnosis.replay.Past;
import io.fabricwise.diagnosis.replay.Place;
import io.fabricwise.diagnosis.replay.Query;
import io.fabricwise.diagnosis.replay.Reads;
import io.fabricwise.diagnosis.replay.World;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.Search;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Collects the candidates of one failing branch. Whatever ends the loss must alter something that
 * every failing branch looked at, so one branch is enough to find it.
 */
final class Explorer {
  private static final int MAX_LEADS = 50_000;

  private final Past past;
  private final Bugs bugs;
  private final long recent;

  /**
   * @param recent the time from which a removal can have begun the loss
   */
  Explorer(Past past, Bugs bugs, long recent) {
    this.past = past;
    this.bugs = bugs;
    this.recent = recent;
  }

  Candidates explore(World world, Branch branch) {
    List<Lead> roots = roots(branch);
    return gather(roots, follow(world, roots), branch.last().device());
  }

  /** The changes that a recorded tuple depends on. */
  Candidates behind(Fact fact) {
    List<Lead> roots = List.of(new Lead.Present(fact, false));
    return gather(roots, follow(new World(past, List.of()), roots), fact.device());
  }

  /** Looks for bugs in how these entries last left their switches. */
  void audit(World world, Collection<Place> places) {
    List<Lead> removals = new ArrayList<>();
    past.reads()
        .<Place>completeEach(
            places,
            place ->
                past.moment()
                    .versions(place.query(), past.time(), true)
                    .forEach(last -> removals.add(new Lead.Ancestor(last.id()))));
    follow(world, removals.stream().distinct().toList());
  }

  private static List<Lead> roots(Branch branch) {
    Set<Lead> roots = new LinkedHashSet<>();
    boolean deep = Steering.canBeMasked(branch.outcome());
    for (Decision hop : branch.hops().reversed()) {
      for (Entry entry : hop.entries().reversed()) {
        String device = entry.id() == null ? hop.device() : entry.id().device();
        roots.add(new Lead.Present(new Fact(device, entry.tuple(), entry.id()), deep));
      }
      for (Search search : hop.searches().reversed()) {
        if (moreCouldHelp(search, hop)) {
          Query query = new Query(hop.device(), search.relation(), search.filter());
          roots.add(new Lead.Absent(query, deep));
        }
      }
      deep = false;
    }
    return List.copyOf(roots);
  }

  /** Whether one more entry in answer to this look could have saved the packets. */
  private static boolean moreCouldHelp(Search search, Decision hop) {
    return switch (search.relation()) {
      case Relations.ROUTE, Relations.REWRITE, Relations.FLOW -> true;
      case Relations.ACL -> hop.outcome() == Outcome.ACL_DENY;
      case Relations.MEMBER, Relations.LINK, Relations.ATTACHED -> !search.found();
      default -> false;
    };
  }

  /** Follows every lead as far as what is at hand allows, then fetches for all of them at once. */
  private Map<Lead, LeadFollower> follow(World world, List<Lead> roots) {
    Map<Lead, LeadFollower> followed = new HashMap<>();
    Set<Lead> seen = new HashSet<>(roots);
    Deque<Lead> ready = new ArrayDeque<>(roots);
    while (!ready.isEmpty()) {
      List<Lead> waiting = new ArrayList<>();
      while (!ready.isEmpty()) {
        Lead lead = ready.pop();
        LeadFollower inquiry = new LeadFollower(past, world, bugs, recent);
        if (past.reads().attempt(() -> inquiry.follow(lead))) {
          followed.put(lead, inquiry);
          inquiry.next.stream().filter(seen::add).forEach(ready::add);
        } else {
          waiting.add(lead);
        }
      }
      if (seen.size() > MAX_LEADS) {
        throw new Reads.TooLarge();
      }
      past.reads().fetch();
      ready.addAll(waiting);
    }
    return followed;
  }

  /** Walks the results again, breadth first, since the order in which they came is not fixed. */
  private static Candidates gather(
      List<Lead> roots, Map<Lead, LeadFollower> followed, String last) {
    Map<Lead, List<RecordId>> trails = new HashMap<>();
    roots.forEach(root -> trails.put(root, List.of()));
    Map<Change, Candidates.Candidate> changes = new HashMap<>();
    List<StateRecord> removals = new ArrayList<>();
    SortedSet<Missing> missing = new TreeSet<>();
    SortedSet<String> devices = new TreeSet<>();
    Set<String> unlocated = new HashSet<>();
    boolean undeclared = false;
    for (Deque<Lead> queue = new ArrayDeque<>(roots); !queue.isEmpty(); ) {
      Lead lead = queue.pop();
      LeadFollower inquiry = requireNonNull(followed.get(lead));
      List<RecordId> trail = requireNonNull(trails.get(lead));
      for (LeadFollower.Reached reached : inquiry.changes) {
        changes
            .computeIfAbsent(
                reached.change(),
                change -> new Candidates.Candidate(change, new ArrayList<>(), trail))
            .rules()
            .add(reached.rule());
      }
      for (Lead next : inquiry.next) {
        if (!trails.containsKey(next)) {
          trails.put(
              next,
              lead instanceof Lead.Absent || lead instanceof Lead.Edited
                  ? extended(trail, next)
                  : trail);
          queue.add(next);
        }
      }
      inquiry.removals.stream().filter(each -> each.device().equals(last)).forEach(removals::add);
      missing.addAll(inquiry.missing);
      devices.addAll(inquiry.devices);
      unlocated.addAll(inquiry.unlocated);
      undeclared |= inquiry.undeclared;
    }
    List<Candidates.Candidate> oldestFirst = new ArrayList<>(changes.values());
    oldestFirst.sort(Comparator.comparing(Candidates.Candidate::change, Change.ORDER));
    return new Candidates(oldestFirst, removals, missing, devices, unlocated, undeclared);
  }

  /** Nothing cites an absence, so the proof has to be given what lies beyond one. */
  private static List<RecordId> extended(List<RecordId> trail, Lead next) {
    RecordId id =
        switch (next) {
          case Lead.Present present -> present.fact().id();
          case Lead.Ancestor ancestor -> ancestor.id();
          case Lead.Absent _, Lead.Edited _ -> null;
        };
    return id == null ? trail : Stream.concat(trail.stream(), Stream.of(id)).toList();
  }
}
