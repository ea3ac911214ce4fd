package io.fabricwise.rules.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ProgressTest {
  @Test
  void aStatementNeverPassesHeldWorkRepeatsOrGoesBack() {
    var progress = new Progress();
    var released = new AtomicBoolean();
    progress.committed(10, () -> true);
    progress.committed(20, released::get);
    progress.committed(30, () -> true);

    assertThat(progress.statement().map(sent -> sent.number("through"))).contains(10L);
    assertThat(progress.statement()).isEmpty();
    released.set(true);
    assertThat(progress.statement().map(sent -> sent.number("through"))).contains(30L);
    progress.committed(25, () -> true);
    assertThat(progress.statement()).isEmpty();
  }
}
