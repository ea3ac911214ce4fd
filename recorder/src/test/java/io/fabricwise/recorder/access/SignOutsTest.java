package io.fabricwise.recorder.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignOutsTest {
  private static final Instant START = Instant.parse("2027-01-04T10:00:00.000001Z");

  @TempDir Path folder;
  private Instant now = START;

  private SignOuts start() throws IOException {
    return new SignOuts(folder.resolve("ended.json"), RevocationsTest::alone, () -> 0, () -> now);
  }

  private static Caller session(String serial, int second) {
    return new Caller(new Grant("ana", Role.READER, List.of()), serial, START.plusSeconds(second));
  }

  @Test
  void aSignOutEndsOneSessionAndOutlastsARestart() throws IOException {
    assertThat(start().end(session("a1", 2))).isTrue();

    assertThat(List.of(session("a1", 1), session("a1", 2), session("a1", 3), session("b2", 2)))
        .filteredOn(start()::contains)
        .containsExactly(session("a1", 2));
  }

  @Test
  void theListIsBoundedAndLetsNoSessionBackIn() throws IOException {
    SignOuts list = start();
    for (int second = 1; second <= 3 * SignOuts.MOST_OF_ONE; second++) {
      list.merge(Map.of("a1", List.of(START.plusSeconds(second))));
    }

    assertThat(list.merge(Map.of()).sessions().get("a1")).hasSize(SignOuts.MOST_OF_ONE);
    assertThat(list.contains(session("a1", 1))).isTrue();
    assertThat(list.contains(session("a1", 3 * SignOuts.MOST_OF_ONE + 1))).isFalse();
    now = START.plus(Duration.ofDays(2));
    assertThat(list.merge(Map.of()).sessions()).isEmpty();
  }
}
