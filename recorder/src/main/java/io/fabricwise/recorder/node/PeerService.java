package io.fabricwise.recorder.node;

import io.fabricwise.recorder.streams.member.StreamNode;
import io.fabricwise.wire.peer.Closed;
import io.fabricwise.wire.peer.Envelope;
import io.fabricwise.wire.peer.PeerGrpc;
import io.fabricwise.wire.peer.PeerMessage;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.Executor;

/** Passes the peers' messages to the loop, and reads no further ahead than a few envelopes. */
final class PeerService extends PeerGrpc.PeerImplBase {
  private static final int WINDOW = 8;

  private final StreamNode node;
  private final Loop loop;

  PeerService(StreamNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  @Override
  public StreamObserver<Envelope> send(StreamObserver<Closed> closed) {
    ServerCallStreamObserver<Closed> call = (ServerCallStreamObserver<Closed>) closed;
    call.disableAutoRequest();
    call.setOnCancelHandler(() -> {});
    call.request(WINDOW);
    return new StreamObserver<>() {
      // On the loop. Asking for more wakes a network thread, so it is done in halves.
      private int handled;

      @Override
      public void onNext(Envelope envelope) {
        if (envelope.getVersion() != PeerLink.VERSION) {
          String problem = "this recorder speaks version " + PeerLink.VERSION;
          call.onError(Status.UNIMPLEMENTED.withDescription(problem).asException());
          return;
        }
        String from = envelope.getFrom();
        List<PeerMessage> messages =
            envelope.getMessagesList().stream()
                .filter(each -> node.isWellFormed(from, each))
                .toList();
        boolean pings =
            !messages.isEmpty()
                && messages.stream().allMatch(each -> each.hasPing() || each.hasPong());
        Executor queue = pings ? loop::executeFirst : loop;
        queue.execute(
            () -> {
              messages.forEach(each -> node.receiveWellFormed(from, each));
              if (++handled == WINDOW / 2) {
                handled = 0;
                call.request(WINDOW / 2);
              }
            });
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {
        call.onNext(Closed.getDefaultInstance());
        call.onCompleted();
      }
    };
  }
}
