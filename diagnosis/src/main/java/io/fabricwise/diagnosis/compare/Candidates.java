package io.fabricwise.diagnosis.compare;

import io.fabricwise.diagnosis.compare.TreeComparison.Divergence;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.Conformance;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The changes that one failing branch depends on, in one world.
 *
 * @param divergences where the branch differs from the working flow
 * @param changes each with how it was reached, oldest first
 * @param removals of entries that the switch at the end of the branch used to have
 * @param late the keys that had yet to follow their inputs
 * @param missing ancestors that could not be read
 * @param devices all whose state was consulted
 * @param vacant the lookups of several keys at which a rule stopped, since they found none
 * @param unlocated the relations of premises whose device a rule could not name
 * @param undeclared whether some app on the way declares no rule for what it did
 */
public record Candidates(
    List<Divergence> divergences,
    List<Candidate> changes,
    List<StateRecord> removals,
    List<Conformance.Late> late,
    SortedSet<Missing> missing,
    SortedSet<String> devices,
    List<Query> vacant,
    Set<String> unlocated,
    boolean undeclared) {

  /** The times just before the inputs that the late entries on switches had yet to see. */
  public SortedSet<Long> cuts() {
    return cuts(late);
  }

  static SortedSet<Long> cuts(Collection<Conformance.Late> late) {
    return late.stream()
        .filter(key -> key.place().key().relation().equals(Relations.ROUTE) && key.matters())
        .map(key -> key.seen().unseen())
        .filter(Objects::nonNull)
        .map(unseen -> unseen.time() - 1)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * @param rules for a deploy, the rules through which it was reached, nearest the drop first
   * @param trail the records that lead to it and are no ancestors of the branch, likewise
   * @param compared whether a divergence leads to it, and not only the wider search
   */
  public record Candidate(
      Change change, List<String> rules, List<RecordId> trail, boolean compared) {}
}
