package io.fabricwise.diagnosis.trace;

import io.fabricwise.diagnosis.trace.Trace.Arrival;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Pipeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One switch's run of the forwarding rules, with all that it looked at. The rules are a function of
 * the headers and of those entries, so a switch that holds the same decides the same. The spines of
 * a plane nearly always do, and comparing is several times cheaper than running.
 */
final class Precedent {
  /** One look into a table, and what it found. */
  record Look(Probe probe, List<Entry> found) {}

  private final HeaderSpace headers;
  private final List<Look> looks;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Decision> decisions;

  Precedent(HeaderSpace headers, List<Look> looks, List<Decision> decisions) {
    this.headers = headers;
    this.looks = looks;
    this.decisions = decisions;
    looks.forEach(look -> entries.addAll(look.found()));
  }

  /**
   * Another switch's decisions, with its own entries in them; null if its rules have to be run.
   *
   * @param atHand gives null for what has not been read
   */
  @Nullable List<Decision> appliedTo(
      Arrival arrival, Function<Probe, @Nullable List<Entry>> atHand) {
    if (!arrival.headers().equals(headers)) {
      return null;
    }
    List<Entry> own = new ArrayList<>(entries.size());
    for (Look look : looks) {
      List<Entry> found = atHand.apply(look.probe().on(arrival.device()));
      if (found == null || found.size() != look.found().size()) {
        return null;
      }
      for (int i = 0; i < found.size(); i++) {
        if (!areAlike(found.get(i).tuple(), look.found().get(i).tuple())) {
          return null;
        }
        own.add(found.get(i));
      }
    }
    List<Decision> applied = new ArrayList<>(decisions.size());
    for (Decision way : decisions) {
      // Packets that carry their sender's name leave each switch differently.
      if (!way.leaving().from().isEmpty()) {
        return null;
      }
      applied.add(
          new Decision(
              arrival.device(),
              way.part(),
              way.leaving(),
              way.share(),
              way.rules(),
              counterparts(way.matched(), own),
              counterparts(way.choices(), own),
              way.searches(),
              way.outcome(),
              way.next()));
    }
    return applied;
  }

  private static boolean areAlike(Tuple one, Tuple other) {
    return one.equals(other)
        || (one.key().equals(other.key()) && Pipeline.standard().forwardsAlike(one, other));
  }

  @SuppressWarnings("ReferenceEquality") // A decision holds the very entries that were found.
  private List<Entry> counterparts(List<Entry> used, List<Entry> own) {
    Entry[] counterparts = new Entry[used.size()];
    for (int i = 0; i < counterparts.length; i++) {
      int at = 0;
      while (entries.get(at) != used.get(i)) {
        at++;
      }
      counterparts[i] = own.get(at);
    }
    return List.of(counterparts);
  }
}
