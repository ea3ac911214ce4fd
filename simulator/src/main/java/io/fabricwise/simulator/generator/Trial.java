package io.fabricwise.simulator.generator;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.simulator.generator.Judge.Grade;
import io.fabricwise.simulator.generator.Judge.Ruling;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One incident, played once and asked about at each of its moments: live, and again afterwards. */
final class Trial {
  /** By then every transient has shown what it is, and all counts are in. */
  private static final double AFTERWARDS_SECONDS = 10;

  /** {@code answer} is null if diagnosis failed. */
  record Result(Moment moment, boolean live, @Nullable Answer answer, Ruling ruling) {}

  private record Twin(VirtualRun run, Judge judge) {}

  private final Generated incident;
  private final List<Moment> moments;
  private final BiFunction<History, Question, Answer> why;
  private final VirtualRun run;
  private final Judge judge;
  private final Supplier<List<Twin>> twins = Suppliers.memoize(() -> playTwins(afterwards()));

  Trial(Generated incident, List<Moment> moments, BiFunction<History, Question, Answer> why) {
    this.incident = incident;
    this.moments = moments;
    this.why = why;
    run = start(incident.scenario());
    judge = new Judge(incident.scenario(), incident.oracle(), run.happenings());
  }

  private static VirtualRun start(Scenario scenario) {
    try {
      return new VirtualRun(scenario);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Generated incident() {
    return incident;
  }

  VirtualRun run() {
    return run;
  }

  Judge judge() {
    return judge;
  }

  /** The live results in order of time, and then the others. */
  List<Result> askAll() {
    List<Result> results = new ArrayList<>();
    play(moment -> results.add(ask(moment, true)));
    moments.forEach(moment -> results.add(ask(moment, false)));
    return results;
  }

  /** Plays to the end, with a stop at each moment. The stops are part of what makes a history. */
  void play(Consumer<Moment> atEach) {
    play(run, afterwards(), atEach);
  }

  private void play(VirtualRun played, double end, Consumer<Moment> atEach) {
    for (Moment moment : moments.stream().filter(each -> each.seconds() <= end).toList()) {
      played.playUntil(moment.seconds());
      atEach.accept(moment);
    }
    played.playUntil(end);
  }

  private double afterwards() {
    return incident.scenario().durationSeconds() + AFTERWARDS_SECONDS;
  }

  Result ask(Moment moment, boolean live) {
    var pair = incident.question();
    Instant since = moment.since().isPresent() ? instant(moment.since().getAsDouble()) : null;
    Question question =
        run.question(pair.src(), pair.dst(), pair.about())
            .during(since, live ? null : instant(moment.seconds()));
    Answer answer;
    try {
      answer = why.apply(run.history(), question);
    } catch (RuntimeException | StackOverflowError e) {
      Throwable cause = Throwables.getRootCause(e);
      String where = Arrays.stream(cause.getStackTrace()).limit(3).toList().toString();
      return new Result(moment, live, null, new Ruling(Grade.WRONG, "failed: " + cause + where));
    }
    double now = live ? moment.seconds() : afterwards();
    Ruling ruling = judge.rule(moment, now, answer);
    if (ruling.grade() == Grade.WRONG && isATwins(moment, now, answer)) {
      ruling =
          answer.confirmed()
              ? new Ruling(Grade.WRONG, "confirmed: a twin with the same records has other causes")
              : new Ruling(Grade.TWIN, ruling.reason());
    }
    return new Result(moment, live, answer, ruling);
  }

  private Instant instant(double seconds) {
    return Times.instant(run.clock().time(seconds));
  }

  /** Later records do not count, since nothing may overturn a complete answer. */
  private boolean isATwins(Moment moment, double now, Answer answer) {
    long until = Times.of(answer.window().until());
    return (now < afterwards() ? playTwins(now) : twins.get())
        .stream()
            .anyMatch(
                twin ->
                    twin.judge().rule(moment, now, answer).grade() != Grade.WRONG
                        && Twins.recordAlike(run.history(), twin.run().history(), until));
  }

  /** Only as far as the original: a dead switch hands over its records when it is back. */
  private List<Twin> playTwins(double now) {
    var pair = incident.question();
    List<Twin> played = new ArrayList<>();
    for (Scenario scenario : Twins.of(incident)) {
      VirtualRun twin = start(scenario);
      play(twin, now, _ -> {});
      var oracle = new Oracle(scenario, pair.src(), pair.dst());
      played.add(new Twin(twin, new Judge(scenario, oracle, twin.happenings())));
    }
    return played;
  }

  /** The truth of the stated window, and the answer in the scenario's terms, on one line. */
  String describe(Result result) {
    Answer answer = result.answer();
    if (answer == null) {
      return result.ruling().reason();
    }
    Span window = judge.window(answer);
    String truth =
        incident
            .oracle()
            .find(window, Reading.USUAL, Judge.LARGEST_CURE)
            .map(Finding::summary)
            .orElse("none");
    return "%s | window %s to %s | truth %s | answer %s"
        .formatted(
            result.ruling().reason(),
            Draft.text(window.from()),
            Draft.text(window.to() - 1e-6),
            truth,
            summary(answer));
  }

  /** Each cause by the id of its change, where it has one. */
  List<String> causes(Answer answer) {
    var check = new CauseCheck(incident.oracle(), Finding.NO_FAULT, judge);
    return answer.causes().stream()
        .map(
            cause ->
                check.meant(cause).stream()
                    .findFirst()
                    .map(Undo::toString)
                    .orElse(cause.vertex().toString()))
        .sorted()
        .toList();
  }

  private String summary(Answer answer) {
    var loss = answer.loss();
    return loss == null
        ? answer.verdict().word()
        : "%s %s, %s of %s at %s from %s to %s"
            .formatted(
                answer.verdict().word(),
                causes(answer),
                loss.symptom().word(),
                Draft.text(loss.share()),
                loss.at(),
                loss.began() == null ? "unknown" : Draft.text(judge.seconds(loss.began())),
                loss.ended() == null ? "never" : Draft.text(judge.seconds(loss.ended())));
  }
}
