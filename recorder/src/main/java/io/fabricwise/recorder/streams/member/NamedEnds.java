package io.fabricwise.recorder.streams.member;

import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.replica.Locks;
import io.fabricwise.recorder.streams.replica.StreamEnd;
import io.fabricwise.recorder.streams.replica.WireForms;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.peer.Propose;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * For a replica that may lack its own last votes, which an absent peer then holds alone. The next
 * ids of a stream may be taken already, so it helps to decide them only for a writer that knows
 * where its stream ends. A claim's holder does, and any other shows it by repeating its last
 * record.
 */
final class NamedEnds {
  private final Set<StreamId> named = new HashSet<>();

  /** The log is null if the stream is new here. What looks like a hole may be none. */
  boolean allowWriting(@Nullable StreamLog log, Propose proposal, int index) {
    Batch batch = proposal.getBatches(index);
    long last = log == null ? 0 : log.length();
    boolean addsNothing = WireForms.lastSeq(batch) <= last;
    if (proposal.getRanksCount() > 0) {
      return addsNothing
          || batch.getFirstSeq() > last + 1
          || last == 0
          || named.contains(WireForms.id(batch))
          || Locks.hold(proposal.getRanks(index), new StreamEnd(WireForms.lastSeq(batch), 0))
              != Locks.TENTATIVE;
    } else if (batch.getClaimed()) {
      return true;
    } else if (namesTheEnd(batch, last)) {
      named.add(WireForms.id(batch));
    }
    return addsNothing || named.contains(WireForms.id(batch));
  }

  /** A record that is sent again by itself does not say that it is the last. */
  private static boolean namesTheEnd(Batch batch, long last) {
    return (last == 0 && batch.getFirstSeq() == 1)
        || (batch.getFirstSeq() <= last
            && (WireForms.lastSeq(batch) > last
                || (WireForms.lastSeq(batch) == last && batch.getCompleteThrough() != 0)));
  }
}
