package io.fabricwise.recorder.streams.replica;

import static io.fabricwise.model.Checks.require;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.Times;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.Refusal;
import org.jspecify.annotations.Nullable;

/** The checks that need only the batch and the time. One instance serves one frame. */
public final class BatchCheck {
  public static final long MAX_AHEAD = SECOND;
  private static final long MAX_NUMBER = 999_999_999_999_999_999L;

  private final byte[] buffer = new byte[512];
  private final long clusterTime;
  private final boolean timeConfirmed;

  /**
   * @param timeConfirmed whether most nodes have agreed with this time since the frame was written.
   *     Otherwise this node may be the one that is behind, and a later time is only put off
   */
  public BatchCheck(long clusterTime, boolean timeConfirmed) {
    this.clusterTime = clusterTime;
    this.timeConfirmed = timeConfirmed;
  }

  /** Why the batch cannot be accepted, or null. */
  public @Nullable Refusal refusal(Batch batch) {
    int index = 0;
    try {
      checkHeader(batch);
      boolean state = batch.getKind() == Kind.KIND_STATE;
      for (long previous = batch.getBegan(); index < batch.getEntriesCount(); index++) {
        long time = Entries.check(batch, index, buffer);
        long reach = state ? Math.max(time, Entries.expiredThrough(batch.getEntries(index))) : time;
        if (isAhead(reach)) {
          return ahead(batch, index, reach);
        } else if (state && time < previous) {
          throw new BadInputException(
              index == 0 ? beforeBeginning(time, previous) : goesBack(time, previous));
        }
        previous = time;
      }
      long latest = Math.max(batch.getCompleteThrough(), batch.getBegan());
      return isAhead(latest) ? ahead(batch, index, latest) : null;
    } catch (BadInputException e) {
      return WireForms.refusal(
          Refusal.Why.WHY_INVALID, batch.getFirstSeq() + index, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      // Failing the call instead would have the agent resend these bytes, with its others, for
      // ever.
      return WireForms.refusal(
          Refusal.Why.WHY_INVALID, batch.getFirstSeq() + index, "malformed entry: " + e);
    }
  }

  static String goesBack(long time, long previous) {
    return "its time, %s, is before that of the record before it, %s"
        .formatted(Times.format(time), Times.format(previous));
  }

  private static String beforeBeginning(long time, long began) {
    return "its time, %s, is before its incarnation began, at %s"
        .formatted(Times.format(time), Times.format(began));
  }

  public static void checkHeader(Batch batch) {
    StreamId.checkDeviceName(batch.getDevice());
    require(batch.getKind() != Kind.UNRECOGNIZED, "a stream is of state, counts or packets");
    require(
        inRange(batch.getIncarnation()) && inRange(batch.getFirstSeq()),
        "incarnation and seq start at 1, and have at most 18 digits");
    require(batch.getBegan() >= 0 && batch.getCompleteThrough() >= 0, "a time must be after 1970");
    require(
        batch.getBegan() > 0 || batch.getKind() == Kind.KIND_STATE,
        "a batch of counts or packets must say when its incarnation began");
  }

  private static boolean inRange(long number) {
    return number >= 1 && number <= MAX_NUMBER;
  }

  private boolean isAhead(long time) {
    return time > clusterTime + MAX_AHEAD;
  }

  private Refusal ahead(Batch batch, int index, long time) {
    return WireForms.refusal(
        timeConfirmed ? Refusal.Why.WHY_INVALID : Refusal.Why.WHY_BUSY,
        batch.getFirstSeq() + (timeConfirmed ? index : 0),
        "its time, %s, is more than a second ahead of the cluster's, %s"
            .formatted(Times.format(time), Times.format(clusterTime)));
  }
}
