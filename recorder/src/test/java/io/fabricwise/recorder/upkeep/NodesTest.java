package io.fabricwise.recorder.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodesTest {
  @Test
  void aCallWhoseReplyIsLostEndsThoughTheNodeIsUp() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        HttpClient http = HttpClient.newHttpClient()) {
      URI url = URI.create("http://127.0.0.1:" + silent.getLocalPort() + Nodes.PATH);

      assertThatThrownBy(
              () -> Nodes.ask(http, url, new Call.Progress(), () -> true, Duration.ofSeconds(1)))
          .hasMessageContaining("has stopped answering");
      http.shutdownNow();
    }
  }

  @Test
  void theSweepOfAVeryLongStreamCanBeRead() throws IOException {
    RecordSet doomed = new RecordSet();
    for (long needed = 1; needed < 130_000_000; needed += 30) {
      doomed.addRange(new StreamId("routing", 1, StreamKind.STATE), needed + 1, needed + 30);
    }
    byte[] call = Nodes.JSON.writeValueAsBytes(new Call.Sweep(1, doomed, Map.of()));

    assertThat(((Call.Sweep) Nodes.JSON.readValue(call, Call.class)).records().size())
        .isEqualTo(doomed.size());
  }
}
