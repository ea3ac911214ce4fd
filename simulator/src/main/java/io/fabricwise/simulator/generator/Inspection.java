package io.fabricwise.simulator.generator;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.generator.Trial.Result;
import io.fabricwise.simulator.scenario.Propagation;
import io.fabricwise.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** One moment of one incident of a {@link MomentSurvey}, with all that explains its truth. */
public final class Inspection {
  private final Generated incident;
  private final Trial trial;
  private final List<Result> results = new ArrayList<>();

  /** {@code seconds} is of the stretched run, if the options stretch it. */
  public Inspection(
      long seed,
      double seconds,
      MomentSurvey.Options options,
      BiFunction<History, Question, Answer> why) {
    Generated usual = Generated.of(seed).timed();
    List<Moment> moments = new ArrayList<>(Moment.draw(usual, options.moments()));
    if (options.stretch() != 1) {
      moments = new ArrayList<>(MomentSurvey.stretched(usual, moments, options.stretch()));
    }
    incident = options.stretch() == 1 ? usual : usual.stretched(options.stretch());
    var whole = incident.question().about();
    require(0 <= seconds && seconds <= whole.to(), "the moment must be 0 to %s", whole.to());
    if (moments.stream().noneMatch(moment -> moment.seconds() == seconds)) {
      moments.add(new Moment(seconds, OptionalDouble.of(whole.from()), "as asked"));
      moments.sort(Comparator.comparingDouble(Moment::seconds));
    }
    Moment chosen =
        moments.stream().filter(each -> each.seconds() == seconds).findFirst().orElseThrow();
    trial = new Trial(incident, moments, options.applyTo(why));
    trial.play(
        moment -> {
          if (moment.equals(chosen)) {
            results.add(trial.ask(moment, true));
          }
        });
    results.add(trial.ask(chosen, false));
  }

  public boolean held() {
    return results.stream().noneMatch(result -> result.ruling().grade() == Judge.Grade.WRONG);
  }

  /** The live answer and the one given afterwards, of those that did not fail. */
  public List<Answer> answers() {
    return results.stream().flatMap(result -> Stream.ofNullable(result.answer())).toList();
  }

  public List<String> text(Function<Answer, List<String>> show) {
    List<String> lines = new ArrayList<>(incident.text().lines().toList());
    lines.add("");
    lines.add("Second 0 is " + Times.format(trial.run().clock().time(0)));
    lines.addAll(delays());
    lines.add("Steps:");
    steps().forEach(step -> lines.add("  " + progress(step)));
    lines.add("Leaks:");
    Timeline timeline = incident.oracle().timeline();
    for (Leak leak : timeline.leaks()) {
      lines.add(
          "  %s to %s: %s, begun by %s, ended by %s: %s"
              .formatted(
                  Draft.text(leak.span().from()),
                  Draft.text(leak.span().to()),
                  leak.site(),
                  steps().filter(step -> leak.begunBy().contains(step.at())).toList(),
                  steps().filter(step -> leak.endedBy().contains(step.at())).toList(),
                  timeline.status(leak)));
    }
    for (Result result : results) {
      lines.add("");
      lines.add(
          "%s, %s: %s: %s"
              .formatted(
                  result.live() ? "Live" : "Afterwards",
                  result.moment().label(),
                  result.ruling().grade(),
                  trial.describe(result)));
      Stream.ofNullable(result.answer()).map(show).forEach(lines::addAll);
    }
    return lines;
  }

  private List<String> delays() {
    Scenario scenario = incident.scenario();
    Propagation delays = scenario.fabric().propagation();
    return delays.isInstant()
        ? List.of()
        : List.of(
            "Delays of apps: " + delays(delays.ofApp(), Schema.APPS.stream().map(Schema::device)),
            "Delays of switches: "
                + delays(delays.ofSwitch(), incident.oracle().reruns().fabric().names().stream()));
  }

  private List<String> delays(Propagation.Range range, Stream<String> devices) {
    long seed = incident.scenario().seed();
    return devices.map(name -> name + " " + Draft.text(range.seconds(seed, name))).toList();
  }

  private Stream<Undo> steps() {
    return incident.scenario().changes().stream()
        .flatMap(change -> Stream.of(new Undo(change, false), new Undo(change, true)))
        .filter(step -> step.at() < Double.POSITIVE_INFINITY)
        .sorted(Comparator.comparingDouble(Undo::at));
  }

  private String progress(Undo step) {
    ControlRun run = incident.oracle().reruns().actual();
    return Draft.text(step.at())
        + ": "
        + step
        + run.heard(step.at()).map(at -> ", in an app at " + Draft.text(at)).orElse("")
        + run.applied(step.at())
            .map(on -> ", on switches from " + Draft.text(on.from()) + " to " + Draft.text(on.to()))
            .orElse("");
  }

  /** The whole run's state records in order of time, as JSON Lines that {@code record} takes. */
  public List<String> history() {
    MemoryHistory history = trial.run().history();
    record Line(long time, Object json) {}
    List<Line> lines = new ArrayList<>();
    for (String device : history.devices()) {
      for (Coverage.Life life : history.coverage(device, StreamKind.STATE).lives()) {
        for (StateRecord record : history.export(device)) {
          if (record.id().incarnation() == life.incarnation()) {
            lines.add(new Line(record.time(), RecordJson.toJson(record)));
          }
        }
        var mark = new RecordJson.Progress(device, life.incarnation(), life.completeThrough());
        lines.add(new Line(mark.time(), RecordJson.toJson(mark)));
      }
    }
    return lines.stream()
        .sorted(Comparator.comparingLong(Line::time))
        .map(line -> line.json().toString())
        .toList();
  }
}
