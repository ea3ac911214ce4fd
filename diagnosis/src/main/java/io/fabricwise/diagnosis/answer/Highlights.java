package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.read.Proof;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.WorkingFlow;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Paths;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The parts of a proof to read first: the chain from a cause to the drop, and the two paths. */
final class Highlights {
  private Highlights() {}

  /**
   * Ends at the entry that drops if the cause leads there, and else at the removal of what is
   * missing.
   */
  static List<RecordId> chain(
      Proof proof, RecordId cause, List<Branch> branches, List<RecordId> removals) {
    List<RecordId> ends = new ArrayList<>();
    branches.forEach(branch -> ends.addAll(ids(branch.last()).reversed()));
    ends.addAll(removals);
    branches.forEach(branch -> ends.addAll(branch.records().reversed()));
    ends.remove(cause);
    List<RecordId> chain = proof.chain(cause, ends);
    return chain.isEmpty() ? List.of(cause) : chain;
  }

  private static List<RecordId> ids(Decision hop) {
    return hop.entries().stream().map(Entry::id).filter(Objects::nonNull).toList();
  }

  static Paths paths(Branch failing, long moment, @Nullable WorkingFlow working) {
    if (working == null) {
      return new Paths(way(failing, moment), null, null, null);
    }
    Map<String, Decision> good = new HashMap<>();
    working.branch().hops().forEach(hop -> good.put(hop.device(), hop));
    Decision parting =
        failing.hops().stream()
            .filter(
                hop -> {
                  Decision other = good.get(hop.device());
                  return other != null
                      && (hop.outcome() != other.outcome()
                          || !Objects.equals(hop.next(), other.next()));
                })
            .findFirst()
            .orElse(failing.last());
    return new Paths(
        way(failing, moment),
        way(working.branch(), working.time()),
        working.basis(),
        parting.device());
  }

  private static Paths.Way way(Branch branch, long time) {
    return new Paths.Way(
        branch.headers().toString(), Times.instant(time),
        branch.hops().stream()
                .map(hop -> new Paths.Step(hop.device(), ids(hop), hop.next()))
                .toList(),
            branch.outcome());
  }
}
