package io.fabricwise.recorder.streams.rounds;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.streams.Host;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Does for a frame from inside the node what an agent does: sends it again while it is busy. */
public final class Resender {
  private static final long PATIENCE = 5 * SECOND;
  private static final long FIRST_PAUSE = 10 * MILLISECOND;
  private static final long MAX_WAITING_BYTES = 32 << 20;

  private record Attempt(Frame frame, Consumer<FrameReply> done, long startedAt, long pause) {}

  private record Waiting(Attempt attempt, long dueAt) {}

  private final Host host;
  private final Intake intake;
  private final List<Waiting> waiting = new ArrayList<>();
  private long waitingBytes;

  public Resender(Host host, Intake intake) {
    this.host = host;
    this.intake = intake;
  }

  /** Safe on any thread. */
  public void append(Frame frame, Consumer<FrameReply> done) {
    send(new Attempt(frame, done, host.now(), FIRST_PAUSE));
  }

  public void tick() {
    for (Iterator<Waiting> all = waiting.iterator(); all.hasNext(); ) {
      Waiting next = all.next();
      if (next.dueAt() <= host.now()) {
        all.remove();
        waitingBytes -= next.attempt().frame().getSerializedSize();
        host.reader().execute(() -> send(next.attempt()));
      }
    }
  }

  // The caller hears on the loop, after the confirmation, so it can read what it has written.
  private void send(Attempt attempt) {
    intake.take(
        attempt.frame(),
        attempt.startedAt(),
        reply -> host.loop().execute(() -> onReply(attempt, reply)));
  }

  private void onReply(Attempt attempt, FrameReply reply) {
    boolean busy =
        reply.getRefusalsList().stream().anyMatch(each -> each.getWhy() == Refusal.Why.WHY_BUSY);
    if (!busy
        || host.now() + attempt.pause() - attempt.startedAt() > PATIENCE
        || waitingBytes > MAX_WAITING_BYTES) {
      attempt.done().accept(reply);
      return;
    }
    waitingBytes += attempt.frame().getSerializedSize();
    long nextPause = Math.min(2 * attempt.pause(), SECOND / 4);
    waiting.add(
        new Waiting(
            new Attempt(attempt.frame(), attempt.done(), attempt.startedAt(), nextPause),
            host.now() + attempt.pause()));
  }
}
