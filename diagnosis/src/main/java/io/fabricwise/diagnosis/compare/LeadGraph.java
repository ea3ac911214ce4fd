package io.fabricwise.diagnosis.compare;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.compare.TreeComparison.Divergence;
import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.Conformance;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One world's leads, each with those that it has led to. */
final class LeadGraph {
  private static final int MAX_LEADS = 50_000;

  private final BatchedReads reads;
  private final Supplier<LeadFollower> followers;
  private final Map<Lead, Node> nodes = HashMap.newHashMap(256);
  private final List<Conformance.Late> late = new ArrayList<>();
  private int passes;

  private static final class Node {
    final Lead lead;
    Node[] next = {};
    @Nullable LeadFollower found;

    /** The last pass over the graph that has come here. */
    int pass;

    /** From where that walk came. */
    @Nullable Node parent;

    Node(Lead lead) {
      this.lead = lead;
    }

    LeadFollower found() {
      return requireNonNull(found);
    }
  }

  LeadGraph(BatchedReads reads, Supplier<LeadFollower> followers) {
    this.reads = reads;
    this.followers = followers;
  }

  /**
   * Follows every lead as far as what is at hand allows, then fetches for all of them at once. Any
   * that an earlier call has followed is followed again, by what has been learned since.
   */
  void follow(Collection<Lead> roots) {
    passes++;
    Deque<Node> ready = new ArrayDeque<>();
    roots.forEach(root -> reach(root, ready));
    while (!ready.isEmpty()) {
      List<Node> waiting = new ArrayList<>();
      while (!ready.isEmpty()) {
        Node node = ready.pop();
        LeadFollower follower = followers.get();
        try {
          follower.follow(node.lead);
        } catch (BatchedReads.Deferred _) {
          waiting.add(node);
          continue;
        }
        node.found = follower;
        node.next = new Node[follower.next.size()];
        int count = 0;
        for (Lead lead : follower.next) {
          node.next[count++] = reach(lead, ready);
        }
        if (!follower.late.isEmpty()) {
          late.addAll(follower.late);
        }
        if (nodes.size() > MAX_LEADS) {
          throw new BatchedReads.TooLarge();
        }
      }
      reads.fetch();
      ready.addAll(waiting);
    }
  }

  private Node reach(Lead lead, Deque<Node> ready) {
    Node node = nodes.computeIfAbsent(lead, Node::new);
    if (node.pass != passes) {
      node.pass = passes;
      ready.add(node);
    }
    return node;
  }

  /** The keys that have been found to be late so far. */
  List<Conformance.Late> late() {
    return late;
  }

  /**
   * Those that some roots reach. The order in which leads were followed is not fixed, and this is.
   */
  private List<Node> breadthFirst(Collection<Lead> roots) {
    passes++;
    List<Node> reached = new ArrayList<>(nodes.size());
    roots.forEach(root -> visit(requireNonNull(nodes.get(root)), null, reached));
    for (int i = 0; i < reached.size(); i++) {
      for (Node next : reached.get(i).next) {
        visit(next, reached.get(i), reached);
      }
    }
    return reached;
  }

  private void visit(Node node, @Nullable Node parent, List<Node> reached) {
    if (node.pass != passes) {
      node.pass = passes;
      node.parent = parent;
      reached.add(node);
    }
  }

  /**
   * @param diverging those of the roots at which the branch parts from the working flow
   */
  Candidates candidates(
      Collection<Lead> roots,
      List<Lead> diverging,
      List<Divergence> divergences,
      String lastSwitch) {
    Set<Change> compared = new HashSet<>();
    for (Node node : breadthFirst(diverging)) {
      for (int i = 0; i < node.found().changes.size(); i++) {
        compared.add(node.found().changes.get(i).change());
      }
    }
    SortedMap<Change, Candidates.Candidate> changes = new TreeMap<>(Change.ORDER);
    List<StateRecord> removals = new ArrayList<>();
    Set<Conformance.Late> lateKeys = new LinkedHashSet<>();
    NavigableSet<Missing> missing = new TreeSet<>();
    Set<String> devices = new HashSet<>();
    List<Query> vacant = new ArrayList<>();
    Set<String> unlocated = new HashSet<>();
    boolean undeclared = false;
    for (Node node : breadthFirst(roots)) {
      LeadFollower found = node.found();
      for (int i = 0; i < found.changes.size(); i++) {
        LeadFollower.Reached reached = found.changes.get(i);
        changes
            .computeIfAbsent(
                reached.change(),
                change ->
                    new Candidates.Candidate(
                        change, new ArrayList<>(), trail(node), compared.contains(change)))
            .rules()
            .add(reached.rule());
      }
      addAll(removals, found.removals);
      addAll(lateKeys, found.late);
      addAll(missing, found.missing);
      addAll(devices, found.devices);
      addAll(vacant, found.vacant);
      addAll(unlocated, found.unlocated);
      undeclared |= found.undeclared;
    }
    removals.removeIf(removal -> !removal.device().equals(lastSwitch));
    Set<Change> distinct = new HashSet<>();
    return new Candidates(
        divergences,
        changes.values().stream().filter(each -> distinct.add(each.change())).toList(),
        removals,
        List.copyOf(lateKeys),
        missing,
        new TreeSet<>(devices),
        vacant,
        unlocated,
        undeclared);
  }

  /** Nearly all the lists are empty, and this makes no iterator for them. */
  private static <T> void addAll(Collection<T> all, List<T> some) {
    for (int i = 0; i < some.size(); i++) {
      all.add(some.get(i));
    }
  }

  /** Nothing cites an absence, so the proof has to be given what lies beyond one. */
  private static List<RecordId> trail(Node end) {
    List<RecordId> trail = new ArrayList<>();
    for (Node node = end; node.parent != null; node = node.parent) {
      RecordId id =
          switch (node.lead) {
            case Lead.Present present -> present.fact().id();
            case Lead.Ancestor ancestor -> ancestor.id();
            case Lead.Absent _, Lead.Edited _ -> null;
          };
      Lead before = node.parent.lead;
      if (id != null && (before instanceof Lead.Absent || before instanceof Lead.Edited)) {
        trail.add(id);
      }
    }
    return List.copyOf(trail.reversed());
  }
}
