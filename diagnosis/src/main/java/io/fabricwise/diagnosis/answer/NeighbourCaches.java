package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.counts.Probes;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import java.util.List;

/**
 * A host that knows its neighbours sends no ARP. So probes that arrive say nothing of a change to
 * ARP's way, until their hosts have had to ask again.
 */
final class NeighbourCaches {
  /** Linux trusts a neighbour for up to 45 s, and then uses it for 8 s more while it asks. */
  static final long LIFETIME = Times.MINUTE;

  /** Changes this close together are one, since a host asks three times, a second apart. */
  private static final long TOGETHER = 2 * Times.SECOND;

  private NeighbourCaches() {}

  /**
   * The first change whose result held during a span, and did not last until the probes tried it.
   *
   * @param changes in order, from a {@link #LIFETIME} before the span to its end
   */
  static List<Answer.Unseen> untried(
      Scope scope, Probes probes, Scope.Span span, List<StateRecord> changes) {
    for (int first = 0, last = 0; last < changes.size(); last++) {
      StateRecord change = changes.get(last);
      boolean latest = last == changes.size() - 1;
      long end = latest ? span.until() : changes.get(last + 1).time();
      if (!latest && end - change.time() < TOGETHER) {
        continue;
      }
      if (end >= span.since()
          && end - change.time() < LIFETIME
          && wereArriving(scope, probes, changes.get(first).time())) {
        return List.of(
            new Answer.Unseen(
                List.of(change.device()),
                "whether ARP works since its flows changed at %s, as the probes' hosts had no need of it"
                    .formatted(Times.format(change.time())),
                latest
                    ? "ask again a minute after that"
                    : "ask about the time after the next change"));
      }
      first = last + 1;
    }
    return List.of();
  }

  /** If they were not, their arrival shows that their hosts have asked since. */
  private static boolean wereArriving(Scope scope, Probes probes, long time) {
    Read.Traffic before =
        new Read.Traffic(probes.receiver(), scope.pair(), time - Durations.PULL_BACK, time);
    return scope.history().<Counts.PairRow>read(List.of(before)).getFirst().items().stream()
        .anyMatch(
            row -> row.to() <= time && row.outcome() == Outcome.DELIVERED && row.packets() > 0);
  }
}
