package io.fabricwise.diagnosis.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.MemoryHistory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What one search for causes may read and compute. */
class ReadLimitsTest {
  private final BatchedReads reads = new BatchedReads(new MemoryHistory());

  @Test
  void sixtyThousandReads() {
    List<RecordId> ids =
        LongStream.rangeClosed(1, 60_000).mapToObj(seq -> new RecordId("app", 1, seq)).toList();
    reads.<RecordId>completeEach(ids, reads::lookup);

    assertThat(reads.lookup(ids.getLast())).isInstanceOf(Lookup.Missing.class);
    assertThatThrownBy(() -> reads.complete(() -> reads.lookup(new RecordId("app", 2, 1))))
        .isInstanceOf(BatchedReads.TooLarge.class);
  }

  @Test
  void twentyMillionSteps() {
    reads.spend(20_000_000);

    assertThatThrownBy(() -> reads.spend(1)).isInstanceOf(BatchedReads.TooLarge.class);
  }

  @Test
  void oneMinute() {
    AtomicLong nanos = new AtomicLong();
    BatchedReads timed =
        new BatchedReads(
            new MemoryHistory(),
            new Ticker() {
              @Override
              public long read() {
                return nanos.get();
              }
            });
    nanos.set(Duration.ofSeconds(60).toNanos());
    timed.spend(1_000);

    nanos.incrementAndGet();
    assertThatThrownBy(() -> timed.spend(1_000)).isInstanceOf(BatchedReads.TooLarge.class);
  }

  @Test
  void aSearchEndsWhenItsThreadIsInterrupted() {
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> reads.spend(1)).isInstanceOf(CancellationException.class);
    } finally {
      Thread.interrupted();
    }
  }
}
