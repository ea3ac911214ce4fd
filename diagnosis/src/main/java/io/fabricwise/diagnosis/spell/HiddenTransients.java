package io.fabricwise.diagnosis.spell;

import io.fabricwise.diagnosis.proof.Ancestry;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Dead members that routing has had no time to remove. A fault further up hides such a transient,
 * and a replay that ends the fault uncovers it, which must not count against that replay.
 */
public final class HiddenTransients {
  private static final long REROUTING = 250 * Times.MILLISECOND;

  /** How long a change may take from one controller to the next. */
  private static final long ONE_STEP = 20 * Times.MILLISECOND;

  private final History history;
  private final Ancestry ancestry;
  private final Sweep sweep;
  private final List<String> controlPlane;
  private final long moment;
  private final Needs needs;
  private final Map<List<Entry>, Boolean> kept = new HashMap<>();

  public HiddenTransients(
      History history,
      Ancestry ancestry,
      Sweep sweep,
      List<String> controlPlane,
      long moment,
      Needs needs) {
    this.history = history;
    this.ancestry = ancestry;
    this.sweep = sweep;
    this.controlPlane = controlPlane;
    this.moment = moment;
    this.needs = needs;
  }

  /** Whether a replayed branch ends at one of them. */
  public boolean include(Branch branch) {
    List<Entry> choices = branch.last().choices();
    RecordId death = choices.size() < 2 ? null : choices.getLast().id();
    return branch.outcome() == Outcome.DEAD_NEXT_HOP
        && death != null
        && choices.getFirst().tuple().relation().equals(Relations.MEMBER)
        && ancestry.records(List.of(death)).getFirst() instanceof Ancestry.Link.To(StateRecord down)
        && moment - down.time() < REROUTING
        && !kept.computeIfAbsent(
            choices, _ -> isKept(branch.last().device(), choices.getFirst(), down));
  }

  /**
   * A member that replay derives has no update on its way to it, so it stays if the controllers
   * have acted on its death. For a recorded one, the record tells.
   */
  private boolean isKept(String device, Entry member, StateRecord death) {
    boolean recorded = member.id() != null && !sweep.silence(device).contains(moment);
    return recorded
        ? outstays(device, member, death)
        : new Reaction(history, ancestry, controlPlane).hadBegun(death, moment - ONE_STEP);
  }

  /** Whether it was still there, and still dead, once routing had had its time. */
  private boolean outstays(String device, Entry member, StateRecord death) {
    long settled = death.time() + Leak.DEAD_MEMBER_SETTLES;
    long horizon = Math.max(moment, Math.min(settled, history.now()));
    List<Result<StateRecord>> found =
        history.read(
            List.of(
                versions(device, member.tuple().key(), horizon),
                versions(death.device(), death.tuple().key(), horizon)));
    if (found.stream().flatMap(each -> each.items().stream()).anyMatch(v -> v.op().removes())) {
      return false;
    } else if (found.getFirst().coverage().unknownDuring(moment, settled).isEmpty()) {
      return true;
    } else if (death.time() > history.now() - Lagging.AFTER_MICROS) {
      needs.add(new Missing(device, Reason.IN_FLIGHT), death.time() - 1);
    }
    return false;
  }

  private Read.Select versions(String device, Tuple.Key key, long until) {
    return new Read.Select(device, key.relation(), KeyFilter.exactly(key), moment, until);
  }
}
