package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.read.Cut;
import io.fabricwise.diagnosis.read.Inventory;
import io.fabricwise.diagnosis.trace.CauseFinder;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import java.util.Optional;

/** Searches again wherever a search has met an effect whose cause the clocks put after it. */
public record AtConsistentCut(CauseFinder finder) implements CauseFinder {
  /** Each further search is for one more clock that is ahead of the last. */
  private static final int MAX_SEARCHES = 4;

  @Override
  public Findings find(History history, Incident incident) {
    Cut cut = new Cut(history, incident.moment());
    for (int searches = 1; ; searches++) {
      Findings findings = finder.find(cut, at(cut.time(), incident));
      Optional<Cut> wider = cut.widened(Inventory.apps(incident.controllers()).keySet());
      if (wider.isEmpty()) {
        return findings;
      }
      cut = wider.get();
      if (searches == MAX_SEARCHES) {
        return findings.lacking(new Missing(cut.advanced().first(), Reason.TOO_LARGE));
      }
    }
  }

  /** The same tables, as those of a later time. */
  private static Incident at(long time, Incident incident) {
    long moment = incident.moment();
    Incident.Retracer retracer = incident.retracer();
    return time == moment
        ? incident
        : new Incident(
            incident.headers(),
            incident.began(),
            time,
            incident.asked() == moment ? time : incident.asked(),
            incident.recordingBegan(),
            incident.trace(),
            incident.working(),
            incident.controllers(),
            new Incident.Retracer() {
              @Override
              public Trace over(TableSource tables) {
                return retracer.over(tables);
              }

              @Override
              public TableSource recordedAt(long then) {
                return retracer.recordedAt(then <= time ? Math.min(then, moment) : then);
              }
            },
            incident.excusedAsDown());
  }
}
