package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.micros;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.RecordedState;
import io.fabricwise.model.history.KeyFilter;
import org.junit.jupiter.api.Test;

class GroundsTest {
  @Test
  void entriesCountAlsoIfTheyWereReadEarlier() {
    BatchedReads reads = new BatchedReads(new TinyFabric().through(9));
    RecordedState state = new RecordedState(reads, micros(5), null);
    Query routes = new Query("tor-0", "route", KeyFilter.ALL);

    assertThat(reads.complete(() -> state.select(routes))).isNotEmpty();
    assertThat(reads.grounds().keys()).doesNotContain(routes);
    var _ = reads.grounds().withEntries(() -> state.select(routes));

    assertThat(reads.grounds().keys()).contains(routes);
  }
}
