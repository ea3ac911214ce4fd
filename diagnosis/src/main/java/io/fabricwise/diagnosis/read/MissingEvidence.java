package io.fabricwise.diagnosis.read;

import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.util.List;

/**
 * Something that a stage needed and did not have.
 *
 * @param avoidedBy the latest end of a window that would not need it; 0 if there is none
 * @param forGood whether waiting would not bring it, so that an old window may be shortened too
 */
public record MissingEvidence(Missing missing, long avoidedBy, boolean forGood) {
  public static MissingEvidence of(Missing missing) {
    return new MissingEvidence(missing, 0, false);
  }

  public static MissingEvidence of(String device, Reason reason) {
    return of(new Missing(device, reason));
  }

  /** A stream that is only behind has all that a window ending at {@code mark} needs. */
  public static MissingEvidence of(String device, Reason reason, long mark) {
    return of(device, reason).avoidedBy(reason == Reason.LAGGING ? mark : 0);
  }

  public MissingEvidence avoidedBy(long end) {
    return new MissingEvidence(missing, end, forGood);
  }

  /** Whether it has only to arrive. */
  public boolean isOnItsWay() {
    return missing.reason() == Reason.LAGGING || missing.reason() == Reason.IN_FLIGHT;
  }

  /**
   * As {@link #isOnItsWay()}, for a window that ends then. What a replay of a past moment found in
   * flight, at a device that has been heard through the whole window, stays so for good.
   */
  public boolean isOnItsWayFor(long until) {
    return isOnItsWay() && (missing.reason() == Reason.LAGGING || avoidedBy < until);
  }

  public static List<MissingEvidence> expired(List<MissingEvidence> lacks) {
    return lacks.stream().filter(lack -> lack.missing.reason() == Reason.EXPIRED).toList();
  }

  public static List<Missing> missing(List<MissingEvidence> lacks) {
    return lacks.stream().map(MissingEvidence::missing).distinct().sorted().toList();
  }
}
