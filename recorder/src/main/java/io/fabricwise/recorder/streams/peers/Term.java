package io.fabricwise.recorder.streams.peers;

import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.store.StreamStore.Room;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.replica.Locks;
import io.fabricwise.wire.peer.Head;
import io.fabricwise.wire.peer.Heads;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Orders the locks of rival writers, as Paxos's ballots do, so that a replica can withdraw a vote
 * while a third may hold a lock that rests on it.
 *
 * <p>The term rises when the node withdraws a vote or hears of a higher one. On a device where it
 * has withdrawn, it takes part in no lock of an earlier term, so a stale lock loses to any later
 * one. But that would still outrank what was acknowledged in one round, without a lock. So the
 * device is on <em>probation</em>, and all votes on it here are tentative, until every other holder
 * has been seen without such a lock and with a <em>floor</em> that lets it take none. The floor is
 * the least term for all devices. It trails the term, so that a dispute spoils no other device's
 * round.
 */
public final class Term {
  private static final class Probation {
    final long term;
    final long since;
    final Set<String> cleared = new HashSet<>();

    Probation(long term, long since) {
      this.term = term;
      this.since = since;
    }
  }

  private final Host host;
  private final DiskWitness witness;
  private final long voteLife;
  private final Map<String, Probation> probation = new TreeMap<>();
  private long current;
  private long floor;
  private long nextFloor;
  private long floorRisesAt;
  private boolean changed;
  private int syncing;

  /** No vote is counted later than {@code voteLife} after it was asked for. */
  public Term(Host host, DiskWitness witness, long voteLife) {
    this.host = host;
    this.witness = witness;
    this.voteLife = voteLife;
    current = witness.savedTerm();
    floor = current;
    nextFloor = current;
    floorRisesAt = host.now();
    witness
        .savedProbation()
        .forEach((device, term) -> probation.put(device, new Probation(term, host.now())));
  }

  public long current() {
    return current;
  }

  public long floor() {
    return floor;
  }

  /** Whether the node may help to lock something of the device in this term. */
  public boolean admits(String device, long term) {
    Probation open = probation.get(device);
    return term >= floor && (open == null || term >= open.term) && !changed;
  }

  public void tick() {
    save();
    if (host.now() >= floorRisesAt) {
      floor = nextFloor;
      nextFloor = current;
      floorRisesAt = host.now() + voteLife;
    }
  }

  public void observe(long term) {
    changed |= term > current;
    current = Math.max(current, term);
  }

  /** Comes before the node drops something that no confirmed entry has ruled out. */
  public void withdrawVotes(String device) {
    probation.put(device, new Probation(++current, host.now()));
    changed = true;
    save();
  }

  public boolean isOnProbation(String device) {
    return !probation.isEmpty() && probation.containsKey(device);
  }

  public List<String> onProbationIn(Collection<Integer> shards) {
    return probation.keySet().stream()
        .filter(device -> shards.contains(host.map().numberOf(device)))
        .toList();
  }

  /** Takes over the withdrawals behind a peer's heads, for shards whose votes this node lacks. */
  public void inherit(Heads heads, Set<Integer> shards) {
    Set<String> devices = new HashSet<>(heads.getProbationList());
    for (Head head : heads.getHeadsList()) {
      if (!Locks.unconfirmed(head).isEmpty()) {
        devices.add(head.getDevice());
      }
    }
    devices.removeIf(device -> !shards.contains(host.map().numberOf(device)));
    if (!devices.isEmpty()) {
      current++;
      changed = true;
      devices.forEach(device -> probation.put(device, new Probation(current, host.now())));
    }
  }

  /** A peer has shown all that it holds of these shards. */
  public void onSurveyed(String peer, List<Integer> shards, Heads heads) {
    if (probation.isEmpty()) {
      return;
    }
    Set<String> clear = new HashSet<>(onProbationIn(shards));
    for (Head head : heads.getHeadsList()) {
      Probation open = probation.get(head.getDevice());
      if (open != null && Locks.unconfirmed(head).stream().anyMatch(l -> l.getTerm() < open.term)) {
        clear.remove(head.getDevice());
      }
    }
    probation.forEach(
        (device, open) -> {
          if (clear.contains(device) && heads.getFloor() >= open.term) {
            open.cleared.add(peer);
          }
        });
    changed |= probation.entrySet().removeIf(each -> isOver(each.getKey(), each.getValue()));
  }

  // A one-round vote that was cast before the withdrawal must have lapsed as well.
  private boolean isOver(String device, Probation open) {
    return !host.keeps(device)
        || (host.now() - open.since >= voteLife
            && floor >= open.term
            && host.map().shardOf(device).holders().stream()
                .allMatch(node -> node.equals(host.name()) || open.cleared.contains(node)));
  }

  /** Writes what has changed, and says whether the state lane has yet to sync any of it. */
  public boolean save() {
    if (changed && host.store().room(Lane.STATE).takes(Room.MARKS)) {
      changed = false;
      Map<String, Long> terms = new TreeMap<>();
      probation.forEach((device, open) -> terms.put(device, open.term));
      witness.saveTerm(current, terms);
      syncing++;
      host.afterSync(Lane.STATE, () -> syncing--);
    }
    return syncing > 0;
  }
}
