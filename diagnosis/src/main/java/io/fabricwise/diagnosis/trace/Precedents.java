package io.fabricwise.diagnosis.trace;

import io.fabricwise.diagnosis.trace.Trace.Arrival;
import io.fabricwise.rules.forwarding.Decision;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The runs of the forwarding rules in one question's traces. A question traces its packets at
 * several moments and in several replays, and most switches hold the same in all of them.
 */
public final class Precedents {
  private final Map<Arrival, Precedent> byArrival = new HashMap<>();
  private @Nullable Precedent last;

  /** A run on guessed entries is as true of them as any, but less likely to fit other switches. */
  void add(Precedent precedent, boolean guessed) {
    byArrival.put(precedent.arrival, precedent);
    last = guessed ? last : precedent;
  }

  /** By the switch's own last run, or by the one in use; null if the rules have to be run. */
  @Nullable List<Decision> decide(Arrival arrival, TableSource tables) {
    Precedent own = byArrival.get(arrival);
    List<Decision> decisions = own == null ? null : own.appliedTo(arrival, tables);
    if (decisions != null) {
      last = own;
      return decisions;
    }
    return last == null ? null : last.appliedTo(arrival, tables);
  }
}
