package io.fabricwise.recorder.upkeep;

import java.net.InetAddress;
import java.io.IOException;
import java.util.Map;
import java.time.Duration;
import io.fabricwise.model.StreamKind;
import java.net.ServerSocket;
import io.fabricwise.model.StreamId;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.net.http.HttpClient;

class NodesTest {
@Test void aCallWhoseReplyIsLostEndsThoughTheNodeIsUp() throws IOException {
try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress()); HttpClient http = HttpClient.newHttpClient()) {
URI url = URI.create("http://127.0.0.1:" + silent.getLocalPort() + Nodes.PATH);

assertThatThrownBy(() -> Nodes.ask(http, url, new Call.Cutoffs(), () -> true, Duration.ofSeconds(1))).hasMessageContaining("has stopped answering");
http.shutdownNow();
}
}

@Test void theSweepOfAVeryLongStreamCanBeRead() throws IOException {
RecordSet doomed = new RecordSet();
for (long needed = 1; needed < 130_000_000; needed += 30) { doomed.addRange(new StreamId("routing", 1, StreamKind.STATE), needed + 1, needed + 30); }
byte[] call = Nodes.JSON.writeValueAsBytes(new Call.Sweep(doomed, Map.of()));

assertThat(((Call.Sweep) Nodes.JSON.readValue(call, Call.class)).records().size()).isEqualTo(doomed.size());
}
}
