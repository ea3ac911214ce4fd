package io.fabricwise.simulator.generator;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Differential;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.simulator.generator.Judge.Grade;
import io.fabricwise.simulator.generator.Trial.Result;
import io.fabricwise.simulator.scenario.Span;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How diagnosis fared on timed incidents, each asked about at many moments.
 *
 * @param total how many answers of each group got each grade
 * @param misses every answer that was not right
 * @param byAnotherReading right answers for which the definitions left something open
 * @param differential of the incidents with causes and a working flow, those in which the last
 *     answer's comparison led to a true cause
 * @param stretchedAlike of the moments with complete answers at both speeds and one truth, those
 *     with the same causes
 */
public record MomentSurvey(
    long seed,
    int count,
    Options options,
    Map<Group, Map<Grade, Integer>> total,
    Map<Kind, Map<Group, Map<Grade, Integer>>> kinds,
    int byAnotherReading,
    Share differential,
    Share stretchedAlike,
    List<Miss> misses) {

  /**
   * @param statements whether diagnosis may read what apps have sent and switches have applied
   * @param stretch each incident is also played this many times as slowly, unless it is 1
   */
  public record Options(int moments, boolean statements, int stretch) {
    public static final Options USUAL = new Options(20, true, 1);

    BiFunction<History, Question, Answer> applyTo(BiFunction<History, Question, Answer> why) {
      return statements
          ? why
          : (history, asked) -> why.apply(new WithoutStatements(history), asked);
    }
  }

  public enum Group {
    LIVE_NO_DELAY,
    AFTERWARDS_NO_DELAY,
    LIVE_DELAYED,
    AFTERWARDS_DELAYED;

    static Group of(boolean live, boolean delayed) {
      return values()[(live ? 0 : 1) + (delayed ? 2 : 0)];
    }

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public record Share(int some, int all) {
    static final Share NONE = new Share(0, 0);

    Share plus(Share other) {
      return new Share(some + other.some, all + other.all);
    }

    static Share of(boolean holds) {
      return new Share(holds ? 1 : 0, 1);
    }

    boolean atLeast(double share) {
      return some >= share * all;
    }

    @Override
    public String toString() {
      return "%s of %s%s"
          .formatted(some, all, all == 0 ? "" : " (%.2f%%)".formatted(100.0 * some / all));
    }
  }

  public record Miss(
      long seed, Kind kind, Group group, double moment, String label, Grade grade, String detail) {
    @Override
    public String toString() {
      return "%s seed %s %s moment %s %s (%s): %s"
          .formatted(grade, seed, kind, Draft.text(moment), group, label, detail);
    }
  }

  /** All that is kept of one incident. */
  private static final class Tally {
    final Kind kind;
    final Map<Group, Map<Grade, Integer>> grades = zeros();
    final List<Miss> misses = new ArrayList<>();
    int byAnotherReading;
    Share differential = Share.NONE;
    Share stretchedAlike = Share.NONE;

    Tally(Kind kind) {
      this.kind = kind;
    }

    void add(Trial trial, Result result, String note) {
      Grade grade = result.ruling().grade();
      requireNonNull(grades.get(group(trial, result))).merge(grade, 1, Integer::sum);
      if (grade != Grade.RIGHT) {
        miss(trial, result, grade, trial.describe(result) + note);
      } else if (!result.ruling().reason().isEmpty()) {
        byAnotherReading++;
      }
    }

    void miss(Trial trial, Result result, Grade grade, String detail) {
      Moment moment = result.moment();
      long seed = trial.incident().seed();
      misses.add(
          new Miss(
              seed, kind, group(trial, result), moment.seconds(), moment.label(), grade, detail));
    }

    private static Group group(Trial trial, Result result) {
      return Group.of(result.live(), Timing.isDelayed(trial.incident().scenario()));
    }
  }

  /** Asks about the first {@code count} incidents of these kinds from a seed on, on all cores. */
  public static MomentSurvey run(
      long seed,
      int count,
      Set<Kind> among,
      Options options,
      BiFunction<History, Question, Answer> why) {
    List<Tally> tallies =
        Survey.seeds(seed, count, among)
            .mapToObj(each -> play(each, options, options.applyTo(why)))
            .toList();
    Map<Group, Map<Grade, Integer>> total = zeros();
    Map<Kind, Map<Group, Map<Grade, Integer>>> kinds = new EnumMap<>(Kind.class);
    for (Tally tally : tallies) {
      add(total, tally.grades);
      add(kinds.computeIfAbsent(tally.kind, _ -> zeros()), tally.grades);
    }
    return new MomentSurvey(
        seed,
        count,
        options,
        total,
        kinds,
        tallies.stream().mapToInt(tally -> tally.byAnotherReading).sum(),
        tallies.stream().map(tally -> tally.differential).reduce(Share.NONE, Share::plus),
        tallies.stream().map(tally -> tally.stretchedAlike).reduce(Share.NONE, Share::plus),
        tallies.stream().flatMap(tally -> tally.misses.stream()).toList());
  }

  private static Map<Group, Map<Grade, Integer>> zeros() {
    Map<Group, Map<Grade, Integer>> groups = new EnumMap<>(Group.class);
    Stream.of(Group.values()).forEach(group -> groups.put(group, Survey.zeros()));
    return groups;
  }

  private static void add(
      Map<Group, Map<Grade, Integer>> to, Map<Group, Map<Grade, Integer>> more) {
    to.forEach(
        (group, grades) ->
            requireNonNull(more.get(group))
                .forEach((grade, answers) -> grades.merge(grade, answers, Integer::sum)));
  }

  private static Tally play(long seed, Options options, BiFunction<History, Question, Answer> why) {
    try {
      Generated incident = Generated.of(seed).timed();
      var tally = new Tally(incident.kind());
      List<Moment> moments = Moment.draw(incident, options.moments());
      var trial =
          new Trial(
              incident, options.stretch() == 1 ? moments : stretched(incident, moments, 1), why);
      List<Result> results = trial.askAll();
      results.forEach(result -> tally.add(trial, result, ""));
      tally.differential = differential(trial, results.getLast());
      if (options.stretch() != 1) {
        var slow =
            new Trial(
                incident.stretched(options.stretch()),
                stretched(incident, moments, options.stretch()),
                why);
        List<Result> slowResults = slow.askAll();
        for (int i = 0; i < results.size(); i++) {
          tally.add(slow, slowResults.get(i), " | stretched");
          compare(tally, trial, results.get(i), slow, slowResults.get(i));
        }
      }
      return tally;
    } catch (RuntimeException e) {
      throw new IllegalStateException("seed " + seed + " could not be played: " + e, e);
    }
  }

  static List<Moment> stretched(Generated incident, List<Moment> moments, int factor) {
    Span whole = incident.question().about();
    return moments.stream().map(moment -> moment.stretched(factor, whole)).toList();
  }

  /** The truth itself changes where a transient passes 5 s, or silent loss its floor. */
  private static void compare(Tally tally, Trial fast, Result one, Trial slow, Result other) {
    Answer first = one.answer();
    Answer second = other.answer();
    if (first != null
        && second != null
        && first.complete()
        && second.complete()
        && truths(fast, first).size() == 1
        && truths(fast, first).equals(truths(slow, second))) {
      boolean alike = fast.causes(first).equals(slow.causes(second));
      tally.stretchedAlike = tally.stretchedAlike.plus(Share.of(alike));
      if (!alike) {
        tally.miss(
            fast,
            one,
            Grade.WRONG,
            "stretch: " + fast.causes(first) + " become " + slow.causes(second));
      }
    }
  }

  /** The cures of the stated window by every reading. */
  private static Set<String> truths(Trial trial, Answer answer) {
    Oracle oracle = trial.incident().oracle();
    return Reading.ALL.stream()
        .flatMap(
            reading ->
                Judge.nearly(trial.judge().window(answer)).stream()
                    .map(window -> oracle.find(window, reading, Judge.LARGEST_CURE)))
        .map(finding -> finding.map(Finding::cures).toString())
        .collect(Collectors.toSet());
  }

  private static Share differential(Trial trial, Result result) {
    Answer answer = result.answer();
    if (answer == null || answer.working().isEmpty()) {
      return Share.NONE;
    }
    Oracle oracle = trial.incident().oracle();
    Optional<Finding> finding =
        oracle
            .find(trial.judge().window(answer), Reading.USUAL, Judge.LARGEST_CURE)
            .filter(found -> !found.cures().isEmpty());
    if (finding.isEmpty()) {
      return Share.NONE;
    }
    Differential differential = answer.attribution().differential();
    List<RecordId> found = differential == null ? List.of() : differential.causes();
    var check = new CauseCheck(oracle, finding.get(), trial.judge());
    return Share.of(
        answer.causes().stream()
            .filter(cause -> found.contains(cause.vertex()))
            .flatMap(cause -> check.meant(cause).stream())
            .anyMatch(step -> finding.get().causes().contains(step.id())));
  }

  /** The share of some groups' answers that are complete. */
  public Share complete(Group... groups) {
    return Stream.of(groups)
        .map(group -> requireNonNull(total.get(group)))
        .map(
            grades ->
                new Share(sum(grades) - grades.getOrDefault(Grade.INCOMPLETE, 0), sum(grades)))
        .reduce(Share.NONE, Share::plus);
  }

  private static int sum(Map<Grade, Integer> grades) {
    return grades.values().stream().mapToInt(Integer::intValue).sum();
  }

  public List<Miss> wrong() {
    return misses.stream().filter(miss -> miss.grade() == Grade.WRONG).toList();
  }

  /** None is wrong. With statements, 98% are complete afterwards, and 99.5% with no delay. */
  public boolean held() {
    return wrong().isEmpty()
        && (!options.statements()
            || (complete(Group.AFTERWARDS_NO_DELAY, Group.AFTERWARDS_DELAYED).atLeast(0.98)
                && complete(Group.AFTERWARDS_NO_DELAY).atLeast(0.995)));
  }

  public List<String> text() {
    List<String> lines = new ArrayList<>();
    misses.forEach(miss -> lines.add(miss.toString()));
    lines.add("Each cell is answers/incomplete/wrong.");
    lines.add(row("kind", Stream.of(Group.values()).map(Group::toString)));
    kinds.forEach((kind, groups) -> lines.add(row(kind.toString(), cells(groups))));
    lines.add(row("all", cells(total)));
    lines.add(
        "Wrong: "
            + wrong().size()
            + ", in "
            + wrong().stream().map(Miss::seed).distinct().count()
            + " incidents");
    lines.add(
        "Complete afterwards: " + complete(Group.AFTERWARDS_NO_DELAY, Group.AFTERWARDS_DELAYED));
    lines.add("Complete afterwards, with no delay: " + complete(Group.AFTERWARDS_NO_DELAY));
    lines.add("Complete live: " + complete(Group.LIVE_NO_DELAY, Group.LIVE_DELAYED));
    lines.add("Right but not confirmed: " + graded(Grade.UNCONFIRMED));
    lines.add("Right only for a twin with the same records: " + graded(Grade.TWIN));
    lines.add("Right by another reading of the definitions: " + byAnotherReading);
    lines.add("The differential led to a true cause: " + differential + " incidents");
    if (options.stretch() != 1) {
      lines.add("The same causes when stretched: " + stretchedAlike);
    }
    return lines;
  }

  private long graded(Grade grade) {
    return misses.stream().filter(miss -> miss.grade() == grade).count();
  }

  private static Stream<String> cells(Map<Group, Map<Grade, Integer>> groups) {
    return groups.values().stream()
        .map(
            grades ->
                sum(grades) + "/" + grades.get(Grade.INCOMPLETE) + "/" + grades.get(Grade.WRONG));
  }

  private static String row(String name, Stream<String> cells) {
    return "%-22s".formatted(name) + cells.map("%21s"::formatted).collect(Collectors.joining());
  }
}
