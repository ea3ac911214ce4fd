package io.fabricwise.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Records what damage has cost the counts and packets that an earlier process spooled, so that
 * their marks can go on past it. That process's state stream has ended, so the gap's record goes in
 * that of the device's present incarnation, if this process opens one. Safe for many threads.
 */
final class LeftoverGaps {
  private final List<Watched> streams = new ArrayList<>();

  private static final class Watched {
    final Outbox outbox;

    /** The state stream that has a gap's record on its way, and that record's number. */
    @Nullable Outbox state;

    long gapSeq;

    Watched(Outbox outbox) {
      this.outbox = outbox;
    }
  }

  synchronized void watch(Outbox leftover) {
    streams.add(new Watched(leftover));
  }

  synchronized void tend(Function<String, @Nullable Device> holders) {
    streams.removeIf(each -> !tend(each, holders.apply(each.outbox.id.device())));
  }

  /** False once there is nothing more to do. If a record is never saved, the marks stay back. */
  private static boolean tend(Watched stream, @Nullable Device device) {
    if (stream.state != null) {
      if (stream.state.acknowledgedSeq() < stream.gapSeq) {
        return true;
      }
      stream.state = null;
      stream.outbox.onGapSaved();
    }
    if (device == null) {
      return true;
    }
    // Asked first, since a loss may come in between.
    boolean sending = stream.outbox.unsaved() > 0;
    Span lost = stream.outbox.takeLoss();
    if (lost == null) {
      return sending;
    }
    Incarnation now = device.current();
    try {
      stream.gapSeq =
          now.state
              .writeGap(stream.outbox.id.kind(), lost.from(), lost.to() - 1, Salvage.DAMAGED)
              .seq();
    } catch (RefusedException stopped) {
      return false;
    }
    stream.state = now.outboxes.get(0);
    return true;
  }
}
