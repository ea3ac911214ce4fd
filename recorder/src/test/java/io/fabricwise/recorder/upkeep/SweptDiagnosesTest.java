package io.fabricwise.recorder.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After each sweep a stated window gets the answer that it had before, or an incomplete one. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class SweptDiagnosesTest {
  private static final long START = 99 * Times.DAY;
  private static final long END = START + 20 * Times.MINUTE;

  @TempDir Path folder;
  private final List<StateRecord> records = new ArrayList<>();
  private final Map<String, Long> lengths = new TreeMap<>();

  static LongStream seeds() {
    long first = Long.getLong("sweeps.first", 1);
    return LongStream.range(first, first + Long.getLong("sweeps.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCompleteAnswerChanges(long seed) throws Exception {
    compare(
        seed, answer -> answer.verdict() != Verdict.UNEXPLAINED || answer.loss().began() != null);
  }

  @Test
  void norDoesAnUnexplainedLossLoseItsBeginning() throws Exception {
    compare(9, _ -> true);
  }

  private void compare(long seed, Predicate<Answer> isCompared) throws Exception {
    RandomGenerator random = new SplittableRandom(seed);
    buildFabric();
    editTheSpinesRoute(random);
    List<Question> questions = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      long until =
          i == 0 ? END - Times.MINUTE : random.nextLong(START + Times.MINUTE, END - Times.MINUTE);
      long since = Math.max(START + 1, until - random.nextLong(Times.SECOND, 5 * Times.MINUTE));
      questions.add(Question.of("1", "2").during(Times.instant(since), Times.instant(until)));
    }
    try (SweepRig rig = new SweepRig(folder, "a")) {
      records.forEach(rig::record);
      lengths.keySet().forEach(device -> rig.mark(new StreamId(device, 1, StreamKind.STATE), END));
      Function<Question, Answer> why =
          question -> new Diagnoser().why(rig.node("a").history, question);
      List<Answer> before = questions.stream().map(why).toList();

      for (int minute = 6; minute <= 18; minute += 6) {
        rig.now = START + minute * Times.MINUTE + SweepRig.AGE;
        rig.sweep();
        for (int i = 0; i < questions.size(); i++) {
          Answer after = why.apply(questions.get(i));
          if (after.complete() && isCompared.test(after)) {
            assertThat(gist(after))
                .as("%s, swept to minute %s", questions.get(i), minute)
                .isEqualTo(gist(before.get(i)));
          }
        }
      }
    }
  }

  private static List<?> gist(Answer answer) {
    return Arrays.asList(
        answer.verdict(), answer.missing(), answer.loss(), answer.causes(), answer.trigger());
  }

  private void buildFabric() {
    for (int rack = 1; rack <= 2; rack++) {
      String tor = "tor-" + rack;
      String prefix = "10.0." + rack + ".0/24";
      state(
          "inventory",
          Tuple.of("rack", Map.of("rack", rack, "prefix", prefix), Map.of("switch", tor)));
      state(tor, Tuple.of("attached", Map.of("prefix", prefix), Map.of()));
      state(tor, Tuple.of("link", Map.of("peer", "spine"), Map.of()));
      state("spine", Tuple.of("link", Map.of("peer", tor), Map.of()));
      state(tor, route(prefix, "local", ""));
      state(tor, route("10.0.0.0/16", "next", "spine"));
      state("spine", route(prefix, "next", tor));
    }
  }

  /** A line makes an app edit its wish, which the spine follows and cites by key. */
  private void editTheSpinesRoute(RandomGenerator random) {
    long lag = List.of(10, 700, -200).get(random.nextInt(3)) * Times.MILLISECOND;
    boolean respells = random.nextBoolean();
    String action = "next";
    String dst = "10.0.2.0/24";
    long time = START + Times.MINUTE;
    for (int line = 1, lines = random.nextInt(1, 10);
        line <= lines && time < END - 5 * Times.MINUTE;
        line++) {
      time +=
          random.nextLong(
              Times.SECOND, random.nextInt(3) == 0 ? 3 * Times.SECOND : 4 * Times.MINUTE);
      boolean removes = !action.isEmpty() && random.nextInt(3) == 0;
      if (!removes) {
        String next = random.nextBoolean() ? "next" : "discard";
        dst = (respells && !next.equals(action)) ? "10.0.2." + random.nextInt(2) + "/24" : dst;
        action = next;
      }
      Op op = removes ? Op.UNDERIVE : Op.DERIVE;
      Source source = new Source.Line("routes.conf", line, "r" + line, "ops", "");
      Tuple wish = Tuple.of("wanted", Map.of("rack", 2), Map.of("action", action));
      RecordId edit =
          add(
              "repo",
              time - 1,
              Op.INSERT,
              Tuple.of("line", Map.of("n", line), Map.of()),
              List.of(),
              source);
      add("app", time, op, wish, List.of(edit), null);
      Tuple route = route(dst, action, action.equals("next") ? "tor-2" : "");
      add("spine", time + lag, op, route, List.of(new Cause.ByKey("app", wish.key())), null);
      action = removes ? "" : action;
    }
  }

  private static Tuple route(String dst, String action, String via) {
    return Tuple.of(
        "route",
        Map.of("table", "main", "dst", dst, "name", "s"),
        Map.of("action", action, "via", via));
  }

  private void state(String device, Tuple tuple) {
    add(device, START, Op.INSERT, tuple, List.of(), Source.INVENTORY);
  }

  @CanIgnoreReturnValue
  private RecordId add(
      String device, long time, Op op, Tuple tuple, List<Cause> causes, Source source) {
    RecordId id = new RecordId(device, 1, lengths.merge(device, 1L, Long::sum));
    records.add(new StateRecord(id, time, op, tuple, causes.isEmpty() ? "" : "r", causes, source));
    return id;
  }
}
