package io.fabricwise.diagnosis.blame;

import io.fabricwise.diagnosis.replay.Change;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;

/**
 * The changes that one failing branch depends on, in one world.
 *
 * @param changes each with how it was reached, oldest first
 * @param removals of entries that the switch at the end of the branch used to have
 * @param missing ancestors that could not be read
 * @param devices all whose state was consulted
 * @param unlocated the relations of premises whose device a rule could not name
 * @param undeclared whether some app on the way declares no rule for what it did
 */
record Candidates(
    List<Candidate> changes,
    List<StateRecord> removals,
    SortedSet<Missing> missing,
    SortedSet<String> devices,
    Set<String> unlocated,
    boolean undeclared) {

  /**
   * @param rules for a deploy, the rules through which it was reached, nearest the drop first
   * @param trail the records that lead to it and are no ancestors of the branch, likewise
   */
  record Candidate(Change change, List<String> rules, List<RecordId> trail) {}
}
