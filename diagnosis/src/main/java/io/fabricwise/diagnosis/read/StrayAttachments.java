package io.fabricwise.diagnosis.read;

import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Result;

/**
 * Whether the inventory has ever had an attachment that a read by its rack's number would miss. It
 * takes a read of them all, so that is repeated only when the inventory has grown. Thread-safe.
 */
public final class StrayAttachments {
  /** The records that are known to hold none. */
  private volatile Coverage searched = Coverage.NOTHING;

  /** {@code listed} came with another read of the inventory. */
  boolean mayBeIn(History history, Coverage listed) {
    if (includes(searched, listed)) {
      return false;
    }
    // Beyond now, as a record may be dated ahead of this clock.
    Result<StateRecord> all =
        history.read(
            Inventory.select(Relations.ATTACHMENT, KeyFilter.ALL, 0, history.now() + Times.DAY));
    if (!includes(all.coverage(), listed)
        || all.items().stream().map(StateRecord::tuple).anyMatch(StrayAttachments::isStray)) {
      return true;
    }
    searched = all.coverage();
    return false;
  }

  /** A question about an export's past is shown only part of the inventory. */
  private static boolean includes(Coverage known, Coverage listed) {
    return !listed.lives().isEmpty()
        && known.expiredBefore() == listed.expiredBefore()
        && listed.lives().stream()
            .allMatch(
                life ->
                    known.lives().stream()
                        .anyMatch(
                            its ->
                                its.incarnation() == life.incarnation()
                                    && its.lastSeq() >= life.lastSeq()));
  }

  private static boolean isStray(Tuple attachment) {
    return !attachment.shape().keyNames().contains("rack")
        || attachment.get("rack") instanceof Value.Text;
  }
}
