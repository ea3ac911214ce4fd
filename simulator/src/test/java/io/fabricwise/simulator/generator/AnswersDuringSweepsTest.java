package io.fabricwise.simulator.generator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Reason;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * However a sweep falls among a question's reads, a complete answer is the one from before it.
 * {@code -Dswept.seed=S -Dswept.count=N} runs other incidents.
 */
class AnswersDuringSweepsTest {
  private static final int QUESTIONS = 6;
  private static final int TRIALS = 12;

  /** Which reads find their device swept. */
  private enum Timing {
    /** Those of some devices. */
    BEFORE_THE_QUESTION,
    /** All from some read on. */
    BETWEEN_TWO_READS,
    /** Each device's from a read of its own on. */
    DEVICE_BY_DEVICE,
    /** Any, since replicas and caches differ. */
    REPLICA_BY_REPLICA;

    Predicate<String> draw(SplittableRandom random, int reads) {
      AtomicInteger made = new AtomicInteger();
      Map<String, Integer> turns = new HashMap<>();
      int turn = random.nextInt(reads);
      return switch (this) {
        case BEFORE_THE_QUESTION ->
            device -> turns.computeIfAbsent(device, _ -> random.nextInt(reads)) <= turn;
        case BETWEEN_TWO_READS -> _ -> made.getAndIncrement() >= turn;
        case DEVICE_BY_DEVICE ->
            device ->
                made.getAndIncrement() >= turns.computeIfAbsent(device, _ -> random.nextInt(reads));
        case REPLICA_BY_REPLICA -> _ -> random.nextInt(reads) <= turn / 8;
      };
    }
  }

  /** {@code fault} is empty if the answer passes. */
  private record Trial(Timing timing, boolean complete, String fault) {}

  @Test
  void aCompleteAnswerIsTheOneFromBeforeTheSweep() {
    List<Trial> trials =
        LongStream.range(0, Integer.getInteger("swept.count", 12))
            .parallel()
            .mapToObj(i -> trials(Long.getLong("swept.seed", 313) + i))
            .flatMap(List::stream)
            .toList();
    System.out.println(
        "swept: "
            + trials.stream()
                .collect(
                    Collectors.groupingBy(
                        trial ->
                            trial.timing()
                                + (!trial.fault().isEmpty()
                                    ? " failed"
                                    : trial.complete() ? " same" : " incomplete"),
                        TreeMap::new,
                        Collectors.counting())));

    assertThat(trials.stream().map(Trial::fault).filter(fault -> !fault.isEmpty())).isEmpty();
    assertThat(trials).anyMatch(Trial::complete).anyMatch(trial -> !trial.complete());
  }

  /**
   * A line is deleted and put back every 30 s, and the switches follow late. The first outage has
   * been swept, but on only one of the replicas that serve the question.
   */
  @ParameterizedTest
  @ValueSource(doubles = {23.5, 29})
  void whicheverReadFindsItsDeviceSweptTheLineIsBlamedOrTheAnswerIsIncomplete(double until)
      throws IOException {
    MemoryHistory history = new MemoryHistory();
    for (String line : Resources.readLines(Resources.getResource("slow-rollouts.jsonl"), UTF_8)) {
      history.add(RecordJson.record(new ObjectMapper().readTree(line)));
    }
    long start = history.coverage("inventory", StreamKind.STATE).began();
    long end = start + 120 * Times.SECOND;
    history
        .devices()
        .forEach(each -> history.mark(new StreamId(each, 1, StreamKind.STATE), start, end));
    Sweep sweep = new Sweep(history, end);
    Question question =
        Question.of("9011", "9012")
            .during(Times.instant(start), Times.instant(start + (long) (until * Times.SECOND)));
    AtomicInteger reads = new AtomicInteger();
    Answer before = GeneratorTest.why(sweep.during(_ -> reads.incrementAndGet() < 0), question);
    assertThat(before.missing()).isEmpty();
    assertThat(before.causes())
        .extracting(RootCause::vertex)
        .containsExactly(new RecordId("check-repo", 1, 3));

    List<Answer> answers =
        IntStream.range(0, reads.get())
            .parallel()
            .mapToObj(AtomicInteger::new)
            .map(
                left -> GeneratorTest.why(sweep.during(_ -> left.getAndDecrement() == 0), question))
            .toList();
    for (int read = 0; read < answers.size(); read++) {
      Answer answer = answers.get(read);
      if (answer.complete()) {
        assertThat(gist(answer)).as("read %s", read).isEqualTo(gist(before));
      } else {
        assertThat(answer.missing())
            .as("read %s", read)
            .extracting(Missing::reason)
            .contains(Reason.EXPIRED);
      }
    }
  }

  private static List<Trial> trials(long seed) {
    Generated incident = Generated.of(seed).timed();
    double end = incident.question().at();
    VirtualRun run;
    try {
      run = new VirtualRun(incident.scenario());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    run.playUntil(end);

    SplittableRandom random = new SplittableRandom(seed);
    List<Trial> trials = new ArrayList<>();
    for (int i = 0; i < QUESTIONS; i++) {
      double until = random.nextDouble(incident.question().about().to());
      Span window = new Span(random.nextBoolean() ? 0 : random.nextDouble(until), until);
      Question question =
          run.question(incident.question().src(), incident.question().dst(), window);
      double floor = random.nextDouble(end + 4);
      Sweep sweep = new Sweep(run.history(), run.clock().time(floor));
      AtomicInteger reads = new AtomicInteger();
      Answer before = GeneratorTest.why(sweep.during(_ -> reads.incrementAndGet() < 0), question);
      for (int j = 0; j < TRIALS && before.complete() && !sweep.takesNothing(); j++) {
        Timing timing = Timing.values()[j % Timing.values().length];
        // Split off, or the number of reads that a question makes would decide the next question.
        Predicate<String> swept = timing.draw(random.split(), reads.get());
        Answer answer = GeneratorTest.why(sweep.during(swept), question);
        String fault =
            !answer.complete() || gist(answer).equals(gist(before))
                ? ""
                : "seed %s, %s, floor %s, %s: %s for %s"
                    .formatted(seed, window, floor, timing, gist(answer), gist(before));
        trials.add(new Trial(timing, answer.complete(), fault));
      }
    }
    return trials;
  }

  private static List<?> gist(Answer answer) {
    return Arrays.asList(
        answer.verdict(),
        answer.window(),
        answer.causes().stream().map(RootCause::vertex).toList(),
        answer.loss() == null ? null : answer.loss().symptom(),
        answer.loss() == null ? null : answer.loss().ended());
  }
}
