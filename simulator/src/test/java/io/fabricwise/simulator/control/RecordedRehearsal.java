package io.fabricwise.simulator.control;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.simulator.scenario.Seconds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** A rehearsal's records as a history that diagnosis can be asked about. */
final class RecordedRehearsal {
  private static final long START = Times.parse("2026-06-01T12:00:00Z");
  private static final long LOADED = START - Times.MINUTE;
  private static final Diagnoser DIAGNOSER = new Diagnoser();

  final Rehearsal run;
  final MemoryHistory history = new MemoryHistory();

  private final Map<String, List<Rehearsal.Entry>> unreported = new TreeMap<>();
  private final Map<String, Double> cutOff = new HashMap<>();
  private int copied;
  private long clock = LOADED;

  RecordedRehearsal(Rehearsal run) {
    this.run = run;
    // Records are stamped a microsecond apart, and nothing else happens this soon after a step.
    run.clock = () -> clock + Times.MILLISECOND;

    copy(LOADED);
    state(Seconds.INITIAL);
  }

  /** From this second on, nothing that the device reports arrives. */
  RecordedRehearsal cutOff(String device, double seconds) {
    cutOff.put(device, seconds);
    return this;
  }

  /** Plays up to a second, and asks about all the time until then. */
  Answer why(int src, int dst, double seconds) {
    for (double next; (next = run.control.nextStepSeconds()) <= seconds; ) {
      mark(time(next) - 1);
      run.at(next);
      copy(time(next));
      state(next);
    }
    mark(time(seconds));
    return DIAGNOSER.why(
        history,
        Question.of(String.valueOf(src), String.valueOf(dst))
            .during(Times.instant(START), Times.instant(time(seconds))));
  }

  private void state(double seconds) {
    run.control.writeStatements(seconds);
    run.control.deliver(seconds);
    copy(clock);
  }

  private static long time(double seconds) {
    return START + Math.round(seconds * Times.SECOND);
  }

  private void copy(long from) {
    clock = Math.max(clock, from);
    unreported.forEach((device, entries) -> report(device));
    for (Rehearsal.Entry entry : run.records.subList(copied, run.records.size())) {
      String device = entry.id().device();
      unreported.computeIfAbsent(device, _ -> new ArrayList<>()).add(entry);
      report(device);
    }
    copied = run.records.size();
  }

  private void report(String device) {
    if (isHeard(device, clock)) {
      for (Rehearsal.Entry entry : unreported.get(device)) {
        history.add(
            new StateRecord(
                entry.id(),
                clock++,
                entry.op(),
                entry.tuple(),
                entry.rule(),
                List.copyOf(entry.causes()),
                entry.source()));
      }
      unreported.get(device).clear();
    }
  }

  private boolean isHeard(String device, long time) {
    return run.log(device).on && time < time(cutOff.getOrDefault(device, 1e6));
  }

  private void mark(long time) {
    for (String device : unreported.keySet()) {
      if (run.log(device).on) {
        long through = Math.min(time, time(cutOff.getOrDefault(device, 1e6)) - 1);
        history.mark(new StreamId(device, 1, StreamKind.STATE), LOADED, through);
      }
    }
  }

  /** An answer's causes, in the form in which a scenario's changes are blamed. */
  static Set<Blame> blamed(Answer answer) {
    Set<Blame> blamed = new LinkedHashSet<>();
    for (RootCause cause : answer.causes()) {
      blamed.add(
          switch (cause) {
            case RootCause.Config line ->
                new Blame.Line(line.file(), line.line(), line.change() == RootCause.Change.REMOVED);
            case RootCause.Controller app -> new Blame.Deploy(app.app(), app.version(), app.rule());
            case RootCause.Event event ->
                new Blame.Event(
                    event.event(), event.devices(), Objects.requireNonNullElse(event.app(), ""));
            case RootCause.Entry entry -> throw new AssertionError("unrecorded: " + entry);
          });
    }
    return blamed;
  }

  Set<Blame> blameOf(Collection<String> changeIds) {
    Set<Blame> blamed = new LinkedHashSet<>();
    changeIds.forEach(id -> blamed.addAll(run.control.blame(id)));
    return blamed;
  }
}
