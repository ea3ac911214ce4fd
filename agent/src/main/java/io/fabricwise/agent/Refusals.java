package io.fabricwise.agent;

import io.fabricwise.model.Times;
import io.fabricwise.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Weighs the refusals that a stream has had since its last acknowledgement. Nothing final rests on
 * one node's word: that node may run another release, or be broken. Guarded by its outbox.
 */
final class Refusals {
  /** Ample for replicas to copy from each other whatever one of them still has. */
  private static final long LOST_AFTER = 5 * Times.SECOND;

  private static final long REPORT_AFTER = 10 * Times.SECOND;

  private final long since;
  private boolean reported;
  private @Nullable Long holeSince;
  private @Nullable String firstNode;
  private Refusal first = Refusal.getDefaultInstance();

  Refusals(long ticks) {
    since = ticks;
  }

  static boolean isFinal(Refusal refusal) {
    return refusal.getWhy() == Refusal.Why.WHY_SUPERSEDED
        || refusal.getWhy() == Refusal.Why.WHY_INVALID;
  }

  /**
   * The refusal to act on once a second node has refused for good, or the only one has. Until then,
   * null. Of two entries that are named, it is the later: the earlier has only one word against it.
   */
  @Nullable Refusal seconded(Refusal refusal, String node, int nodes) {
    if (firstNode == null || firstNode.equals(node) || first.getWhy() != refusal.getWhy()) {
      firstNode = node;
      first = refusal;
      return nodes == 1 ? refusal : null;
    }
    return first.getNextSeq() > refusal.getNextSeq() ? first : refusal;
  }

  /** Two replicas lack acknowledged entries. Says whether they have for so long that all do. */
  boolean isHoleLasting(long ticks) {
    holeSince = holeSince == null ? ticks : holeSince;
    return ticks - holeSince >= LOST_AFTER;
  }

  /** True once, when the stream has been put off for so long that someone should hear why. */
  boolean isReportDue(long ticks) {
    boolean due = !reported && ticks - since >= REPORT_AFTER;
    reported |= due;
    return due;
  }
}
