package io.fabricwise.simulator.run.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Names;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.RecorderFault;
import io.fabricwise.simulator.scenario.Span;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** When devices could not report, which is all that excuses an incomplete answer. Thread-safe. */
final class Excuses {
  /** Devices were behind during the span, or else they lost what they had for it. */
  private record Outage(Span span, Predicate<String> devices, boolean lostData) {}

  private final Plan plan;
  private final List<Outage> outages = new CopyOnWriteArrayList<>();

  Excuses(Plan plan) {
    this.plan = plan;
    for (RecorderFault fault : plan.scenario().recorderFaults()) {
      if (fault.kind().hitsAgents()) {
        behind(fault.span(), fault.target()::matches);
      }
      if (fault.kind() == RecorderFault.Kind.AGENT_CRASH) {
        // It also loses the little that was not yet acknowledged, and takes time to restate.
        lost(new Span(fault.at() - 1, fault.until() + 1), fault.target()::matches);
      }
    }
  }

  void behind(Span span, Predicate<String> devices) {
    outages.add(
        new Outage(new Span(span.from(), span.to() + Tally.RECOVERY_SECONDS), devices, false));
  }

  void lost(Span span, Predicate<String> devices) {
    outages.add(new Outage(span, devices, true));
  }

  /** Whether some device lost its records of this moment, or was still restating. */
  boolean wasLost(double seconds) {
    return outages.stream()
        .anyMatch(
            outage ->
                outage.lostData()
                    && outage
                        .span()
                        .overlaps(new Span(seconds - Tally.RECOVERY_SECONDS, seconds + 1e-6)));
  }

  /** Whether the answer misses a device that it needs and that had an outage. */
  boolean cover(Question question, Span waited, JsonNode answer) {
    Set<String> onPaths = plan.switchesBetween(question.src(), question.dst());
    // That nothing is lost is known from the switches alone.
    boolean needsControllers = question.truth().filter(Question.Truth.NO_FAULT::equals).isEmpty();
    return answer
        .path("missing")
        .valueStream()
        .map(missing -> missing.path("device").asText())
        .filter(device -> plan.fabric().has(device) ? onPaths.contains(device) : needsControllers)
        .anyMatch(device -> hadAnOutage(device, question, waited));
  }

  /** What an answer misses of devices that could report, and that the question does not allow. */
  List<JsonNode> uncovered(Question question, Span waited, JsonNode answer) {
    return answer
        .path("missing")
        .valueStream()
        .filter(missing -> !isAllowed(question.leeway(), missing))
        .filter(missing -> !hadAnOutage(missing.path("device").asText(), question, waited))
        .filter(missing -> !wasDead(missing.path("device").asText(), question.about()))
        .toList();
  }

  private static boolean isAllowed(Question.Leeway leeway, JsonNode missing) {
    String device = missing.path("device").asText();
    return leeway.allowRefusal()
        || leeway.requireIncomplete().matches(device)
        || leeway.allowIncomplete().matches(device)
        || (leeway.allowExpired() && missing.path("reason").asText().equals("expired"));
  }

  private boolean hadAnOutage(String device, Question question, Span waited) {
    return outages.stream()
        .filter(outage -> outage.devices().test(device))
        .anyMatch(outage -> outage.span().overlaps(outage.lostData() ? question.about() : waited));
  }

  /** A dead switch is silent, and only the records of its monitor can account for that. */
  private boolean wasDead(String device, Span window) {
    return plan.scenario().changes().stream()
        .anyMatch(
            change ->
                change.action() instanceof Change.SwitchDown(Names down)
                    && down.matches(device)
                    && change.span().overlaps(window));
  }
}
