package io.fabricwise.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.WholePast;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ExportedPastsTest {
  private static final int RESTARTS = 1_000;

  /** Every read of the device does this. */
  @Test
  void theWorkGrowsOnlyWithTheNumberOfIncarnations() {
    List<Long> numbers = LongStream.rangeClosed(1, RESTARTS).boxed().toList();
    AtomicInteger visits = new AtomicInteger();
    List<Coverage.Life> lives =
        Lists.transform(
            numbers,
            n -> {
              visits.incrementAndGet();
              return new Coverage.Life(n, 100 * n, 100 * n + 99, 2);
            });
    List<GapSummary.Event> leftOut = numbers.stream().map(ExportedPastsTest::lostFrom).toList();

    List<WholePast> pasts = ExportedPasts.forgotten(lives, leftOut, 0, Forgotten.NOTHING).spared();

    long last = 100 * RESTARTS;
    assertThat(pasts).hasSize(WholePast.MOST).endsWith(new WholePast(last - 79, last + 9, 1));
    assertThat(visits).hasValueLessThan(20 * RESTARTS);
  }

  private static GapSummary.Event lostFrom(long incarnation) {
    long from = 100 * incarnation + 10;
    return new GapSummary.Event(
        new RecordId("app", incarnation, 2), from, StreamKind.STATE, from, from + 10, true);
  }
}
