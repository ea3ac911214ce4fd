package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.blockstore.BlockStoreException;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.recorder.streams.catchup.Continuations.Verdict;
import io.fabricwise.recorder.streams.peers.Peers;
import io.fabricwise.recorder.streams.replica.Entries;
import io.fabricwise.recorder.streams.replica.Replica;
import io.fabricwise.recorder.streams.replica.StreamEnd;
import io.fabricwise.recorder.streams.replica.WireForms;
import io.fabricwise.wire.peer.Copies;
import io.fabricwise.wire.peer.Head;
import io.fabricwise.wire.peer.Heads;
import io.fabricwise.wire.peer.PeerMessage;
import io.fabricwise.wire.peer.Survey;
import io.fabricwise.wire.peer.Trust;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the shards that have left this node. A map alone deletes nothing that is confirmed: a
 * device goes only once each node that the map names for it has shown at least what is here. So a
 * wrong map costs an error, and the records are there when it has been put right.
 *
 * <p>A longer stream may be {@linkplain Splits another version}, so one of those nodes must also
 * have been {@linkplain Continuations seen to continue} what is here. A device that has been split
 * is noted on the disk, and is reported as split until then. So is one that this node keeps, from
 * its start until it and the other holders have compared their copies.
 */
public final class Leftovers {
  private static final Logger LOG = LoggerFactory.getLogger(Leftovers.class);
  private static final long FIRST_WAIT = 200 * MILLISECOND;
  private static final long LONGEST_WAIT = 30 * SECOND;

  /** One shard, and for each of its devices the nodes that have shown all that is here. */
  private static final class Leftover {
    final Map<String, Set<String>> safeOn = new HashMap<>();

    /** The streams of which some node has all that is here, and no other version. */
    final Set<StreamId> continued = new HashSet<>();

    /** Those whose further changes have been swept, so that no comparison is possible. */
    final Set<StreamId> undecided = new HashSet<>();

    final long surveyId;
    final long since;
    long askAt;
    int surveys;

    Leftover(long surveyId, long now) {
      this.surveyId = surveyId;
      since = now;
      askAt = now;
    }
  }

  private final Host host;
  private final Replica replica;
  private final Peers peers;
  private final CatchUpState standing;
  private final Splits splits;
  private final Continuations continuations;
  private final Map<Integer, Leftover> left = new TreeMap<>();
  private Set<String> wereSplit;

  /** Those of them that it keeps, and has not compared since its start. */
  private final Set<String> uncompared;

  private boolean hasMadeUpForAbsences;
  private long complainAt = Long.MIN_VALUE;

  public Leftovers(Host host, Replica replica, Peers peers, CatchUpState standing, Splits splits) {
    this.splits = splits;
    this.host = host;
    this.replica = replica;
    this.peers = peers;
    this.standing = standing;
    continuations = new Continuations(host, this::onVerdict);
    wereSplit = host.store().splitDevices();
    uncompared = new HashSet<>(wereSplit);
    followMap();
  }

  public void followMap() {
    left.clear();
    continuations.clear();
    for (int number = 0; number < host.map().shards().size(); number++) {
      if (!host.map().shards().get(number).holders().contains(host.name())) {
        // A copy that is begun anew must not start from what was unconfirmed in an earlier epoch.
        replica.dropUnconfirmed(number);
      }
      if (!host.map().shards().get(number).involves(host.name())
          && !replica.devicesOf(number).isEmpty()) {
        left.put(number, new Leftover(host.random().nextLong(), host.now()));
      }
    }
    noteSplits();
  }

  /** Asks about one shard at most, and about each ever less often. */
  public void tick(boolean mayHaveMissedWrites) {
    hasMadeUpForAbsences = !mayHaveMissedWrites;
    noteSplits();
    continuations.tick();
    for (Map.Entry<Integer, Leftover> entry : left.entrySet()) {
      Leftover shard = entry.getValue();
      List<String> nodes = host.map().shards().get(entry.getKey()).nodes();
      if (host.now() >= shard.askAt && nodes.stream().allMatch(peers::isUp)) {
        shard.askAt =
            host.now() + Math.clamp((host.now() - shard.since) / 4, FIRST_WAIT, LONGEST_WAIT);
        shard.surveys++;
        Survey.Builder survey =
            Survey.newBuilder()
                .setId(shard.surveyId)
                .setRun(standing.run())
                .addShards(entry.getKey());
        PeerMessage message = PeerMessage.newBuilder().setSurvey(survey).build();
        nodes.forEach(node -> host.network().send(node, Link.STATE, message));
        return;
      }
    }
  }

