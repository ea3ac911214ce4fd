package io.fabricwise.recorder.streams.member;

import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.replica.Fit;
import io.fabricwise.recorder.streams.replica.Locks;
import io.fabricwise.recorder.streams.replica.Ranking;
import io.fabricwise.recorder.streams.replica.StreamEnd;
import io.fabricwise.recorder.streams.replica.WireForms;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.peer.Propose;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * For a replica that may lack its own last votes, which an absent peer then holds alone. The next
 * ids of a stream may be taken already, so it helps to decide them only for a writer that knows
 * where its stream ends. A claim's holder does, and any other shows it by repeating its last
 * record.
 */
final class NamedEnds {
  private final Set<StreamLog> named = Collections.newSetFromMap(new WeakHashMap<>());

  /** For a batch that fits the stream. */
  boolean allowVote(Fit.Held held, Propose proposal, int index) {
    StreamLog log = held.log();
    Batch batch = proposal.getBatches(index);
    boolean fromReplica = proposal.getRanksCount() > 0;
    if (!fromReplica && namesTheEnd(batch, log.confirmed().length())) {
      named.add(log);
    }
    StreamEnd end = new StreamEnd(held.mark().seq(), held.mark().time());
    return named.contains(log)
        || held.mark().seq() <= log.confirmed().length()
        || (fromReplica
            ? Locks.hold(proposal.getRanks(index), end) != Locks.TENTATIVE
            : batch.getClaimed())
        || Ranking.isFirm(log, held.mark());
  }

  /** A record that is sent again by itself does not say that it is the last. */
  private static boolean namesTheEnd(Batch batch, long last) {
    return last == 0
        || (batch.getFirstSeq() <= last
            && (WireForms.lastSeq(batch) > last
                || (WireForms.lastSeq(batch) == last && batch.getCompleteThrough() != 0)));
  }
}
