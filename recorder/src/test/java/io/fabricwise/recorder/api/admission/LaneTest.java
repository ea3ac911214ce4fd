package io.fabricwise.recorder.api.admission;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fabricwise.diagnosis.memory.Cost;
import io.fabricwise.diagnosis.memory.Heap;
import io.fabricwise.diagnosis.memory.WorkingMemory;
import io.fabricwise.recorder.streams.Overloads;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** C6800. One cheap question at once, and one costly. Time stands still unless a test moves it. */
class LaneTest {
  private volatile long now;
  private volatile double fullness;
  private final AtomicLong allocated = new AtomicLong();
  private final Admission cheapOnes = oneAtOnce(Work.QUESTIONS);
  private final Admission costlyOnes = oneAtOnce(Work.COSTLY_QUESTIONS);
  private final Semaphore provedCostly = new Semaphore(0);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Lane lane =
      new Lane(
          cheapOnes::enter,
          request -> {
            CompletableFuture<Turn> turn = costlyOnes.enter(request);
            provedCostly.release();
            return turn;
          },
          threads);
  private final CountDownLatch costlyWork = new CountDownLatch(1);
  private final AtomicInteger attempts = new AtomicInteger();
  private final Semaphore attemptsEnded = new Semaphore(0);
  private final WorkingMemory memory =
      new WorkingMemory(
          new Heap() {
            @Override
            public long maxBytes() {
              return 1 << 30;
            }

            @Override
            public long allocatedBytes() {
              return allocated.get();
            }

            @Override
            public double fullness() {
              return fullness;
            }

            @Override
            public void collect() {}
          });

  @AfterEach
  void close() {
    costlyWork.countDown();
    threads.close();
  }

  @Test
  void aCheapQuestionIsAnsweredWhileCostlyOnesRunAndWait() {
    List<CompletableFuture<String>> costly = askCostly(5);

    assertThat(ask(() -> "cheap").join()).isEqualTo("cheap");
    assertThat(costly).noneMatch(CompletableFuture::isDone);
    assertThat(costlyOnes.running()).isEqualTo(1);
  }

  @Test
  void thoseThatWaitLoseNoWork() {
    List<CompletableFuture<String>> costly = askCostly(5);
    costlyWork.countDown();

    assertThat(costly).map(CompletableFuture::join).containsOnly("costly");
    assertThat(attempts).hasValue(5);
    assertThat(cheapOnes.running() + costlyOnes.running()).isZero();
  }

  @Test
  void whenManyWaitTheRestLetGoOfTheirThreadsAndStartAgain() {
    int count = 1 + Work.MOST_RESTING + 3;
    List<CompletableFuture<String>> costly = askCostly(count);
    attemptsEnded.acquireUninterruptibly(3);
    costlyWork.countDown();

    assertThat(costly).map(CompletableFuture::join).containsOnly("costly");
    assertThat(attempts).hasValue(count + 3);
    assertThat(cheapOnes.running() + costlyOnes.running()).isZero();
  }

  @Test
  void soDoAllOnceTheHeapIsTight() {
    List<CompletableFuture<String>> costly = askCostly(3);
    fullness = 0.8;
    attemptsEnded.acquireUninterruptibly(2);
    costlyWork.countDown();

    assertThat(costly).map(CompletableFuture::join).containsOnly("costly");
    assertThat(attempts).hasValue(5);
  }

  @Test
  void oneThatNeedsATightHeapToItselfHoldsUpNoCheapOne() {
    fullness = 0.8;
    CompletableFuture<String> large =
        ask(
            () -> {
              allocated.addAndGet(16 << 20);
              WorkingMemory.check();
              Uninterruptibles.awaitUninterruptibly(costlyWork);
              return "large";
            });

    assertThat(ask(() -> "cheap").join()).isEqualTo("cheap");
    costlyWork.countDown();
    assertThat(large.join()).isEqualTo("large");
  }

  @Test
  void oneThatWaitsTooLongIsRefused() {
    List<CompletableFuture<String>> costly = askCostly(2);
    now = 11 * SECOND;
    costlyOnes.tick();

    assertThat(costly.getLast().join()).isEqualTo("busy");
    assertThat(cheapOnes.running()).isZero();
  }

  /** Returns when each has come to the queue of costly questions. */
  private List<CompletableFuture<String>> askCostly(int count) {
    return Stream.generate(
            () -> {
              CompletableFuture<String> answer = ask(this::costlyAttempt);
              provedCostly.acquireUninterruptibly();
              return answer;
            })
        .limit(count)
        .toList();
  }

  private String costlyAttempt() {
    attempts.incrementAndGet();
    try {
      Cost.beforeReads(Cost.CHEAP_READS + 1);
      Uninterruptibles.awaitUninterruptibly(costlyWork);
      return "costly";
    } finally {
      attemptsEnded.release();
    }
  }

  private CompletableFuture<String> ask(Supplier<String> question) {
    return lane.run(
        new Request("people", now, 0, false, () -> false),
        () -> memory.answer(() -> false, question),
        _ -> "busy");
  }

  private Admission oneAtOnce(Work work) {
    return new Admission(work, () -> 1, () -> Strain.NONE, () -> now, new Overloads());
  }
}
