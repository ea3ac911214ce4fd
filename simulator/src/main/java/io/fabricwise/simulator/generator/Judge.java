package io.fabricwise.simulator.generator;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.codec.Json;
import io.fabricwise.simulator.run.check.CountedShares;
import io.fabricwise.simulator.run.check.Happenings;
import io.fabricwise.simulator.run.check.Proofs;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.RecorderFault;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds an answer to the truth of the window that it states. */
public final class Judge {
  /** Delays can pile up more faults at one moment than any draft has at its end. */
  static final int LARGEST_CURE = 5;

  /** A step's records are stamped up to this much after it. */
  static final double STAMP_SECONDS = 20e-6;

  private static final double MOST_PULLED_BACK_SECONDS = 3;
  private static final double DEFAULT_WINDOW_SECONDS = 15 * 60;

  public enum Grade {
    RIGHT,
    /** The right causes, not confirmed although nothing was taken on trust. */
    UNCONFIRMED,
    INCOMPLETE,
    /** Not the truth and not confirmed, but right for a twin that left the same records. */
    TWIN,
    /** Stated as complete and not the truth, or an error in place of an answer. */
    WRONG;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A wrong answer's {@code reason} begins with the part of it that is wrong, and a colon. */
  public record Ruling(Grade grade, String reason) {}

  /** What is wrong with an answer, by the part that is checked first. */
  record Mistake(Part part, String what) {
    enum Part {
      WINDOW,
      VERDICT,
      CAUSES,
      LOSS,
      REPAIR,
      TRIGGER
    }

    Mistake by(Reading reading) {
      return reading.equals(Reading.USUAL) ? this : new Mistake(part, what + ", by " + reading);
    }

    Ruling ruling() {
      return new Ruling(Grade.WRONG, part.name().toLowerCase(Locale.ROOT) + ": " + what);
    }
  }

  private final Scenario scenario;
  private final Oracle oracle;
  private final Happenings run;

  /** The times for which some device's records may be lost. */
  private final List<Span> gaps;

  public Judge(Scenario scenario, Oracle oracle, Happenings run) {
    this(
        scenario,
        oracle,
        run,
        scenario.recorderFaults().stream()
            .filter(fault -> fault.kind().hitsAgents() || fault.beyondPromise())
            .map(RecorderFault::span)
            .toList());
  }

  Judge(Scenario scenario, Oracle oracle, Happenings run, List<Span> gaps) {
    this.gaps = gaps;
    this.scenario = scenario;
    this.oracle = oracle;
    this.run = run;
  }

  public Ruling rule(Question asked, Answer answer) {
    var moment = new Moment(asked.about().to(), OptionalDouble.of(asked.about().from()), "");
    return rule(moment, asked.at(), answer);
  }

  /** For a question about a moment that was asked at {@code now}. */
  Ruling rule(Moment moment, double now, Answer answer) {
    JsonNode json = Json.MAPPER.valueToTree(answer);
    Optional<String> hole = Proofs.hole(json);
    if (hole.isPresent()) {
      return new Ruling(Grade.WRONG, "proof: " + hole.get());
    } else if (!Collections.disjoint(answer.causes(), answer.possible())
        || (answer.complete() && !answer.possible().isEmpty())) {
      return new Ruling(Grade.WRONG, "possible: a guess is given as sure");
    } else if (!answer.complete()) {
      return new Ruling(Grade.INCOMPLETE, "missing " + json.path("missing"));
    }
    if (answer.confirmed() && !answer.context().untried().isEmpty()) {
      return new Ruling(Grade.WRONG, "confirmed: though it takes a deploy on trust");
    }
    Span window = window(answer);
    Optional<Mistake> outside = wrongWindow(moment, now, window);
    if (outside.isPresent()) {
      return outside.get().ruling();
    }
    Ruling ruling = byAnyReading(window, answer);
    if (ruling.grade() != Grade.WRONG
        || answer.context().earlier().stream().noneMatch(spell -> stands(spell, window))) {
      return ruling;
    }
    // Loss that was there already is a spell of its own, which the answer lists as going on.
    return oracle
        .besideStandingLoss(window)
        .map(others -> new Judge(scenario, others, run, gaps).byAnyReading(window, answer))
        .orElse(ruling);
  }

