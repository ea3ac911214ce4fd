package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.diagnosis.causes.ReplayCauseFinder;
import io.fabricwise.diagnosis.memory.Heap;
import io.fabricwise.diagnosis.memory.WorkingMemory;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WorkingMemoryTest {
  private static final Question QUESTION = Question.of("0", "2");
  private static final int AT_ONCE = 16;

  private final FakeHeap heap = new FakeHeap();
  private final WorkingMemory memory = new WorkingMemory(heap);

  private static final class FakeHeap implements Heap {
    final AtomicLong allocated = new AtomicLong();
    volatile long bytesBetweenChecks = 1 << 24;
    volatile double live;
    volatile double garbage;

    @Override
    public long maxBytes() {
      return 1 << 30;
    }

    @Override
    public long allocatedBytes() {
      return allocated.addAndGet(bytesBetweenChecks);
    }

    @Override
    public double fullness() {
      return live + garbage;
    }

    @Override
    public void collect() {
      garbage = 0;
    }
  }

  @Test
  void onATightHeapLargeQuestionsTakeTurnsAndGetTheSameAnswer() {
    heap.live = 0.8;
    Phaser begun = new Phaser(AT_ONCE);
    AtomicInteger searching = new AtomicInteger();
    AtomicInteger mostSearching = new AtomicInteger();
    Diagnoser counting =
        new Diagnoser(
            (history, incident) -> {
              mostSearching.accumulateAndGet(searching.incrementAndGet(), Math::max);
              try {
                return new ReplayCauseFinder().find(history, incident);
              } finally {
                searching.decrementAndGet();
              }
            });
    AtomicInteger attempts = new AtomicInteger();

    List<Answer> answers =
        atOnce(
            () -> {
              History history = faulty();
              begun.arriveAndAwaitAdvance();
              return memory.answer(
                  () -> false,
                  () -> {
                    attempts.incrementAndGet();
                    return counting.why(history, QUESTION);
                  });
            });

    assertThat(attempts).hasValue(2 * AT_ONCE);
    assertThat(mostSearching).hasValue(1);
    assertThat(answers).containsOnly(why());
  }

  @Test
  void whileThereIsRoomNoneWaitsForAnother() {
    heap.live = 0.7;

    assertThat(allMeetAfterACheck()).hasSize(AT_ONCE);
  }

  @Test
  void norDoSmallQuestionsOnAFullHeap() {
    heap.live = 0.95;
    heap.bytesBetweenChecks = 1 << 10;

    assertThat(allMeetAfterACheck()).hasSize(AT_ONCE);
  }

  @Test
  void aSearchThatDoesNotFitAloneIsTooLarge() {
    Diagnoser filling =
        new Diagnoser(
            (history, incident) -> {
              heap.live = 0.95;
              try {
                return new ReplayCauseFinder().find(history, incident);
              } finally {
                heap.live = 0;
              }
            });

    Answer answer = memory.answer(() -> false, () -> filling.why(faulty(), QUESTION));

    assertThat(answer.causes()).isEmpty();
    assertThat(answer.missing()).extracting(Missing::reason).contains(Reason.TOO_LARGE);
  }

  @Test
  void garbageMakesNoQuestionTooLarge() {
    heap.garbage = 0.95;

    assertThat(memory.answer(() -> false, WorkingMemoryTest::why)).isEqualTo(why());
  }

  @Test
  void workEndsWhenItsCallerHasLeft() {
    assertThatThrownBy(() -> memory.answer(() -> true, WorkingMemoryTest::why))
        .isInstanceOf(CancellationException.class);
  }

  private List<Integer> allMeetAfterACheck() {
    Phaser meeting = new Phaser(AT_ONCE);
    return atOnce(
        () ->
            memory.answer(
                () -> false,
                () -> {
                  WorkingMemory.check();
                  return meeting.arriveAndAwaitAdvance();
                }));
  }

  private static <T> List<T> atOnce(Supplier<T> work) {
    try (var threads = Executors.newFixedThreadPool(AT_ONCE)) {
      return Stream.generate(() -> CompletableFuture.supplyAsync(work, threads))
          .limit(AT_ONCE)
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }

  private static Answer why() {
    return new Diagnoser().why(faulty(), QUESTION);
  }

  private static History faulty() {
    TinyFabric fabric = new TinyFabric().at(1);
    fabric.derive("tor-2", TinyFabric.deny(rack(2), 0), fabric.addLine(99));
    return fabric.through(60);
  }
}
