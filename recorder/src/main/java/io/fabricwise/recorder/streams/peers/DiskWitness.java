package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import com.google.common.primitives.Longs;
import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.store.StreamStore.Room;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.replica.Replica;
import io.fabricwise.wire.peer.DiskNote;
import io.fabricwise.wire.peer.Pong;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node's disk is the one it last ran with. A node cannot tell by itself, so
 * it counts generations as it writes and its peers remember the highest that they have heard.
 *
 * <p>A peer that remembers no later one vouches for the disk, unless it was away while the disk was
 * last in use and the machine has booted since. So do all its neighbours together. Nobody vouches
 * for a disk whose files have been copied. A disk that is not vouched for has to catch up with all
 * its peers.
 */
public final class DiskWitness {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWitness.class);

  /** Otherwise a snapshot of an idle disk would pass for current however long ago it was taken. */
  private static final long IDLE_GENERATION = SECOND;

  private final Host host;
  private final Replica replica;
  private final Map<String, Long> peerGenerations = new TreeMap<>();
  private final Set<String> blank = new HashSet<>();
  private final Set<String> answered = new HashSet<>();

  /** Those that answered with a disk in use, and so would remember this one. */
  private final Set<String> established = new HashSet<>();

  /** The peers of which no generation is on this disk yet, though one has been heard. */
  private final Set<String> newlyMet = new HashSet<>();

  private final Set<String> absent = new TreeSet<>();
  private final Set<String> upAtACrash = new TreeSet<>();
  private boolean stopped;
  private volatile long stamp;
  private boolean unanchored;
  private long time;
  private long roseAt;
  private boolean suspect;
  private long generation;
  private long syncedGeneration;
  private long anchoredGeneration;
  private long highestRemembered;
  private long writesNoted;
  private boolean changed;
  private int saving;
  private boolean vouchedFor;
  private long newestMap;
  private boolean wroteElsewhere;
  private boolean news;
  private long term;
  private Map<String, Long> probation;
  private volatile boolean wasRolledBack;

  public DiskWitness(Host host, Replica replica) {
    this.host = host;
    this.replica = replica;
    roseAt = host.now();
    try {
      DiskNote note = DiskNote.parseFrom(host.store().note());
      generation = note.getGeneration();
      syncedGeneration = generation;
      suspect = generation > 0;
      // Release 0.1.0 kept no stamp.
      stamp = suspect && note.getStamp() != 0 ? note.getStamp() : host.diskStamp();
      anchoredGeneration = host.anchor().generation();
      if (suspect && anchoredGeneration > generation) {
        // This proves a rollback. As a copy, it stays in doubt until it has caught up in full.
        stamp = -host.diskStamp();
      }
      if (stamp != host.diskStamp()) {
        LOG.warn("The data folder is a copy, and may be old. Catching up with every peer first");
      }
      absent.addAll(note.getAbsentList());
      upAtACrash.addAll(note.getUpAtACrashList());
      if (!note.getStopped()) {
        host.peers().stream().filter(peer -> !absent.contains(peer)).forEach(upAtACrash::add);
      }
      boolean keptUp =
          note.hasAnchoredGeneration()
              && anchoredGeneration >= Math.max(1, note.getAnchoredGeneration());
      unanchored = note.getUnanchored() || (generation > 0 && !keptUp);
      changed = note.getStopped();
      time = note.getClusterTime();
      term = note.getTerm();
      probation = note.getProbationMap();
      peerGenerations.putAll(note.getPeerGenerationsMap());
    } catch (IOException e) {
      throw new UncheckedIOException("the disk's note is damaged", e);
    }
  }

  /**
   * Whether the machine cannot rule out that the disk is a snapshot from any earlier time, as after
   * a boot. Its note then says nothing of who shares its last votes.
   */
  public boolean isUnanchored() {
    return unanchored;
  }

  /** The anchor would have gone back with the machine's memory, so this counts as a boot. */
  public void noteFreeze(long micros) {
    LOG.warn(
        "This machine has lost {} ms, and may have been put back to a snapshot. Catching up with every peer",
        micros / MILLISECOND);
    unanchored |= generation > 0;
    changed = true;
  }

  public long generation() {
    return syncedGeneration;
  }

  /** Whether its pings have yet to give the other founders something to remember it by. */
  public boolean isFounding() {
    return (syncedGeneration == 0 || !isRemembered()) && host.map().version() == 1;
  }

  /**
   * Whether a peer remembers the disk, which this brings about if not. A node casts no vote until
   * then, so an empty disk that nobody remembers has lost none.
   */
  public boolean askToVote() {
    wroteElsewhere |= generation == 0;
    return isRemembered();
  }

  private boolean isRemembered() {
    return highestRemembered > 0 || host.map().members().size() == 1;
  }

  /** A peer remembers a later state of this disk, and the node has not yet made up for it. */
  public boolean isRolledBack() {
    return highestRemembered > generation;
  }

  /** Whether it has been at any time in this run. Safe on any thread. */
  public boolean wasRolledBack() {
    return wasRolledBack;
  }

  /** Whether its files are a copy, and it has yet to catch up in full. Safe on any thread. */
  public boolean isCopy() {
    return stamp != host.diskStamp();
  }

  /** A cluster time that the node has reached, or 0. */
  public long savedTime() {
    return time;
  }

  /** Notes the time, and who would miss a write: a snapshot may be taken before there is one. */
  public void watch(Predicate<String> up, Predicate<String> closest, long clusterTime) {
    time = Math.max(time, clusterTime);
    if (isVouchedFor()) {
      changed |= absent.removeIf(up.or(closest.negate()));
      changed |= absent.addAll(host.peers().stream().filter(closest.and(up.negate())).toList());
    }
  }

  /** Something other than a stream has been written, which an old disk would lack. */
  public void noteWrite() {
    wroteElsewhere = true;
  }

  /** Whether a generation that is not about streams alone has been synced since the last call. */
  public boolean takeNews() {
    boolean taken = news;
    news = false;
    return taken;
  }

  public boolean isVouchedFor() {
    return vouchedFor && !isRolledBack();
  }

  /**
   * The peers' memory lags a moment behind the votes. So a snapshot from just before a crash passes
   * for current, and may lack votes that were shared with a peer that was up then.
   */
  public boolean mayLackVotesSharedWith(String peer) {
    return unanchored || upAtACrash.contains(peer);
  }

  /** After the node's last vote. */
  public void noteCleanStop() {
    if (generation > 0 && host.store().room(Lane.STATE).takes(Room.MARKS)) {
      stopped = true;
      writeNote();
    }
  }

  /**
   * Notes a peer's generation, and returns the highest that it has announced, once any is synced.
   */
  public long remember(String peer, long announced) {
    long highest = peerGenerations.getOrDefault(peer, 0L);
    noteIfBlank(peer, Math.max(highest, announced));
    if (announced > highest) {
      peerGenerations.put(peer, announced);
      changed = true;
      if (highest == 0) {
        newlyMet.add(peer);
      }
    }
    return newlyMet.contains(peer) ? 0 : Math.max(highest, announced);
  }

  /**
   * An empty disk is only normal in a cluster that has never written anything. One other empty disk
   * does not show that: its node may have been cut off from the start.
   */
  private void noteIfBlank(String peer, long peerGeneration) {
    if (peerGeneration == 0 && generation == 0 && blank.add(peer)) {
      vouchedFor |= blank.containsAll(host.peers());
    }
  }

  /**
   * Returns true if this is the first news that the disk was rolled back. Only one of the {@code
   * closest} peers can vouch for it, as the others may have missed the last generations.
   */
  public boolean onPong(String peer, Pong pong, boolean closest) {
    boolean known = isRolledBack();
    newestMap = Math.max(newestMap, pong.getMapVersion());
    highestRemembered = Math.max(highestRemembered, pong.getYourGeneration());
    noteIfBlank(peer, pong.getMyGeneration());
    answered.add(peer);
    boolean wouldKnow =
        closest
            && ((pong.getMyGeneration() > 0 && !(unanchored && absent.contains(peer)))
                || haveAllNeighboursAnswered());
    vouchedFor |= wouldKnow && generation > 0 && stamp == host.diskStamp();
    if (generation == 0 && pong.getMyGeneration() > 0 && !pong.getRestored()) {
      established.add(peer);
      vouchedFor |= established.containsAll(host.peers()) && host.map().version() >= newestMap;
    }
    suspect &= !isVouchedFor();
    if (isRolledBack() && !known) {
      LOG.warn("{} remembers a later state of this disk; copying what is missing first", peer);
      wasRolledBack = true;
      return true;
    }
    return false;
  }

  /** Whichever of them shared a vote that the disk lacks has then said so. */
  private boolean haveAllNeighboursAnswered() {
    return !vouchedFor && answered.containsAll(host.map().neighboursOf(host.name()));
  }

  /** Goes to the disk with the first vote, so that a disk that has voted never looks emptied. */
  public void saveFirstGeneration(BooleanSupplier caughtUp) {
    if (generation == 0) {
      save(caughtUp.getAsBoolean());
    }
  }

  /** The generation stands still while the disk is in doubt, so the doubt survives a restart. */
  public void save(boolean caughtUp) {
    if ((saving > 0 && generation > 0) || !host.store().room(Lane.STATE).takes(Room.MARKS)) {
      return;
    }
    // Under an old map, a node may not know of all the shards that it has to catch up on.
    boolean whole = caughtUp && host.map().version() >= newestMap;
    if (whole) {
      changed |= unanchored;
      upAtACrash.clear();
      unanchored = false;
    }
    boolean wrote = replica.writes() != writesNoted || wroteElsewhere;
    boolean aged = generation > 0 && host.now() - roseAt >= IDLE_GENERATION;
    boolean founds = whole && generation == 0 && host.map().version() == 1;
    if ((whole || isVouchedFor())
        && (wrote || aged || isRolledBack() || (suspect && newestMap > 0) || founds)) {
      rise(() -> {});
    } else if (changed) {
      saveNote(() -> {}, () -> {});
    }
  }

  /**
   * Runs the task once the state is synced, and no earlier snapshot of the disk can pass for
   * current. A disk that is still in doubt needs nothing for that.
   */
  public void afterAnchoring(Runnable task) {
    if (isVouchedFor() && host.store().room(Lane.STATE).takes(Room.MARKS)) {
      rise(task);
    } else {
      host.afterSync(Lane.STATE, task);
    }
  }

  /** Only this moves the anchor, or a snapshot would pass when it is put back a second time. */
  private void rise(Runnable afterwards) {
    boolean concernsAll = wroteElsewhere || generation == 0 || isRolledBack();
    long next = Longs.max(generation, highestRemembered, anchoredGeneration) + 1;
    generation = next;
    roseAt = host.now();
    wroteElsewhere = false;
    writesNoted = replica.writes();
    vouchedFor = true;
    suspect = false;
    stamp = host.diskStamp();
    saveNote(
        () -> host.anchor().set(next),
        () -> {
          syncedGeneration = Math.max(syncedGeneration, next);
          anchoredGeneration = syncedGeneration;
          news |= concernsAll;
          afterwards.run();
        });
  }

  private void saveNote(Runnable onTheDisksThread, Runnable onTheLoop) {
    changed = false;
    saving++;
    List<String> members = host.map().names();
    peerGenerations.keySet().retainAll(members);
    absent.retainAll(members);
    upAtACrash.retainAll(members);
    List<String> met = List.copyOf(newlyMet);
    writeNote();
    Runnable saved =
        () -> {
          saving--;
          met.forEach(newlyMet::remove);
          onTheLoop.run();
        };
    host.store()
        .sync(
            Lane.STATE,
            () -> {
              onTheDisksThread.run();
              host.loop().execute(saved);
            });
  }

  long savedTerm() {
    return term;
  }

  Map<String, Long> savedProbation() {
    return probation;
  }

  /** The {@link Term} shares the disk's one note. */
  void saveTerm(long newTerm, Map<String, Long> onProbation) {
    term = newTerm;
    probation = onProbation;
    writeNote();
  }

  private void writeNote() {
    host.store()
        .writeNote(
            DiskNote.newBuilder()
                .setGeneration(generation)
                .setMapVersion(host.map().version())
                .putAllPeerGenerations(peerGenerations)
                .addAllAbsent(absent)
                .addAllUpAtACrash(upAtACrash)
                .setStopped(stopped)
                .setStamp(stamp)
                .setUnanchored(unanchored)
                .setAnchoredGeneration(anchoredGeneration)
                .setClusterTime(time)
                .setTerm(term)
                .putAllProbation(probation)
                .build()
                .toByteArray());
  }
}
