package io.fabricwise.client;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.fabricwise.client.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembersTest {
  @Test
  void aNodeThatNeverStartsAgainIsNotAwaitedForEver(@TempDir Path directory) throws IOException {
    Members members = new Members(LocalCluster.create(directory, 1), note -> {});

    assertThatIOException()
        .isThrownBy(() -> members.awaitBack("recorder-0", 1, Duration.ofMillis(100)))
        .withMessageContaining("recorder-0 has not started again");
  }
}
