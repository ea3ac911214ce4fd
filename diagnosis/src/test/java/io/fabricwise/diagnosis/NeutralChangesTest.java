package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.FilterHistory.END;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes a random history, or the question, in ways that must not matter. It needs no judge. */
class NeutralChangesTest {
  /** What two complete answers must agree on. Records have other ids in another history. */
  private record Gist(Verdict verdict, Set<String> causes, Instant began, String trigger) {}

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void completeAnswersStayTheSame(long seed) {
    assertThat(differences(seed)).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "K13", withExceptions = AssertionError.class)
  void alsoIfTheWindowLeavesOutTheBeginningOfAnOlderOutage() {
    FilterHistory history = new FilterHistory(9);

    assertThat(gist(history, ask(history, "2", 35))).isEqualTo(gist(history, ask(history, "2", 5)));
  }

  @ParameterizedTest
  @ValueSource(longs = {77_001_309, 77_001_402})
  void alsoWhereASecondDenyTakesTheSamePackets(long seed) {
    completeAnswersStayTheSame(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {77_001_124, 77_001_169})
  void alsoWhereAnAllowListKeepsThePacketsFromAnOldDeny(long seed) {
    completeAnswersStayTheSame(seed);
  }

  /** {@code -Dhistories=N -Dfirst=SEED} prints each difference. */
  @Test
  @Timeout(value = 1, unit = TimeUnit.DAYS)
  @EnabledIfSystemProperty(named = "histories", matches = "[0-9]+")
  void soDoThoseOfOtherSeeds() {
    long first = Long.getLong("first", 0);
    List<String> all =
        LongStream.range(first, first + Long.getLong("histories"))
            .parallel()
            .mapToObj(NeutralChangesTest::differences)
            .flatMap(List::stream)
            .toList();
    all.forEach(System.out::println);

    assertThat(all.size()).isZero();
  }

  private static List<String> differences(long seed) {
    FilterHistory plain = new FilterHistory(seed);
    int since = FilterSurvey.windowStart(seed);
    Answer answer = ask(plain, "2", since);
    if (!answer.complete()) {
      return List.of();
    }
    Map<String, Optional<Gist>> others = new LinkedHashMap<>();
    for (NeutralChange change : NeutralChange.values()) {
      if (change != NeutralChange.NONE && change.isNeutralIn(plain)) {
        FilterHistory changed = new FilterHistory(seed, change);
        others.put(change.name(), gist(changed, ask(changed, "2", since)));
      }
    }
    others.put("BY_ADDRESS", gist(plain, ask(plain, "10.0.2.0/24", since)));
    startsWithin(answer.loss(), since)
        .forEach(later -> others.put("FROM_" + later, gist(plain, ask(plain, "2", later))));
    Gist expected = gist(plain, answer).orElseThrow();
    List<String> differences = new ArrayList<>();
    others.forEach(
        (name, other) ->
            other
                .filter(Predicate.not(expected::equals))
                .map(
                    it ->
                        "%s: %s for %s in seed %s, from %s: %s"
                            .formatted(name, it, expected, seed, since, plain))
                .ifPresent(differences::add));
    return differences;
  }

  /**
   * The outages that begin in a window are one loss, so no start passes a beginning but the last.
   */
  private static IntStream startsWithin(Loss loss, int since) {
    if (loss == null || loss.grew() != null) {
      return IntStream.empty();
    }
    int end = loss.ended() == null ? END : FilterJudge.second(loss.ended());
    return IntStream.of(since + 10, end - 5)
        .filter(start -> since < start && start < end)
        .distinct();
  }

  private static Answer ask(FilterHistory history, String dst, int since) {
    Question question = Question.of("0", dst).during(instant(since), instant(END));
    return new Diagnoser().why(history.fabric.through(END + 10), question);
  }

  private static Optional<Gist> gist(FilterHistory history, Answer answer) {
    return Optional.of(
            new Gist(
                answer.verdict(),
                new TreeSet<>(Lists.transform(answer.causes(), cause -> name(history, cause))),
                answer.loss() == null ? null : answer.loss().began(),
                answer.trigger() == null ? null : name(history, answer.trigger())))
        .filter(_ -> answer.complete());
  }

  private static String name(FilterHistory history, RootCause change) {
    return history.edits.stream()
        .filter(edit -> edit.id().equals(change.vertex()))
        .map(Object::toString)
        .findFirst()
        .orElse(change.vertex().device() + " at " + change.time());
  }
}
