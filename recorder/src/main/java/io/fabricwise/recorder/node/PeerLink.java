package io.fabricwise.recorder.node;

import static io.fabricwise.model.Times.MILLISECOND;

import io.fabricwise.wire.peer.Closed;
import io.fabricwise.wire.peer.Envelope;
import io.fabricwise.wire.peer.PeerGrpc;
import io.fabricwise.wire.peer.PeerMessage;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one peer, with a bounded queue in front. Confined to the loop, which it never
 * blocks: what the peer does not take is dropped, and made up for by catching up.
 *
 * <p>An envelope costs two wake-ups and a system call at each end, however little it holds. So the
 * messages of rounds wait until the last envelope is {@code spacing} old, and go together.
 */
final class PeerLink implements AutoCloseable {
  static final int VERSION = 1;

  private static final int QUEUE_BYTES = 16 << 20;
  private static final int ENVELOPE_BYTES = 1 << 20;
  private static final long RETRY = 50 * MILLISECOND;

  private final String self;
  private final ManagedChannel channel;
  private final Executor loop;
  private final long spacingNanos;
  private final ArrayDeque<PeerMessage> queue = new ArrayDeque<>();
  private long queuedBytes;
  private boolean urgent;
  private long nextEnvelopeAt = System.nanoTime();
  private @Nullable Call call;
  private long retryAt = Long.MIN_VALUE;

  PeerLink(String self, ManagedChannel channel, Executor loop, Duration spacing) {
    spacingNanos = spacing.toNanos();
    this.self = self;
    this.channel = channel;
    this.loop = loop;
  }

  boolean send(PeerMessage message) {
    if (queuedBytes >= QUEUE_BYTES) {
      return false;
    }
    queue.add(message);
    queuedBytes += message.getSerializedSize();
    urgent |= !(message.hasPropose() || message.hasVotes() || message.hasConfirm());
    return true;
  }

  /** Keeps the connection open, so that the first message finds it ready. */
  void tick(long now) {
    if (call == null && now >= retryAt) {
      retryAt = now + RETRY;
      channel.resetConnectBackoff();
      call = new Call();
      PeerGrpc.newStub(channel).send(call);
    }
  }

  /**
   * Writes what is due, as far as the peer's window allows. Returns the nanoseconds until more is.
   */
  long flush(long nanos) {
    if (queue.isEmpty()) {
      return Long.MAX_VALUE;
    } else if (!urgent && queuedBytes < ENVELOPE_BYTES && nextEnvelopeAt - nanos > 0) {
      return nextEnvelopeAt - nanos;
    }
    ClientCallStreamObserver<Envelope> out = call == null ? null : call.out;
    while (out != null && !queue.isEmpty() && out.isReady()) {
      Envelope.Builder envelope = Envelope.newBuilder().setVersion(VERSION).setFrom(self);
      for (long stop = queuedBytes - ENVELOPE_BYTES; !queue.isEmpty() && queuedBytes > stop; ) {
        queuedBytes -= queue.getFirst().getSerializedSize();
        envelope.addMessages(queue.removeFirst());
      }
      out.onNext(envelope.build());
      nextEnvelopeAt = nanos + spacingNanos;
    }
    urgent &= !queue.isEmpty();
    return Long.MAX_VALUE;
  }

  /** Starts a new connection. A machine that lost power never closes the old one. */
  void reconnect() {
    if (call != null && call.out != null) {
      call.out.cancel("the peer does not answer", null);
    }
    drop();
    channel.enterIdle();
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  private void drop() {
    call = null;
    queue.clear();
    queuedBytes = 0;
  }

  private final class Call implements ClientResponseObserver<Envelope, Closed> {
    @Nullable ClientCallStreamObserver<Envelope> out;

    @Override
    public void beforeStart(ClientCallStreamObserver<Envelope> stream) {
      out = stream;
      // The loop flushes after every task.
      stream.setOnReadyHandler(() -> loop.execute(() -> {}));
    }

    @Override
    public void onNext(Closed closed) {}

    @Override
    public void onError(Throwable error) {
      onCompleted();
    }

    @Override
    public void onCompleted() {
      loop.execute(
          () -> {
            if (equals(call)) {
              drop();
            }
          });
    }
  }
}
