package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.SECOND;

import com.google.common.collect.Maps;
import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.replica.Ranking;
import io.fabricwise.recorder.streams.replica.Replica;
import io.fabricwise.recorder.streams.replica.StreamEnd;
import io.fabricwise.wire.peer.Rank;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides between rival writers, for a node that may have lost the deciding vote. It has copied its
 * peers' locked parts first, and now a part that may have been acknowledged does not fit.
 *
 * <p>What is only tentative here gives way. What is locked has won, and is confirmed. Between two
 * of equal rank nothing can decide, so the node keeps its debt, and casts no vote on the device
 * until its peers agree.
 */
public final class Arbiter {
  private static final Logger LOG = LoggerFactory.getLogger(Arbiter.class);

  /** A dispute that can be decided is over well within this. */
  private static final long PATIENCE = 5 * SECOND;

  private static final class Dispute {
    final long since;
    long seenAt;
    boolean reported;

    Dispute(long since) {
      this.since = since;
    }
  }

  private final Host host;
  private final Replica replica;
  private final Map<String, Dispute> disputes = new HashMap<>();

  public Arbiter(Host host, Replica replica) {
    this.host = host;
    this.replica = replica;
  }

  void onConflict(String peer, StreamId id, Rank rank) {
    List<StreamLog> logs = List.copyOf(replica.logsOf(id.device()));
    if (replica.dropTentative(id.device())) {
      return;
    } else if (rank == Rank.RANK_FIRM) {
      logs.forEach(this::confirmLocked);
    }
    Dispute dispute = disputes.computeIfAbsent(id.device(), _ -> new Dispute(host.now()));
    dispute.seenAt = host.now();
    if (!dispute.reported && host.now() - dispute.since >= PATIENCE) {
      dispute.reported = true;
      LOG.warn(
          "{}: two writers contradict each other, and this node may have lost the deciding vote."
              + " It cannot accept {}'s version, and abstains: see docs/replication.md",
          id,
          peer);
    }
  }

  /** The devices on which it has abstained for long. */
  public Set<String> disputed() {
    disputes.values().removeIf(dispute -> host.now() - dispute.seenAt > PATIENCE / 2);
    return Set.copyOf(Maps.filterValues(disputes, dispute -> dispute.reported).keySet());
  }

  // The peer synced its lock before it sent the copy, so after this sync it is firm on two.
  private void confirmLocked(StreamLog log) {
    Ranking.Reach locked = Ranking.reach(log, Rank.RANK_LOCKED);
    if (!StreamEnd.confirmed(log).covers(locked.extent())) {
      long withdrawals = replica.withdrawals();
      host.afterSyncOfBothLanes(
          () -> {
            if (withdrawals == replica.withdrawals()) {
              replica.confirm(log, locked.length(), locked.mark());
            }
          });
    }
  }
}
