package io.fabricwise.recorder.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Times;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestTest {
  @ParameterizedTest
  @ValueSource(longs = {Times.SECOND, Times.MILLISECOND, 1})
  void aRestoreLeavesOutWhatWasNumberedByTheClockSinceTheBackup(long unit) {
    Instant takenAt = Instant.parse("2026-01-01T00:00:00Z");
    long lostAt = Times.of(takenAt) + Times.HOUR;
    Manifest backup = new Manifest("source", takenAt, List.of(), List.of());

    assertThat(backup.origin(lostAt + Times.SECOND).leastIncarnation())
        .isGreaterThan(lostAt / unit);
  }
}
