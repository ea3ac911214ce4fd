package io.fabricwise.agent;

import static io.fabricwise.model.Checks.check;

import io.fabricwise.model.StreamKind;
import java.util.List;

/** The three streams that a device writes under one claim. */
final class Incarnation {
  /** In the order of {@link StreamKind}. */
  final List<Outbox> outboxes;

  final StateWriter state;
  final CountsWriter counts;
  final PacketWriter packets;

  Incarnation(List<Outbox> outboxes, Shared shared, Budget remembering) {
    this.outboxes = outboxes;
    state = new StateWriter(outboxes.get(0), shared, remembering);
    counts = new CountsWriter(new BlockStream(outboxes.get(1), state, shared), shared);
    packets = new PacketWriter(new BlockStream(outboxes.get(2), state, shared), shared);
    if (number() > 1) {
      state.beginAgain();
      counts.missUntil(outboxes.get(0).began);
    }
  }

  long number() {
    return outboxes.get(0).id.incarnation();
  }

  boolean isStopped() {
    return outboxes.get(0).isStopped()
        || outboxes.get(1).isStopped()
        || outboxes.get(2).isStopped();
  }

  /** Whether the cluster has lost acknowledged entries, so that no more can follow them. */
  boolean isLost() {
    return outboxes.get(0).isLost() || outboxes.get(1).isLost() || outboxes.get(2).isLost();
  }

  /** Whether the spool has lost changes. Only a new incarnation makes the state known again. */
  boolean isDamaged() {
    return outboxes.get(0).isDamaged();
  }

  /** For one that has a successor, whose gaps cover whatever a slow call still writes here. */
  boolean retireIfFinished() {
    boolean finished = outboxes.stream().allMatch(Outbox::isFinished);
    if (finished) {
      outboxes.forEach(Outbox::retire);
    }
    return finished;
  }

  void stop(String why) {
    outboxes.forEach(outbox -> outbox.stop(why));
    state.forgetMissed();
  }

  /** Writes the blocks that are due, restates, and moves the marks. */
  void tend(long now, long watermark, Device.Seal seal) {
    try {
      state.tend(now);
      counts.tend(now, watermark, seal == Device.Seal.EVERYTHING);
      packets.tend(now, watermark, seal != Device.Seal.WHAT_IS_DUE);
    } catch (RefusedException e) {
      check(isStopped(), "a running device refused its own record: %s", e);
    }
    if (isStopped()) {
      // One stream that stops takes the others with it, so that the device is seen to be lagging.
      stop("one of its streams has stopped");
    }
  }

  /** Whether a gap has left work for a later {@link #tend}. */
  boolean isMakingGood() {
    return !isStopped()
        && !isLost()
        && (state.isRestating() || counts.isMarkWaiting() || packets.isMarkWaiting());
  }
}
