package io.fabricwise.experiments.questions;

import io.fabricwise.model.Times;
import io.fabricwise.simulator.control.Arrival;
import io.fabricwise.simulator.control.Blame;
import io.fabricwise.simulator.run.check.Happenings;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.traffic.TrueCounts.Interval;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What a virtual run did, in a form for JSON, so that a later process can score answers. */
record SavedRun(long initial, long start, List<Made> changes, List<Counted> pairs)
    implements Happenings {
  private static final long NOT_YET = Long.MAX_VALUE;

  record Step(Arrival.Part part, double planned, long began, long applied) {
    static Step of(Arrival arrival) {
      return new Step(
          arrival.part(),
          arrival.plannedSeconds(),
          arrival.began(),
          arrival.applied().getNow(NOT_YET));
    }

    Arrival arrival() {
      return new Arrival(
          part,
          planned,
          began,
          applied == NOT_YET
              ? new CompletableFuture<>()
              : CompletableFuture.completedFuture(applied));
    }
  }

  record Made(
      String id,
      List<Blame.Line> lines,
      List<Blame.Deploy> deploys,
      List<Blame.Event> events,
      List<Step> steps) {
    static Made of(String id, Happenings run) {
      List<Blame> blame = run.blame(id);
      return new Made(
          id,
          only(blame, Blame.Line.class),
          only(blame, Blame.Deploy.class),
          only(blame, Blame.Event.class),
          run.arrivals(id).stream().map(Step::of).toList());
    }

    private static <T> List<T> only(List<Blame> all, Class<T> type) {
      return all.stream().filter(type::isInstance).map(type::cast).toList();
    }
  }

  record Counted(int src, int dst, List<Interval> intervals) {}

  static SavedRun of(Scenario scenario, Happenings run) {
    return new SavedRun(
        run.time(Seconds.INITIAL),
        run.time(0),
        scenario.changes().stream().map(change -> Made.of(change.id(), run)).toList(),
        scenario.questions().stream()
            .map(
                asked ->
                    new Counted(asked.src(), asked.dst(), run.counts(asked.src(), asked.dst())))
            .toList());
  }

  private Made change(String id) {
    return changes.stream().filter(each -> each.id().equals(id)).findFirst().orElseThrow();
  }

  @Override
  public List<Blame> blame(String changeId) {
    Made made = change(changeId);
    return Stream.of(made.lines(), made.deploys(), made.events())
        .<Blame>flatMap(List::stream)
        .toList();
  }

  @Override
  public List<Arrival> arrivals(String changeId) {
    return change(changeId).steps().stream().map(Step::arrival).toList();
  }

  @Override
  public List<Interval> counts(int src, int dst) {
    return pairs.stream()
        .filter(pair -> pair.src() == src && pair.dst() == dst)
        .findFirst()
        .map(Counted::intervals)
        .orElse(List.of());
  }

  @Override
  public long time(double seconds) {
    return Double.isInfinite(seconds) ? initial : start + Math.round(seconds * Times.SECOND);
  }

  @Override
  public double seconds(long time) {
    return (double) (time - start) / Times.SECOND;
  }
}
