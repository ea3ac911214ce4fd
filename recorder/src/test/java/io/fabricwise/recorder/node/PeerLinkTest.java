package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.client.Channels;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.wire.peer.PeerMessage;
import io.fabricwise.wire.peer.Ping;
import io.fabricwise.wire.peer.Pong;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerLinkTest {
  @Test
  void aQueueThatIsFullOfDataStillTakesPings(@TempDir Path directory) throws IOException {
    ManagedChannel unused = Channels.open(LocalCluster.create(directory, 1), "recorder-0");
    PeerMessage data = PeerMessage.newBuilder().setMap(ByteString.copyFrom(new byte[9 << 20])).build();

    try (PeerLink link = new PeerLink("a", unused, Runnable::run, Link.STATE)) {
      assertThat(link.send(data) && link.send(data)).isTrue();
      assertThat(link.send(data)).isFalse();

      assertThat(link.send(PeerMessage.newBuilder().setPing(Ping.newBuilder()).build())).isTrue();
      assertThat(link.send(PeerMessage.newBuilder().setPong(Pong.newBuilder()).build())).isTrue();
    }
  }
}