  /** A node that keeps a device compares it as it catches up, and so learns if a split is over. */
  private void noteSplits() {
    if (wereSplit.isEmpty() && splits.devices().isEmpty()) {
      return;
    }
    uncompared.removeIf(device -> !host.keeps(device) || hasCompared(device));
    Set<String> devices = new TreeSet<>(wereSplit);
    devices.removeIf(device -> host.keeps(device) && hasCompared(device));
    devices.addAll(splits.devices());
    devices.removeIf(device -> replica.device(device) == null);
    save(devices);
  }

  private void save(Set<String> split) {
    if (!split.equals(wereSplit)) {
      wereSplit = split;
      host.store().saveSplitDevices(split);
    }
    splits.setRemembered(
        Set.copyOf(
            Sets.filter(
                split, device -> uncompared.contains(device) || mayHaveAnotherVersionOf(device))));
  }

  private boolean mayHaveAnotherVersionOf(String device) {
    Leftover shard = left.get(host.map().numberOf(device));
    return shard != null
        && !replica.logsOf(device).stream().allMatch(log -> shard.continued.contains(log.id()));
  }

  /** The shorter copy finds a split, so the peers must have caught up too. */
  private boolean hasCompared(String device) {
    List<String> others = host.peersOf(device);
    return standing.hasCaughtUp()
        && hasMadeUpForAbsences
        && peers.statuses().stream()
            .allMatch(node -> !others.contains(node.name()) || (node.up() && node.caughtUp()));
  }

  public void onHeads(String from, Heads heads) {
    for (Map.Entry<Integer, Leftover> entry : left.entrySet()) {
      if (entry.getValue().surveyId == heads.getId()) {
        compare(entry.getKey(), entry.getValue(), from, heads);
        return;
      }
    }
  }

  private void compare(int number, Leftover shard, String peer, Heads heads) {
    Map<StreamId, Head> theirs = new HashMap<>();
    heads.getHeadsList().forEach(head -> theirs.put(WireForms.id(head), head));
    boolean caughtUp = heads.getTrustList().equals(List.of(Trust.TRUST_CAUGHT_UP));
    ListMultimap<String, Head> byDevice = Multimaps.index(heads.getHeadsList(), Head::getDevice);
    for (String device : replica.devicesOf(number)) {
      Set<String> safeOn = shard.safeOn.computeIfAbsent(device, _ -> new HashSet<>());
      boolean covered = true;
      for (StreamLog log : replica.logsOf(device)) {
        Head head = theirs.get(log.id());
        if (head != null) {
          covered &= covers(head, log);
          compareContent(shard, peer, caughtUp, head, log);
        } else if (caughtUp && hasBeenFreed(log, byDevice.get(device))) {
          shard.continued.add(log.id());
        } else {
          covered = false;
        }
      }
      if (covered) {
        safeOn.add(peer);
      } else {
        safeOn.remove(peer);
        complain(shard, peer, device);
      }
      if (safeOn.containsAll(host.replicasOf(device))
          && !mayHaveAnotherVersionOf(device)
          && !splits.devices().contains(device)) {
        replica.delete(device);
      }
    }
    if (replica.devicesOf(number).isEmpty()) {
      left.remove(number);
    }
  }

  private static boolean covers(Head theirs, StreamLog own) {
    long length = own.confirmed().length();
    return theirs.getBegan() == own.began()
        && StreamEnd.confirmed(theirs).covers(StreamEnd.confirmed(own))
        && (theirs.getConfirmedLength() > length
            || theirs.getConfirmedHash() == own.hashAt(length));
  }

