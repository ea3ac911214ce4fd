package io.fabricwise.simulator.pinned;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Transport;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.query.CountedNode;
import io.fabricwise.recorder.query.PresentEnd;
import io.fabricwise.recorder.store.LocalHistory;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.run.check.Asked;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.StateLag;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Questions through a node's real feed, index and caches, in virtual time. One node's feed is level
 * with the store, and another's is 1.8 s behind it. For two more, recording itself is 5 s and 30 s
 * late, and the home lacks state, as under overload.
 */
class FedAnswersTest {
  private static final Path SCENARIO = Path.of("src/test/resources/pinned/oncall-small.yaml");
  private static final double STEP_SECONDS = 0.2;
  private static final int STEPS_LATE = 9;

  // For each question, on average: 2.1 and 139 were counted with marks on time.
  private static final double MOST_ROUNDS = 2.8;
  private static final double MOST_RECORDS = 160;

  private VirtualRun run;
  private CountedNode level;
  private CountedNode late;
  private List<Overloaded> overloaded;
  private int steps;

  /** Its clock is ahead of all that has been recorded. */
  private record Overloaded(long lateMicros, LocalHistory raw, CountedNode node) {
    static Overloaded by(long lateMicros, Store store, LocalHistory onTime) {
      LocalHistory raw = store.history(() -> onTime.now() + lateMicros);
      return new Overloaded(lateMicros, raw, new CountedNode(raw, 0, StateLag.LAG_MUCH));
    }

    void answersAsTheRawRecordsDo(Question onTime) {
      Instant until = onTime.until();
      Question question =
          until == null
              ? onTime
              : onTime.during(onTime.since(), Times.instant(Times.of(until) + lateMicros));
      node.followTheFeed();
      assertThat(Json.write(node.why(question, true)))
          .isEqualTo(Json.write(new Diagnoser().why(asGiven(raw, question), question)));
    }
  }

  @Test
  void answersAreThoseOfTheRawRecordsAndCostNoMoreWhenMarksAreLate(@TempDir Path folder)
      throws IOException {
    Scenario scenario = ScenarioReader.read(SCENARIO);
    Queue<Double> times = new ArrayDeque<>();
    Plan.of(scenario).questions().forEach(asking -> times.add(asking.question().at()));
    List<Asked> asked;
    try (Store store = Store.open(folder, StoreOptions.DEFAULTS, _ -> {})) {
      run = VirtualRun.into(into(store), scenario);
      LocalHistory raw = store.history(run.history()::now);
      level = new CountedNode(raw, 0, StateLag.LAG_NONE);
      late = new CountedNode(raw, STEPS_LATE, StateLag.LAG_NONE);
      overloaded =
          List.of(
              Overloaded.by(5 * Times.SECOND, store, raw),
              Overloaded.by(30 * Times.SECOND, store, raw));
      stepUntil(times.remove());
      asked =
          run.play(
              (_, question) -> {
                level.followTheFeed();
                String expected = Json.write(new Diagnoser().why(asGiven(raw, question), question));
                assertThat(Json.write(level.why(question, true))).isEqualTo(expected);
                overloaded.forEach(each -> each.answersAsTheRawRecordsDo(question));
                // The level node may have given that window, so the late one must check (C3302).
                boolean mayBeARepeat = endsShortlyBefore(question, raw.now());
                var answer = late.why(question, !mayBeARepeat);
                if (mayBeARepeat) {
                  assertThat(Json.write(answer)).isEqualTo(expected);
                }
                stepUntil(times.isEmpty() ? 0 : times.remove());
                return answer;
              });
    }

    List<CountedNode> nodes = new ArrayList<>(List.of(level, late));
    overloaded.forEach(each -> nodes.add(each.node()));
    for (CountedNode node : nodes) {
      System.out.printf(
          "For each question: %.2f rounds, %.0f records. %d checks in all%n",
          (double) node.rounds / asked.size(), (double) node.records / asked.size(), node.checks);
    }
    assertThat(asked).map(Asked::describe).filteredOn(it -> !it.endsWith(": RIGHT")).isEmpty();
    for (CountedNode node : nodes) {
      assertThat(node.rounds).as("rounds in all").isLessThan(level.rounds * 5 / 4);
      assertThat((double) node.rounds / asked.size()).as("rounds").isLessThan(MOST_ROUNDS);
      assertThat((double) node.records / asked.size()).as("records").isLessThan(MOST_RECORDS);
      assertThat(node.checks).as("checks: one finds that there are no samples").isLessThan(2);
    }
  }

  private static boolean endsShortlyBefore(Question question, long now) {
    long age = age(question, now);
    return age > PresentEnd.JUST_NOW && age <= Lagging.AFTER_MICROS;
  }

  private static long age(Question question, long now) {
    return question.until() == null ? 0 : now - Times.of(question.until());
  }

  /** The raw records, for a window that ends where a node's would (W3702). */
  private static History asGiven(History raw, Question question) {
    long age = age(question, raw.now());
    if (age > PresentEnd.JUST_NOW) {
      return raw;
    }
    return new ForwardingHistory<>(raw) {
      @Override
      public long now() {
        return raw.now() - Math.max(0, age);
      }

      @Override
      public long latestEnd() {
        return raw.now() - PresentEnd.LEAST_AGE;
      }

      @Override
      public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
        return raw.read(reads);
      }
    };
  }

  private void stepUntil(double seconds) {
    for (; (steps + 1) * STEP_SECONDS <= seconds; steps++) {
      run.playUntil((steps + 1) * STEP_SECONDS);
      level.followTheFeed();
      late.followTheFeed();
      overloaded.forEach(each -> each.node().followTheFeed());
    }
  }

  private static Transport into(Store store) {
    Map<StreamId, StreamLog> logs = new HashMap<>();
    return (_, _, listener) ->
        new Transport.Connection() {
          @Override
          public void send(Frame frame) {
            for (Batch batch : frame.getBatchesList()) {
              var id = new StreamId(batch.getDevice(), batch.getIncarnation(), kindOf(batch));
              write(logs.computeIfAbsent(id, _ -> store.create(id, batch.getBegan())), batch);
            }
            listener.onReply(FrameReply.newBuilder().setId(frame.getId()).build());
          }

          @Override
          public void close() {}
        };
  }

  private static StreamKind kindOf(Batch batch) {
    return StreamKind.valueOf(batch.getKind().name().substring("KIND_".length()));
  }

  private static void write(StreamLog log, Batch batch) {
    if (batch.getEntriesCount() > 0) {
      log.append(batch.getEntriesList());
    }
    if (log.id().kind() != StreamKind.STATE) {
      log.trustGapNotices();
    }
    if (batch.getCompleteThrough() > log.mark().time()) {
      log.mark(new Mark(log.length(), batch.getCompleteThrough()));
    }
    if (log.length() > 0 || log.mark().time() > 0) {
      log.confirm(new StreamLog.Confirmed(log.length(), log.mark()));
    }
  }
}
