package io.fabricwise.simulator.control.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EditQueueTest {
  private final EditQueue queue = new EditQueue();

  private void submit(int changes, Runnable work) {
    queue.add(changes, work);
    queue.runSome();
  }

  @Test
  void editsWaitForTheirTurnUnlessTooManyDo() {
    int[] made = {0};

    queue.add(5000, () -> made[0]++);
    assertThat(made[0]).isZero();
    queue.add(1, () -> made[0]++);

    assertThat(made[0]).isEqualTo(2);
  }

  @Test
  void anEditForABusyEngineIsLeftToTheThreadThatHasIt() throws InterruptedException {
    var entered = new Semaphore(0);
    var leave = new Semaphore(0);
    List<Thread> ranOn = new ArrayList<>();
    Runnable slow =
        () -> {
          entered.release();
          leave.acquireUninterruptibly();
        };
    Thread holder = Thread.ofPlatform().start(() -> submit(1, slow));
    entered.acquire();

    submit(1, () -> ranOn.add(Thread.currentThread()));
    assertThat(ranOn).isEmpty();
    leave.release();
    holder.join();

    assertThat(ranOn).containsExactly(holder);
  }

  @Test
  void everyEditRunsOnceAndAlone() {
    int[] made = {0};

    IntStream.range(0, 100_000).parallel().forEach(_ -> submit(1000, () -> made[0]++));

    assertThat(made[0]).isEqualTo(100_000);
  }
}