  /** Whether a listed spell is that of a leak at the window's start. A newer one may hide it. */
  private boolean stands(Loss spell, Span window) {
    return spell.ended() == null
        && oracle.timeline().leaksAt(window.from()).stream()
            .filter(leak -> leak.span().to() >= window.to() || !isUndone(leak, window.to()))
            .anyMatch(
                leak ->
                    leak.site().outcome().equals(spell.symptom().word())
                        && spell.at().containsAll(leak.site().places()));
  }

  private boolean isUndone(Leak leak, double by) {
    return scenario.changes().stream()
        .anyMatch(
            change ->
                (leak.begunBy().contains(change.at()) && change.until() < by)
                    || (change.action() instanceof Change.RemoveLine removal
                        && leak.begunBy().contains(scenario.change(removal.of()).at())
                        && change.at() < by));
  }

  private Ruling byAnyReading(Span window, Answer answer) {
    // Of several readings' mistakes, the one that got furthest is the most telling.
    Mistake nearest = null;
    for (Reading reading :
        Reading.among(scenario.changes().stream().filter(Transients::isFailure).toList())
            .toList()) {
      for (Span edges : nearly(window)) {
        Optional<Mistake> mistake = mistake(edges, reading, answer);
        if (mistake.isEmpty()) {
          return right(answer, reading);
        }
        nearest = further(nearest, mistake.get().by(reading));
      }
    }
    return requireNonNull(nearest).ruling();
  }

  private static Mistake further(@Nullable Mistake one, Mistake other) {
    return one == null || other.part().compareTo(one.part()) > 0 ? other : one;
  }

  /** The stated window in the run's seconds, with its last microsecond. */
  Span window(Answer answer) {
    return new Span(seconds(answer.window().since()), seconds(answer.window().until()) + 1e-6);
  }

  double seconds(Instant time) {
    return (double) (Times.of(time) - run.time(0)) / Times.SECOND;
  }

  /** Whether a record of this time was written by a step. */
  boolean isAt(double stamp, double step) {
    return Math.abs(stamp - Math.max(step, recordedFrom())) <= STAMP_SECONDS;
  }

  /** Whether a device may have lost records, so that when something began is not known. */
  boolean hasGaps() {
    return !gaps.isEmpty();
  }

  /** All the run's counts, and then what may have been recorded of them. */
  Stream<CountedShares> countedShares() {
    CountedShares all = oracle.countedIn(run);
    return Stream.concat(Stream.of(all), gaps.stream().flatMap(all::beside));
  }

  double recordedFrom() {
    return seconds(Times.instant(run.time(Seconds.INITIAL)));
  }

  /** An edge that falls on a step may count as before it or after it. */
  static List<Span> nearly(Span window) {
    return List.of(
        window,
        new Span(window.from() - STAMP_SECONDS, window.to()),
        new Span(window.from(), window.to() - STAMP_SECONDS));
  }

  private Optional<Mistake> wrongWindow(Moment moment, double now, Span window) {
    double until = window.to() - 1e-6;
    double earliest = Math.min(moment.seconds(), now - MOST_PULLED_BACK_SECONDS);
    double since = moment.since().orElse(moment.seconds() - DEFAULT_WINDOW_SECONDS);
    since = Math.max(since, oracle.added().orElse(recordedFrom()));
    // Counts cannot say on which side of an edge, within one second, their packets vanished.
    earliest =
        silentLossTurns(moment.seconds())
                || mayShowOnlyIn(moment.seconds(), new Span(since, Math.floor(moment.seconds())))
            ? Math.min(earliest, Math.floor(moment.seconds()))
            : earliest;
    since =
        silentLossTurns(since)
                || mayShowOnlyIn(since, new Span(Math.ceil(since), moment.seconds()))
                || followsALoss(since)
            ? Math.ceil(since)
            : since;
    String what = null;
    if (until > moment.seconds() + STAMP_SECONDS || until < earliest - STAMP_SECONDS) {
      what = "ends at " + Draft.text(until);
    } else if (window.from() > since + STAMP_SECONDS) {
      what = "begins at " + Draft.text(window.from());
    }
    return Optional.ofNullable(what).map(text -> new Mistake(Mistake.Part.WINDOW, text));
  }

