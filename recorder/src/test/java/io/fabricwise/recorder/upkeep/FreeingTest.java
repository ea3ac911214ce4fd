package io.fabricwise.recorder.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.client.Config;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreeingTest {
  @TempDir Path folder;
  private Ageing ageing;

  /** Each spares one stream to keep the floor, and they may choose different ones. */
  @Test
  void aSweepChoosesNoStreamsToFreeWhileAgeingIsFreeingSome() throws Exception {
    try (SweepRig rig = new SweepRig(folder, "a")) {
      for (int run = 1; run <= 8; run++) {
        Tuple policy = Tuple.of("policy", Map.of(), Map.of("run", run));
        rig.record(
            new StateRecord(
                new RecordId("app", run, 1),
                run * Times.DAY,
                Op.INSERT,
                policy,
                "",
                List.of(),
                null));
      }
      rig.sweep();
      FutureTask<Void> sweep =
          new FutureTask<>(
              () -> {
                ageing.freeUncited(new RecordSet());
                return null;
              });
      Thread first = Thread.currentThread();
      Thread second = new Thread(sweep);
      List<Thread> freed = new CopyOnWriteArrayList<>();
      ageing =
          new Ageing(
              rig.node("a").disk.store,
              Config.DEFAULTS.overlaid("min_stay = 0s").retention(),
              rig.streamsOf(List.of("a")),
              spent -> {
                if (spent.isEmpty()) {
                  return;
                }
                if (first.equals(Thread.currentThread())) {
                  second.start();
                  await()
                      .atMost(Duration.ofSeconds(90))
                      .until(() -> sweep.isDone() || waitsFor(second, first));
                }
                freed.add(Thread.currentThread());
              });

      ageing.step();
      sweep.get();

      assertThat(freed).containsExactly(first, second);
    }
  }

  private static boolean waitsFor(Thread waiter, Thread owner) {
    var info = ManagementFactory.getThreadMXBean().getThreadInfo(waiter.threadId());
    return info != null && info.getLockOwnerId() == owner.threadId();
  }
}