  private void compareContent(
      Leftover shard, String peer, boolean caughtUp, Head theirs, StreamLog own) {
    StreamId id = own.id();
    List<String> nodes = host.replicasOf(id.device());
    if (shard.continued.contains(id) || shard.undecided.contains(id)) {
      return;
    } else if (splits.differs(own, theirs)) {
      onVerdict(id, Verdict.DIFFERS);
    } else if (!covers(theirs, own)) {
      // A holder that has caught up is seldom shorter, so this reads few blocks.
      if (caughtUp
          && !wereSplit.contains(id.device())
          && Splits.differsAt(own, theirs.getConfirmedLength(), theirs.getConfirmedHash())) {
        onVerdict(id, Verdict.DIFFERS);
      }
    } else if (theirs.getConfirmedLength() == own.confirmed().length()
        || own.confirmed().length() == 0
        || !splits.isComparable(id)) {
      shard.continued.add(id);
    } else if (peer.equals(nodes.get(shard.surveys % nodes.size()))) {
      continuations.compare(peer, theirs, own);
    }
  }

  public void onCopies(Copies copies) {
    continuations.onCopies(copies);
  }

  private void onVerdict(StreamId id, Verdict verdict) {
    Leftover shard = left.get(host.map().numberOf(id.device()));
    boolean wasSplit = wereSplit.contains(id.device());
    if (shard == null || replica.find(id) == null) {
      return;
    } else if (verdict == Verdict.DIFFERS) {
      if (!wasSplit) {
        LOG.error(
            "{}: the nodes that now hold it have confirmed other entries; keeping these. See \"Split histories\" in docs/replication.md",
            id);
        save(new TreeSet<>(Sets.union(wereSplit, Set.of(id.device()))));
      }
    } else if (verdict == Verdict.UNKNOWN && id.kind() == StreamKind.STATE) {
      if (shard.undecided.isEmpty()) {
        LOG.warn(
            "{}: too much has been swept since it left this node to compare the copies. Keeping this one, and any like it in its shard. See \"Split histories\" in docs/replication.md",
            id);
      }
      shard.undecided.add(id);
    } else {
      // Counts and packets go oldest first, so if further ones have expired, so have all here.
      shard.continued.add(id);
      shard.askAt = Math.min(shard.askAt, host.now() + FIRST_WAIT);
    }
  }

  /**
   * For a stream that a peer lacks, although it has caught up. Nothing sweeps the copy here any
   * more, so it may be whole when retention has left nothing of it there.
   */
  private static boolean hasBeenFreed(StreamLog own, List<Head> ofDevice) {
    StreamId id = own.id();
    List<Head> alike =
        ofDevice.stream().filter(head -> WireForms.kind(head.getKind()) == id.kind()).toList();
    OptionalLong ended =
        alike.stream()
            .filter(head -> head.getIncarnation() > id.incarnation())
            .mapToLong(Head::getBegan)
            .min();
    // A device's first and last streams are never freed.
    if (ended.isEmpty()
        || alike.stream().allMatch(head -> head.getIncarnation() > id.incarnation())) {
      return false;
    }
    long floor = alike.stream().mapToLong(Head::getFloor).max().orElseThrow();
    return own.length() == 0
        || ended.getAsLong() <= floor
        || (id.kind() != StreamKind.STATE && endsBefore(own, floor));
  }

  /** Counts and packets may have ended long before their incarnation did. */
  private static boolean endsBefore(StreamLog blocks, long time) {
    try {
      return blocks.read(blocks.length(), blocks.length(), 1).entries().stream()
          .allMatch(last -> Entries.time(blocks.id().kind(), last) < time);
    } catch (BlockStoreException unreadable) {
      return false;
    }
  }

  private void complain(Leftover shard, String peer, String device) {
    if (host.now() - shard.since >= MINUTE && host.now() >= complainAt) {
      complainAt = host.now() + 10 * MINUTE;
      LOG.error(
          "The map gives {} to {}, which lacks records of it that are here. Keeping {} such shards",
          device,
          peer,
          left.size());
    }
  }
}
