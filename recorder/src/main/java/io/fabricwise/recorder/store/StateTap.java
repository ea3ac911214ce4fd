package io.fabricwise.recorder.store;

import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.StreamLog.Confirmed;
import io.fabricwise.recorder.store.block.Rows;
import java.util.List;

/**
 * Watches one device's confirmed state from outside the recording loop, which does nothing for it.
 * For one thread.
 */
public final class StateTap {
  /** What has happened since the last look. */
  public enum Change {
    NONE,
    /** The last incarnation has more records, or a later mark. */
    GREW,
    /**
     * An incarnation has come, gone or been paged, an earlier one has grown, or a sweep has begun.
     */
    OTHER
  }

  private final Registry registry;
  private final String device;
  private int listing;
  private List<StoredStream> listed = List.of();
  private StoredStream[] streams = {};
  private Confirmed[] confirmed = {};
  private SweptFloor.Level[] swept = {};

  StateTap(Registry registry, String device) {
    this.registry = registry;
    this.device = device;
  }

  @SuppressWarnings("ReferenceEquality") // Each of these is replaced when it changes.
  public Change look() {
    int latest = registry.listing();
    List<StoredStream> all = latest == listing ? listed : registry.resident(device);
    listing = latest;
    boolean other = all != listed;
    if (other) {
      listed = all;
      streams =
          all.stream()
              .filter(stream -> stream.id().kind() == StreamKind.STATE)
              .toArray(StoredStream[]::new);
      confirmed = new Confirmed[streams.length];
      swept = new SweptFloor.Level[streams.length];
    }
    boolean grew = false;
    for (int i = 0; i < streams.length; i++) {
      Confirmed now = streams[i].confirmed();
      SweptFloor.Level level = streams[i].swept().level();
      grew = now != confirmed[i];
      other =
          other
              || level != swept[i]
              || (grew && (i < streams.length - 1 || !follows(now, confirmed[i])));
      confirmed[i] = now;
      swept[i] = level;
    }
    return other ? Change.OTHER : grew ? Change.GREW : Change.NONE;
  }

  private static boolean follows(Confirmed later, Confirmed earlier) {
    return !earlier.isNothing()
        && later.length() >= earlier.length()
        && later.mark().time() >= earlier.mark().time();
  }

  /** Of the last incarnation, at a look that found it to have grown. */
  public Confirmed end() {
    return confirmed[confirmed.length - 1];
  }

  /** The last incarnation's first confirmed seq that is not dated before a time, or the next. */
  public long firstSince(long time) {
    return streams.length == 0
        ? 1
        : streams[streams.length - 1].withView(view -> StateScan.firstSince(view, time));
  }

  /** Visits confirmed records. False if they cannot all be read, or have been paged out. */
  public boolean visit(long incarnation, long firstSeq, long lastSeq, Rows.Visitor visitor) {
    for (StoredStream stream : streams) {
      if (stream.id().incarnation() == incarnation) {
        return visit(stream, firstSeq, lastSeq, visitor);
      }
    }
    return false;
  }

  private static boolean visit(StoredStream stream, long first, long last, Rows.Visitor visitor) {
    for (long next = first; next <= last && !stream.visitTail(next, last, visitor); ) {
      StreamView view = stream.sealedView();
      Catalog sealed = view.catalog();
      if (sealed.length() < next) {
        return false;
      }
      view.forEach(next, Math.min(last, sealed.length()), visitor);
      next = sealed.length() + 1;
    }
    return true;
  }
}
