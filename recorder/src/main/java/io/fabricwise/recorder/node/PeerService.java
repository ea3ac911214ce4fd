package io.fabricwise.recorder.node;

import io.fabricwise.recorder.streams.member.StreamNode;
import io.fabricwise.wire.peer.Envelope;
import io.fabricwise.wire.peer.PeerMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes the peers' messages to the loop, and reads no further ahead than a few envelopes. */
final class PeerService {
  private static final int WINDOW = 8;
  private static final String OTHER_VERSION = "this recorder speaks version " + PeerLink.VERSION;

  private final StreamNode node;
  private final Loop loop;

  PeerService(StreamNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  DirectCall.Receiver accept(DirectCall call) {
    var parser = new SlicingParser<>(Envelope.parser());
    AtomicInteger waiting = new AtomicInteger();
    Runnable readOn = () -> call.setReading(waiting.get() < WINDOW);
    return message -> {
      Envelope envelope = parser.parse(message);
      if (envelope.getVersion() != PeerLink.VERSION) {
        throw new IOException(OTHER_VERSION);
      }
      waiting.incrementAndGet();
      readOn.run();
      pass(
          envelope,
          () -> {
            if (waiting.decrementAndGet() == WINDOW / 2) {
              call.thread().execute(readOn);
            }
          });
    };
  }

  private void pass(Envelope envelope, Runnable handled) {
    String from = envelope.getFrom();
    List<PeerMessage> messages = new ArrayList<>(envelope.getMessagesList());
    messages.removeIf(each -> !node.isWellFormed(from, each));
    boolean pings = !messages.isEmpty();
    for (PeerMessage message : messages) {
      pings &= message.hasPing() || message.hasPong();
    }
    Executor queue = pings ? loop::executeFirst : loop;
    queue.execute(
        () -> {
          messages.forEach(each -> node.receiveWellFormed(from, each));
          handled.run();
        });
  }
}