  /**
   * Whether silent loss in the second that holds an edge need not show in the rest of the window.
   * The records are then those of a loss that lies wholly beyond that edge.
   */
  private boolean mayShowOnlyIn(double edge, Span rest) {
    return oracle.timeline().leaksAt(edge).stream()
        .anyMatch(leak -> leak.site().isSilent() && !oracle.isEvident(leak, rest));
  }

  /** Whether the second that holds a window's start loses packets, and only before that start. */
  private boolean followsALoss(double since) {
    List<Leak> within =
        oracle.timeline().leaks().stream()
            .filter(leak -> leak.span().from() < Math.ceil(since))
            .filter(leak -> leak.span().to() > Math.floor(since))
            .toList();
    return !within.isEmpty() && within.stream().allMatch(leak -> leak.span().to() <= since);
  }

  /** Whether silent loss begins or ends in the whole second that holds a moment. */
  private boolean silentLossTurns(double moment) {
    return oracle.timeline().leaks().stream()
        .filter(leak -> leak.site().isSilent())
        .flatMapToDouble(leak -> DoubleStream.of(leak.span().from(), leak.span().to()))
        .anyMatch(edge -> Math.floor(edge) == Math.floor(moment));
  }

  private Optional<Mistake> mistake(Span window, Reading reading, Answer answer) {
    Finding finding = oracle.find(window, reading, LARGEST_CURE).orElse(null);
    if (finding == null) {
      return Optional.of(new Mistake(Mistake.Part.WINDOW, "the oracle has no truth for it"));
    } else if (!finding.verdict().equals(answer.verdict().word())) {
      String what = answer.verdict().word() + ", not " + finding.verdict();
      return Optional.of(new Mistake(Mistake.Part.VERDICT, what));
    }
    Loss loss = answer.loss();
    if (loss == null) {
      return Optional.empty();
    }
    var spell = new SpellCheck(oracle, finding, window, oracle.counts(reading, window), this);
    return new CauseCheck(oracle, finding, this)
        .mistake(answer)
        .map(what -> new Mistake(Mistake.Part.CAUSES, what))
        .or(() -> spell.wrongLoss(loss).map(what -> new Mistake(Mistake.Part.LOSS, what)))
        .or(() -> spell.wrongRepair(answer).map(what -> new Mistake(Mistake.Part.REPAIR, what)))
        .or(
            () ->
                spell
                    .wrongTrigger(answer, loss)
                    .map(what -> new Mistake(Mistake.Part.TRIGGER, what)));
  }

  private Ruling right(Answer answer, Reading reading) {
    if (reading.isSupposed()) {
      return answer.confirmed()
          ? new Ruling(
              Grade.WRONG, "confirmed: but right only by a timing that the run did not have")
          : new Ruling(Grade.TWIN, "right only by a timing that the run did not have");
    }
    boolean trusts = hidesRules() || !answer.context().untried().isEmpty();
    if (answer.causes().isEmpty() || answer.confirmed() || trusts) {
      return new Ruling(Grade.RIGHT, reading.equals(Reading.USUAL) ? "" : "by another reading");
    }
    return new Ruling(Grade.UNCONFIRMED, "not confirmed");
  }

  private boolean hidesRules() {
    return scenario.changes().stream().anyMatch(Twins::isHidden);
  }
}
