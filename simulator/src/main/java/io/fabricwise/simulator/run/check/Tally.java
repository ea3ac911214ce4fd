package io.fabricwise.simulator.run.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.simulator.control.Blame;
import io.fabricwise.simulator.run.plan.Asking;
import io.fabricwise.simulator.scenario.Names;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Question.Leeway;
import io.fabricwise.simulator.scenario.RecorderFault;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Scores a run's answers as they come. Thread-safe. */
public final class Tally {
  /** How long after a fault is healed its effects are still excused. */
  static final double RECOVERY_SECONDS = 5;

  /** The longest that restarted nodes may take to serve again, and still be excused. */
  private static final double RESTART_SECONDS = 60;

  private static final int LOAD_ANSWERS_KEPT = 50;

  private final Scenario scenario;
  private final Scorer scorer;
  private final List<Asked> asked = new ArrayList<>();
  private final Histogram proofVertices = new Histogram(4);
  private final Histogram proofDevices = new Histogram(4);
  private final Histogram latestWaitMicros = new Histogram(3);
  private final NavigableSet<Double> overloadedAt = new ConcurrentSkipListSet<>();
  private final Map<RecorderFault, Double> servingAt = new ConcurrentHashMap<>();
  private final Map<RecorderFault, Span> observed = new ConcurrentHashMap<>();
  private int keptWrong;

  public Tally(Scenario scenario, Function<String, List<Blame>> blame) {
    this.scenario = scenario;
    this.scorer = new Scorer(scenario, blame);
  }

  public Scorer scorer() {
    return scorer;
  }

  /**
   * Notes a moment at which the agents, which all devices share, were full or had just dropped
   * data.
   */
  public void overloaded(double seconds) {
    overloadedAt.add(seconds);
  }

  public void answered(Asking asking, double waitMillis, JsonNode answer) {
    Question question = asking.question();
    Score score = scorer.score(question, leeway(asking, waitMillis), answer);
    String hole =
        Proofs.hole(answer).map(why -> "the answer to " + question.id() + " " + why).orElse("");
    long devices = Proofs.devices(answer);
    synchronized (this) {
      latestWaitMicros.recordValue(Math.max(0, Math.round(waitMillis * 1000)));
      if (devices > 0) {
        proofVertices.recordValue(answer.path("vertices").size());
        proofDevices.recordValue(devices);
      }
      // Ever fewer are kept, so that those to be asked again span the run without filling the heap.
      boolean keep =
          asking.origin() == Asking.Origin.SCRIPTED
              || (score.right()
                  ? asked.size() % (1 + asked.size() / LOAD_ANSWERS_KEPT) == 0
                  : keptWrong++ < LOAD_ANSWERS_KEPT);
      asked.add(new Asked(asking, waitMillis, score, keep ? answer : null, "", hole));
    }
  }

  public synchronized void failed(Asking asking, double waitMillis, String error) {
    asked.add(
        new Asked(
            asking,
            waitMillis,
            Scorer.ofError(leeway(asking, waitMillis), error),
            null,
            error,
            ""));
  }

  /** The question's own leeway, and what the faults of the recording system add to it. */
  private Leeway leeway(Asking asking, double waitMillis) {
    Question question = asking.question();
    Leeway own = question.leeway();
    var waited = new Span(question.at(), question.at() + waitMillis / 1000 + 1e-6);
    List<String> excused = new ArrayList<>(own.allowIncomplete().patterns());
    for (RecorderFault fault : scenario.recorderFaults()) {
      // What a crash lost stays lost.
      double over =
          fault.kind() == RecorderFault.Kind.AGENT_CRASH
              ? Double.POSITIVE_INFINITY
              : fault.until() + RECOVERY_SECONDS;
      if (asking.origin() == Asking.Origin.LOAD
          && fault.kind().hitsAgents()
          && waited.overlaps(new Span(fault.at(), over))) {
        excused.addAll(fault.target().patterns());
      }
    }
    if (asking.origin() == Asking.Origin.LOAD
        && overloadedAt.ceiling(question.about().from()) != null) {
      excused.addAll(Names.ALL.patterns());
    }
    return new Leeway(
        own.requireIncomplete(),
        new Names(excused),
        own.allowRefusal() || beyondPromise(waited),
        own.allowExpired(),
        own.allowBeganUnknown());
  }

  /** Whether more is broken at some moment of the span than the promises allow for. */
  public boolean beyondPromise(Span span) {
    return scenario.recorderFaults().stream()
        .anyMatch(
            fault ->
                fault.beyondPromise()
                    && span.overlaps(
                        new Span(spanOf(fault).from(), endOf(fault) + RECOVERY_SECONDS)));
  }

  /** Notes when all the nodes that a fault hit were serving again. */
  public void serving(RecorderFault fault, double seconds) {
    servingAt.put(fault, seconds);
  }

  /** Notes when a fault that was made from outside really kept its nodes down. */
  public void observed(RecorderFault fault, Span span) {
    observed.put(fault, span);
  }

  private Span spanOf(RecorderFault fault) {
    return observed.getOrDefault(fault, fault.span());
  }

  /** A process that is still starting is still down. */
  private double endOf(RecorderFault fault) {
    if (observed.containsKey(fault)) {
      return spanOf(fault).to();
    }
    double latest = fault.until() + (fault.kind().endsProcess() ? RESTART_SECONDS : 0);
    return Math.min(latest, servingAt.getOrDefault(fault, latest));
  }

  /** In the order of the schedule. */
  public synchronized List<Asked> asked() {
    return asked.stream()
        .sorted(Comparator.comparingDouble(one -> one.asking().question().at()))
        .toList();
  }

  /** The waits of the answers that have come since the last call, right or not. */
  public synchronized Histogram takeWaitMicros() {
    Histogram waits = latestWaitMicros.copy();
    latestWaitMicros.reset();
    return waits;
  }

  public synchronized Histogram proofVertices() {
    return proofVertices.copy();
  }

  public synchronized Histogram proofDevices() {
    return proofDevices.copy();
  }

  /** The questions whose waits count: those outside the excused spans. */
  public Stream<Asked> counted() {
    return asked().stream()
        .filter(
            one -> {
              double at = one.asking().question().at();
              return !scenario.mustHold().excuses(at) && !beyondPromise(new Span(at, at + 1e-6));
            });
  }

  /** The waits that count, in order. One that did not end in a right answer is endless. */
  public double[] waitMillis(boolean onlyWithOneDown) {
    return counted()
        .filter(one -> !onlyWithOneDown || isOneDown(one.asking().question().at()))
        .mapToDouble(one -> one.score().right() ? one.waitMillis() : Double.POSITIVE_INFINITY)
        .sorted()
        .toArray();
  }

  private boolean isOneDown(double at) {
    return scenario.recorderFaults().stream()
        .anyMatch(fault -> !fault.kind().hitsAgents() && spanOf(fault).contains(at));
  }
}
