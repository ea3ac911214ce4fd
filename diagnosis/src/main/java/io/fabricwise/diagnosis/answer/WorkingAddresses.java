package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Incidents;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.LostBranches;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.rules.forwarding.Decision;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Without its rewrite, the tables deliver a virtual IP's packets to the rack that holds the
 * address, where no host may have it. So that undo ends the loss in a replay, and is no remedy.
 */
final class WorkingAddresses {
  private WorkingAddresses() {}

  /** The joint causes without which a rewrite is gone that the packets once arrived through. */
  static List<RecordId> among(
      List<RootCause> causes, Incidents.Explained explained, Spell spell, @Nullable Long began) {
    if (began == null || explained.findings().relation() != CauseRelation.JOINT) {
      return List.of();
    }
    List<Prefix> addresses =
        spell.at(explained.incident().moment()).stream()
            .filter(leak -> rewritten(leak.branch()).findAny().isPresent())
            .flatMap(leak -> rewrittenAt(began - 1, leak))
            .distinct()
            .toList();
    List<RecordId> keep =
        causes.stream()
            .filter(_ -> !addresses.isEmpty())
            .filter(
                cause ->
                    explained
                        .whole()
                        .lostWithout(cause::equals)
                        .filter(replay -> rewritesNone(replay, addresses))
                        .isPresent())
            .map(RootCause::vertex)
            .toList();
    return keep.size() < causes.size() ? keep : List.of();
  }

  private static Stream<Prefix> rewrittenAt(long time, Leak leak) {
    PathHistory path = leak.path();
    return time < path.flow().from()
        ? Stream.empty()
        : path.flow().tracer(path.forwardingAsKeptAt(time)).deliveredLike(leak.branch()).stream()
            .flatMap(WorkingAddresses::rewritten);
  }

  private static Stream<Prefix> rewritten(Branch branch) {
    return branch.hops().stream().filter(Decision::rewrites).map(hop -> hop.part().dst());
  }

  private static boolean rewritesNone(LostBranches replay, List<Prefix> addresses) {
    return replay.rewritten().stream().noneMatch(dst -> addresses.stream().anyMatch(dst::overlaps));
  }
}
