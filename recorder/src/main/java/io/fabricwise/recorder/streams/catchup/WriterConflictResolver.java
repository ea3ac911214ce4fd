package io.fabricwise.recorder.streams.catchup;

import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.store.StreamStore.Room;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.peers.Term;
import io.fabricwise.recorder.streams.replica.Acceptor;
import io.fabricwise.recorder.streams.replica.Fit;
import io.fabricwise.recorder.streams.replica.Locks;
import io.fabricwise.recorder.streams.replica.Ranking;
import io.fabricwise.recorder.streams.replica.Replica;
import io.fabricwise.recorder.streams.replica.WireForms;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.peer.Ranks;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets two replicas settle between rival writers without the third. When a peer proposes its own
 * suffix, whatever contradicts it here and {@link Locks weighs} less gives way. Between two that
 * are tentative, the shard's later node does. Two that are firm and unlocked wait for the third
 * replica, since either may have been acknowledged.
 *
 * <p>The node first syncs a new {@link Term}, and casts no vote on the device meanwhile.
 */
public final class WriterConflictResolver {
  private final Host host;
  private final Replica replica;
  private final Acceptor acceptor;
  private final Term term;
  private final CatchUpState standing;
  private final Stragglers stragglers;
  private final Set<String> yielding = new HashSet<>();

  public WriterConflictResolver(
      Host host, Replica replica, Term term, CatchUpState standing, Stragglers stragglers) {
    this.host = host;
    this.replica = replica;
    this.acceptor = new Acceptor(replica, Long.MAX_VALUE);
    this.term = term;
    this.standing = standing;
    this.stragglers = stragglers;
  }

  public boolean isYielding(String device) {
    return !yielding.isEmpty() && yielding.contains(device);
  }

  /** A peer holds this suffix, at these ranks. */
  public void consider(String peer, Batch suffix, Ranks ranks) {
    String device = suffix.getDevice();
    if (!isYielding(device)
        && host.store().room(Lane.STATE).takes(Room.MARKS)
        && lostClash(peer, suffix, ranks) != null) {
      yielding.add(device);
      term.withdrawVotes(device);
      host.afterSync(Lane.STATE, () -> giveWay(peer, suffix, ranks));
    }
  }

  private void giveWay(String peer, Batch suffix, Ranks ranks) {
    String device = suffix.getDevice();
    Lane lane = WireForms.lane(suffix);
    yielding.remove(device);
    if (!host.replicasOf(device).contains(host.name())
        || !host.store().room(lane).takes(Room.COPIES)) {
      return;
    }
    for (Fit.Clash lost; (lost = lostClash(peer, suffix, ranks)) != null; ) {
      replica.withdraw(lost.log(), lost.held());
    }
    // At once, or the loser's next resend would take the place again.
    if (standing.mayVote(host.map().numberOf(device), device, lane)
        && acceptor.offer(suffix) instanceof Fit.Held held) {
      stragglers.watch(held.log().id());
      stragglers.hurry(held.log().id());
    }
  }

  private Fit.@Nullable Clash lostClash(String peer, Batch suffix, Ranks ranks) {
    Fit.Clash clash = acceptor.clash(suffix);
    if (clash == null) {
      return null;
    }
    long theirs = Locks.proof(ranks, clash.offered());
    long own = Locks.hold(Ranking.ranks(clash.log()), clash.held());
    List<String> nodes = host.replicasOf(suffix.getDevice());
    boolean second = own == Locks.TENTATIVE && nodes.indexOf(peer) < nodes.indexOf(host.name());
    return theirs > own || second ? clash : null;
  }
}
