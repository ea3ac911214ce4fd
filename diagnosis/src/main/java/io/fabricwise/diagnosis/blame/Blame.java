package io.fabricwise.diagnosis.blame;

import io.fabricwise.diagnosis.replay.Past;
import io.fabricwise.diagnosis.replay.Reads;
import io.fabricwise.diagnosis.replay.Rulebooks;
import io.fabricwise.diagnosis.trace.CauseFinder;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import io.fabricwise.rules.lang.RuleException;
import java.util.List;

/** Finds the causes of a loss by replay. One instance serves many questions at once. */
public final class Blame implements CauseFinder {
  private final Rulebooks rulebooks = new Rulebooks();

  @Override
  public Findings find(History history, Incident incident) {
    List<String> controllers =
        incident.controllers().stream().map(tuple -> tuple.text("device")).toList();
    long moment = incident.moment();
    try {
      Past past =
          Past.of(history, moment, incident.retracer().recordedAt(moment), controllers, rulebooks);
      return new Case(past, incident, history.now()).findings();
    } catch (Reads.TooLarge | RuleException _) {
      // A rule that is being evaluated throws only for a value that has grown too large.
      String device = incident.trace().failing().getFirst().last().device();
      return Findings.none(List.of(new Missing(device, Reason.TOO_LARGE)));
    }
  }
}
