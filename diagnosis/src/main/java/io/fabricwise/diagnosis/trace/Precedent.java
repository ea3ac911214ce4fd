package io.fabricwise.diagnosis.trace;

import io.fabricwise.diagnosis.trace.Trace.Arrival;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.Pipeline;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One switch's run of the forwarding rules, with all that it looked at. The rules are a function of
 * the headers and of those entries, so a switch that holds the same decides the same. The spines of
 * a plane nearly always do, and comparing is several times cheaper than running.
 */
final class Precedent {
  /** One look into a table, and what it found. */
  record Look(Probe probe, List<Entry> found) {}

  final Arrival arrival;
  private final Look[] looks;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Decision> decisions;

  Precedent(Arrival arrival, List<Look> looks, List<Decision> decisions) {
    this.arrival = arrival;
    this.looks = looks.toArray(Look[]::new);
    this.decisions = decisions;
    looks.forEach(look -> entries.addAll(look.found()));
  }

  /** A switch's decisions, with its own entries in them; null if its rules have to be run. */
  @SuppressWarnings("ReferenceEquality") // The very same entries need no comparing.
  @Nullable List<Decision> appliedTo(Arrival other, TableSource tables) {
    if (!other.headers().equals(arrival.headers())
        || !other.at().vrf().equals(arrival.at().vrf())) {
      return null;
    }
    Entry[] own = new Entry[entries.size()];
    int count = 0;
    boolean same = other.device().equals(arrival.device());
    for (Look look : looks) {
      List<Entry> found = tables.atHand(look.probe().on(other.device()));
      if (found == null || found.size() != look.found().size()) {
        return null;
      }
      for (int i = 0; i < found.size(); i++, count++) {
        own[count] = found.get(i);
        Entry theirs = entries.get(count);
        if (own[count] != theirs) {
          same = false;
          if (!areAlike(own[count].tuple(), theirs.tuple())) {
            return null;
          }
        }
      }
    }
    return same ? decisions : restated(other.device(), own);
  }

  private @Nullable List<Decision> restated(String device, Entry[] own) {
    List<Decision> applied = new ArrayList<>(decisions.size());
    for (Decision way : decisions) {
      // Packets that carry their sender's name leave each switch differently.
      if (!way.leaving().from().isEmpty()) {
        return null;
      }
      applied.add(
          new Decision(
              device,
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
  private List<Entry> counterparts(List<Entry> used, Entry[] own) {
    Entry[] counterparts = new Entry[used.size()];
    for (int i = 0; i < counterparts.length; i++) {
      int at = 0;
      while (entries.get(at) != used.get(i)) {
        at++;
      }
      counterparts[i] = own[at];
    }
    return List.of(counterparts);
  }
}
