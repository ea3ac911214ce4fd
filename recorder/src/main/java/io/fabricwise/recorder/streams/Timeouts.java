package io.fabricwise.recorder.streams;

import static io.fabricwise.model.Checks.check;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

/**
 * When the protocol takes slowness for loss, in microseconds. Those called least grow with the
 * rounds or the pings, up to {@link #MOST_PATIENCE}: a repair that is begun for something merely
 * slow makes everything slower still.
 */
public final class Timeouts {
  public static final long PING_EVERY = 100 * MILLISECOND;

  /** Before a peer is down. */
  public static final long LEAST_SILENCE = 500 * MILLISECOND;

  /** Before a clock has stood still. No machine is saved and put back this quickly. */
  public static final long LEAST_FREEZE = LEAST_SILENCE;

  /** No vote is counted later than this after it was asked for. */
  public static final long ROUND = 2 * SECOND;

  /** From a vote to its confirmation, before its streams are watched. */
  public static final long LEAST_FOR_A_CONFIRMATION = 300 * MILLISECOND;

  /** A confirmation that comes late still spares a repair. */
  public static final long KEEP_BALLOT = 2 * ROUND;

  /** For what is probably on its way, before it is proposed again or fetched. */
  public static final long LEAST_IN_FLIGHT = 100 * MILLISECOND;

  public static final long MOST_PATIENCE = 3 * SECOND;

  /** A replica that owes a vote for this long is sent no more, and so is never further behind. */
  public static final long MOST_LAG = SECOND;

  /** One that is this far behind on state is sent no packets. */
  public static final long MOST_LAG_FOR_PACKETS = MOST_LAG / 2;

  /** It gets a proposal this often all the same, since the last vote may have been lost. */
  public static final long PROBE_EVERY = MOST_LAG;

  static {
    check(LEAST_SILENCE >= 3 * PING_EVERY, "a lost ping or two must not kill a peer");
    check(MOST_LAG < ROUND, "a replica that becomes necessary must vote in time");
    check(ROUND < MOST_PATIENCE && MOST_PATIENCE < KEEP_BALLOT, "a ballot outlasts any round");
  }

  private Timeouts() {}
}
