package io.fabricwise.recorder.node;

import static java.util.Objects.requireNonNull;

import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.DirectLink;
import io.fabricwise.client.LinkThreads;
import io.fabricwise.client.access.Tls;
import io.fabricwise.recorder.streams.replica.FlatBatches;
import io.fabricwise.wire.peer.Closed;
import io.fabricwise.wire.peer.Envelope;
import io.fabricwise.wire.peer.PeerGrpc;
import io.fabricwise.wire.peer.PeerMessage;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One connection to a peer, until it ends. The loop looks at it on each of its turns. */
sealed interface PeerCall {
  enum State {
    /** Connecting, or the peer has yet to take what was written. */
    WAITING,
    READY,
    /** It has ended, because the peer is of a release without direct links. */
    NEEDS_GRPC,
    ENDED
  }

  State state();

  void write(Envelope envelope);

  void close();

  final class Direct implements PeerCall, DirectLink.Listener {
    private static final int WINDOW_BYTES = 4 << 20;

    private final DirectLink<Envelope> link;
    private volatile @Nullable State end;

    Direct(ClusterFolder.Node peer, Tls tls, LinkThreads threads) {
      String method = PeerGrpc.getSendMethod().getFullMethodName();
      link = new DirectLink<>(peer, tls, method, Map.of(), threads, this);
    }

    @Override
    public State state() {
      State ended = end;
      if (ended != null) {
        return ended;
      }
      return link.isOpen() && link.unsentBytes() < WINDOW_BYTES ? State.READY : State.WAITING;
    }

    @Override
    public void write(Envelope envelope) {
      link.send(envelope);
    }

    @Override
    public void close() {
      link.close();
    }

    @Override
    public void onMessage(byte[] message, String serial) {}

    @Override
    public void onUnsupported() {
      end = State.NEEDS_GRPC;
    }

    @Override
    public void onClosed(@Nullable Throwable cause) {
      end = State.ENDED;
    }
  }

  final class Grpc implements PeerCall, ClientResponseObserver<Envelope, Closed> {
    private final ManagedChannel channel;
    private @Nullable ClientCallStreamObserver<Envelope> out;
    private volatile boolean ended;

    Grpc(ClusterFolder.Node peer, Tls tls) {
      channel = Channels.to(peer.host(), peer.port(), tls).build();
      PeerGrpc.newStub(channel).send(this);
    }

    @Override
    public State state() {
      if (ended) {
        return State.ENDED;
      }
      return requireNonNull(out).isReady() ? State.READY : State.WAITING;
    }

    @Override
    public void write(Envelope envelope) {
      Envelope.Builder plain = envelope.toBuilder();
      for (PeerMessage.Builder message : plain.getMessagesBuilderList()) {
        if (message.hasPropose()) {
          message.setPropose(FlatBatches.unpacked(message.getPropose()));
        }
      }
      requireNonNull(out).onNext(plain.build());
    }

    @Override
    public void close() {
      channel.shutdownNow();
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<Envelope> stream) {
      out = stream;
    }

    @Override
    public void onNext(Closed closed) {}

    @Override
    public void onError(Throwable error) {
      ended = true;
    }

    @Override
    public void onCompleted() {
      ended = true;
    }
  }
}
