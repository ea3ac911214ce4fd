package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.SECOND;

import com.google.common.collect.Maps;
import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.peers.Term;
import io.fabricwise.recorder.streams.replica.Ranking;
import io.fabricwise.recorder.streams.replica.Replica;
import io.fabricwise.recorder.streams.replica.StreamEnd;
import io.fabricwise.recorder.streams.replica.WireForms;
import io.fabricwise.wire.peer.Copy;
import io.fabricwise.wire.peer.Rank;
import io.fabricwise.wire.peer.Ranks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides between rival writers, for a node that may have lost the deciding vote. It has copied its
 * peers' locked parts first, and now a part that may have been acknowledged does not fit.
 *
 * <p>What is only tentative here gives way. What is locked in the latest term has won, and is
 * confirmed. Between two of equal rank nothing can decide, so the node keeps its debt, and casts no
 * vote on the device until its peers agree.
 */
public final class Arbiter {
  private static final Logger LOG = LoggerFactory.getLogger(Arbiter.class);

  /** A dispute that can be decided is over well within this. */
  private static final long PATIENCE = 5 * SECOND;

  private static final class Dispute {
    final long since;
    final long stuckAt;
    long seenAt;
    boolean reported;

    Dispute(long since, long stuckAt) {
      this.stuckAt = stuckAt;
      this.since = since;
    }
  }

  private final Host host;
  private final Replica replica;
  private final Term term;
  private final CatchUpState standing;
  private final Map<StreamId, Dispute> disputes = new HashMap<>();

  public Arbiter(Host host, Replica replica, Term term, CatchUpState standing) {
    this.host = host;
    this.term = term;
    this.standing = standing;
    this.replica = replica;
  }

  /** A peer's copy does not fit. Does what can be done, and says whether to go on asking for it. */
  boolean isOwedDespiteConflict(String peer, Copy copy) {
    StreamId id = WireForms.id(copy.getHead());
    String device = id.device();
    note(peer, id);
    // While its predecessor was away, this node may have copied what that one had voted against.
    if (standing.isIntactPredecessor(peer, device)) {
      if (replica.dropUnvoted(device)) {
        standing.surveyAgain(device);
        return true;
      } else if (Ranking.hasNoVote(copy.getHead())) {
        return false;
      }
    }
    boolean mayHaveWon = standing.mayHaveWon(peer, id, copy.getRank());
    if ((mayHaveWon || standing.mayHaveWonBeforeASnapshot(peer, id, copy.getRank()))
        && replica.dropTentative(device)) {
      term.withdrawVotes(device);
    } else if (!mayHaveWon) {
      return false;
    } else if (copy.getRank() == Rank.RANK_FIRM) {
      long latest = standing.latestLockOwed(device);
      List.copyOf(replica.logsOf(device)).forEach(log -> confirmLocks(log, latest));
    }
    return true;
  }

  private void note(String peer, StreamId id) {
    long confirmed = StreamEnd.confirmed(replica.find(id)).length();
    Dispute dispute = disputes.get(id);
    if (dispute == null || dispute.stuckAt != confirmed) {
      dispute = new Dispute(host.now(), confirmed);
      disputes.put(id, dispute);
    }
    dispute.seenAt = host.now();
    if (!dispute.reported && host.now() - dispute.since >= PATIENCE) {
      dispute.reported = true;
      LOG.warn(
          "{}: two writers share a claim, and the vote that decides between this node's version"
              + " and {}'s is out of reach or lost: see docs/replication.md",
          id,
          peer);
    }
  }

  /** The devices whose dispute has lasted long. */
  public Set<String> disputed() {
    disputes.values().removeIf(dispute -> host.now() - dispute.seenAt > PATIENCE / 2);
    return Maps.filterValues(disputes, dispute -> dispute.reported).keySet().stream()
        .map(StreamId::device)
        .collect(Collectors.toUnmodifiableSet());
  }

  // The peer synced its lock before it sent the copy, so after this sync it is firm on two.
  private void confirmLocks(StreamLog log, long latestTerm) {
    for (Ranks.Lock lock : Ranking.ranks(log).getLocksList()) {
      if (lock.getLapsed() || lock.getTerm() < latestTerm) {
        continue;
      }
      Ranks.Reach locked = lock.getReach();
      long withdrawals = replica.withdrawals();
      host.afterSyncOfBothLanes(
          () -> {
            if (withdrawals == replica.withdrawals()) {
              replica.confirm(
                  log, locked.getLength(), new Mark(locked.getMarkSeq(), locked.getMarkTime()));
            }
          });
    }
  }
}
