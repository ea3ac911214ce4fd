package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.recorder.cluster.KnownMap;
import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.wire.peer.Envelope;
import io.fabricwise.wire.peer.PeerGrpc;
import io.fabricwise.wire.peer.PeerMessage;
import io.fabricwise.wire.peer.Ping;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real links to a peer that reads one envelope of each. */
class PeerLinksTest {
  private static final String SELF = "recorder-0";
  private static final String PEER = "recorder-1";

  private final List<PeerMessage> received = new CopyOnWriteArrayList<>();

  @Test
  void aPingPassesLinksThatAreFull(@TempDir Path directory) throws IOException {
    ClusterFolder folder = LocalCluster.create(directory, 2);
    PeerMessage bulk =
        PeerMessage.newBuilder().setMap(ByteString.copyFrom(new byte[1 << 20])).build();
    PeerMessage ping = PeerMessage.newBuilder().setPing(Ping.newBuilder().setRun(7)).build();
    List<Link> others = List.of(Link.STATE, Link.PACKETS, Link.REPAIR);
    var known = new KnownMap(folder.map(), _ -> {});

    try (var _ = stalledPeer(folder.asNode(PEER));
        var links = new PeerLinks(folder.asNode(SELF), SELF, known)) {
      others.forEach(link -> links.send(PEER, link, bulk));
      turnUntil(links, () -> received.size() == others.size());
      for (Link link : others) {
        turnUntil(links, () -> !links.send(PEER, link, bulk));
      }

      assertThat(links.send(PEER, Link.PINGS, ping)).isTrue();

      turnUntil(links, () -> received.contains(ping));
      assertThat(received).hasSize(others.size() + 1);
    }
  }

  @Test
  void aPeerThatClosesALinkHasHungUpUntilItRefusesTheNext(@TempDir Path directory)
      throws IOException {
    ClusterFolder folder = LocalCluster.create(directory, 2);
    PeerMessage ping = PeerMessage.newBuilder().setPing(Ping.newBuilder().setRun(7)).build();

    try (var links =
        new PeerLinks(folder.asNode(SELF), SELF, new KnownMap(folder.map(), _ -> {}))) {
      try (var _ = stalledPeer(folder.asNode(PEER))) {
        links.send(PEER, Link.PINGS, ping);
        turnUntil(links, () -> received.contains(ping));
        assertThat(links.hasHungUp(PEER)).isFalse();
      }

      turnUntil(links, () -> links.hasHungUp(PEER));
      turnUntil(links, () -> !links.hasHungUp(PEER));
    }
  }

  /** C7240. */
  @Test
  void orUntilItAnswersALaterPing(@TempDir Path directory) throws IOException {
    ClusterFolder folder = LocalCluster.create(directory, 2);
    PeerMessage ping = PeerMessage.newBuilder().setPing(Ping.newBuilder().setSentAt(7)).build();

    try (var links =
        new PeerLinks(folder.asNode(SELF), SELF, new KnownMap(folder.map(), _ -> {}))) {
      try (var _ = stalledPeer(folder.asNode(PEER))) {
        links.send(PEER, Link.PINGS, ping);
        turnUntil(links, () -> received.contains(ping));
      }
      turnUntil(links, () -> links.hasHungUp(PEER));

      links.answered(PEER, 7);
      assertThat(links.hasHungUp(PEER)).isTrue();
      links.answered(PEER, 8);
      assertThat(links.hasHungUp(PEER)).isFalse();
    }
  }

  private static void turnUntil(PeerLinks links, BooleanSupplier done) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              links.tick(List.of());
              links.flush();
              return done.getAsBoolean();
            });
  }

  private Server stalledPeer(ClusterFolder folder) throws IOException {
    Credential credential = Credential.read(folder.credential());
    ServerBuilder builder =
        Server.builder()
            .port(
                new InetSocketAddress(LocalCluster.HOST, folder.node(PEER).port()),
                SessionProtocol.HTTPS)
            .tls(TlsKeyPair.of(credential.key(), credential.certificate()))
            .service(
                "/" + PeerGrpc.getSendMethod().getFullMethodName(),
                (context, _) ->
                    DirectCall.accept(
                        context, context.eventLoop().withoutContext(), this::readOne));
    DirectCall.allowOn(builder);
    Server server = builder.build();
    server.start().join();
    return server;
  }

  private DirectCall.Receiver readOne(DirectCall call) {
    return message -> {
      call.setReading(false);
      received.addAll(Envelope.parseFrom(message).getMessagesList());
    };
  }
}
