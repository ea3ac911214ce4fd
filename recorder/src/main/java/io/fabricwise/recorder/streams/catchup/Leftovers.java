package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.shelf.ShelfException;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.recorder.streams.peers.Peers;
import io.fabricwise.recorder.streams.replica.Entries;
import io.fabricwise.recorder.streams.replica.Replica;
import io.fabricwise.recorder.streams.replica.StreamEnd;
import io.fabricwise.recorder.streams.replica.WireForms;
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
 * <p>A longer stream cannot be compared by its head. So for a device that has been {@linkplain
 * Splits split}, which is noted on the disk, only the same hash will do.
 */
public final class Leftovers {
  private static final Logger LOG = LoggerFactory.getLogger(Leftovers.class);
  private static final long FIRST_WAIT = 200 * MILLISECOND;
  private static final long LONGEST_WAIT = 30 * SECOND;

  /** One shard, and for each of its devices the nodes that have shown all that is here. */
  private static final class Leftover {
    final Map<String, Set<String>> safeOn = new HashMap<>();
    final long surveyId;
    final long since;
    long askAt;

    Leftover(long surveyId, long now) {
      this.surveyId = surveyId;
      since = now;
      askAt = now;
    }
  }

  private final Host host;
  private final Replica replica;
  private final Peers peers;
  private final Standing standing;
  private final Splits splits;
  private final Map<Integer, Leftover> left = new TreeMap<>();
  private Set<String> wereSplit;
  private long complainAt = Long.MIN_VALUE;

  public Leftovers(Host host, Replica replica, Peers peers, Standing standing, Splits splits) {
    this.splits = splits;
    this.host = host;
    this.replica = replica;
    this.peers = peers;
    this.standing = standing;
    wereSplit = host.store().splitDevices();
    followMap();
  }

  public void followMap() {
    left.clear();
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
  }

  /** Asks about one shard at most, and about each ever less often. */
  public void tick() {
    noteSplits();
    for (Map.Entry<Integer, Leftover> entry : left.entrySet()) {
      Leftover shard = entry.getValue();
      List<String> nodes = host.map().shards().get(entry.getKey()).nodes();
      if (host.now() >= shard.askAt && nodes.stream().allMatch(peers::isUp)) {
        shard.askAt =
            host.now() + Math.clamp((host.now() - shard.since) / 4, FIRST_WAIT, LONGEST_WAIT);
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

  /** Only a node that keeps a device compares it again, and so can learn that a split is over. */
  private void noteSplits() {
    if (wereSplit.isEmpty() && splits.devices().isEmpty()) {
      return;
    }
    Set<String> devices = new TreeSet<>(wereSplit);
    devices.removeIf(device -> host.keeps(device) && hasCompared(device));
    devices.addAll(splits.devices());
    devices.removeIf(device -> replica.device(device) == null);
    if (!devices.equals(wereSplit)) {
      wereSplit = devices;
      host.store().saveSplitDevices(devices);
    }
  }

  private boolean hasCompared(String device) {
    return standing.hasCaughtUp() && host.peersOf(device).stream().allMatch(peers::isUp);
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
      if (replica.logsOf(device).stream()
          .allMatch(
              log ->
                  theirs.containsKey(log.id())
                      ? covers(requireNonNull(theirs.get(log.id())), log)
                      : caughtUp && hasBeenFreed(log, byDevice.get(device)))) {
        safeOn.add(peer);
      } else {
        safeOn.remove(peer);
        complain(shard, peer, device);
      }
      if (safeOn.containsAll(host.replicasOf(device)) && !splits.devices().contains(device)) {
        replica.delete(device);
      }
    }
    if (replica.devicesOf(number).isEmpty()) {
      left.remove(number);
    }
  }

  private boolean covers(Head theirs, StreamLog own) {
    long length = own.confirmed().length();
    return theirs.getBegan() == own.began()
        && StreamEnd.confirmed(theirs).covers(StreamEnd.confirmed(own))
        && ((theirs.getConfirmedLength() > length && !wasSplit(own.id()))
            || theirs.getConfirmedHash() == own.hashAt(length));
  }

  private boolean wasSplit(StreamId id) {
    return id.kind() == StreamKind.STATE && wereSplit.contains(id.device());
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
    } catch (ShelfException unreadable) {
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
