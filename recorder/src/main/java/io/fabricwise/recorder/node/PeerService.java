package io.fabricwise.recorder.node;

import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.streams.LoopQueue.Precedence;
import io.fabricwise.recorder.streams.member.StreamNode;
import io.fabricwise.recorder.streams.replica.FlatBatches;
import io.fabricwise.wire.peer.Envelope;
import io.fabricwise.wire.peer.PeerMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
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
    AtomicBoolean ofPackets = new AtomicBoolean();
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
          ofPackets,
          () -> {
            if (waiting.decrementAndGet() == WINDOW / 2) {
              call.thread().execute(readOn);
            }
          });
    };
  }

  /** A link keeps its order, so once it has brought packets, all that it brings waits with them. */
  private void pass(Envelope envelope, AtomicBoolean ofPackets, Runnable handled) {
    String from = envelope.getFrom();
    List<PeerMessage> messages = new ArrayList<>(envelope.getMessagesList());
    messages.removeIf(each -> !node.isWellFormed(from, each));
    List<PeerMessage> votes = messages.stream().filter(PeerMessage::hasVotes).toList();
    if (!votes.isEmpty()) {
      messages.removeIf(PeerMessage::hasVotes);
      loop.execute(
          Precedence.PROMPT, () -> votes.forEach(each -> node.receiveWellFormed(from, each)));
    }
    boolean pings = !messages.isEmpty();
    boolean repair = pings;
    for (PeerMessage message : messages) {
      pings &= message.hasPing() || message.hasPong();
      repair &= message.hasFetch() || message.hasCopies() || message.getHeads().getTrustCount() > 0;
      if (!ofPackets.get() && message.hasPropose()) {
        ofPackets.set(new FlatBatches(message.getPropose()).kind(0) == StreamKind.PACKETS);
      }
    }
    Precedence ofRounds = ofPackets.get() ? Precedence.PACKETS : Precedence.ORDINARY;
    loop.execute(
        pings ? Precedence.FIRST : repair ? Precedence.COPIES : ofRounds,
        () -> {
          messages.forEach(each -> node.receiveWellFormed(from, each));
          handled.run();
        });
  }
}
