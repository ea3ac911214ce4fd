package io.fabricwise.recorder.streams.catchup;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.SealedBlocks;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.StreamLog.Suffix;
import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.store.Stub;
import io.fabricwise.recorder.store.blockstore.BlockStoreException;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.recorder.streams.peers.Term;
import io.fabricwise.recorder.streams.replica.Ranking;
import io.fabricwise.recorder.streams.replica.Repeats;
import io.fabricwise.recorder.streams.replica.Replica;
import io.fabricwise.recorder.streams.replica.SettledPast;
import io.fabricwise.recorder.streams.replica.StreamEnd;
import io.fabricwise.recorder.streams.replica.WireForms;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.peer.Copies;
import io.fabricwise.wire.peer.Copy;
import io.fabricwise.wire.peer.Fetch;
import io.fabricwise.wire.peer.Head;
import io.fabricwise.wire.peer.Heads;
import io.fabricwise.wire.peer.PeerMessage;
import io.fabricwise.wire.peer.Rank;
import io.fabricwise.wire.peer.Sealed;
import io.fabricwise.wire.peer.Survey;
import io.fabricwise.wire.peer.Wanted;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the peers' surveys and fetches, whether or not this node has caught up itself. */
public final class CatchUpServer {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpServer.class);

  /** The part of a copy that is taken on the loop, because it may change. */
  private record Begun(Copy.Builder copy, @Nullable StreamLog log) {}

  private final Host host;
  private final Replica replica;
  private final CatchUpState standing;
  private final Term term;

  public CatchUpServer(Host host, Replica replica, CatchUpState standing, Term term) {
    this.term = term;
    this.host = host;
    this.replica = replica;
    this.standing = standing;
  }

  public void onSurvey(String from, Survey survey) {
    Heads.Builder heads =
        Heads.newBuilder()
            .setId(survey.getId())
            .setMapVersion(host.map().version())
            .setRun(standing.run())
            .setTerm(term.current())
            .setFloor(term.floor())
            .addAllProbation(term.onProbationIn(survey.getShardsList()));
    for (String device : survey.getDevicesList()) {
      unknownTo(survey, device).forEach(log -> heads.addHeads(WireForms.head(log)));
      if (!standing.isWitness(device, survey.getPackets() ? Lane.PACKETS : Lane.STATE)) {
        heads.addUnsure(device);
      }
    }
    for (int shard : survey.getShardsList()) {
      heads.addTrust(standing.trust(shard));
      for (String device : replica.devicesOf(shard)) {
        unknownTo(survey, device).forEach(log -> heads.addHeads(head(log)));
      }
      if (survey.getEnoughHeads() > 0 && heads.getHeadsCount() >= survey.getEnoughHeads()) {
        break;
      }
    }
    // A question waits for a survey of devices, so that must not queue behind copies.
    Link link = survey.getDevicesCount() > 0 ? Link.STATE : Link.REPAIR;
    host.network().send(from, link, PeerMessage.newBuilder().setHeads(heads).build());
  }

  private List<StreamLog> unknownTo(Survey survey, String device) {
    List<StreamLog> logs = replica.logsOf(device);
    return SettledPast.sharedWith(survey.getPastsMap().get(device), logs).restOf(logs);
  }

  private Head head(StreamLog log) {
    Head head = WireForms.head(log);
    head = log.floor() == 0 ? head : head.toBuilder().setFloor(log.floor()).build();
    return head.hasRanks()
        ? head.toBuilder()
            .setRanks(standing.vouchedRanks(head.getDevice(), head.getRanks()))
            .build()
        : head;
  }

  public void onFetch(String from, Fetch fetch) {
    List<Begun> begun = new ArrayList<>();
    int room = fetch.getMaxBytes();
    for (int i = 0; i < fetch.getStreamsCount() && room > 0; i++) {
      begun.add(begin(fetch.getStreams(i), room));
      room -= begun.getLast().copy().getTail().getSerializedSize();
    }
    Runnable read =
        () -> {
          Copies.Builder copies = finish(fetch, begun);
          host.loopForCopies().execute(() -> send(from, copies));
        };
    // The asker may count a lock as this node's vote.
    if (fetch.getStreamsList().stream().anyMatch(each -> each.getRank() == Rank.RANK_LOCKED)) {
      host.afterSyncOfBothLanes(() -> host.reader().execute(read));
    } else {
      host.reader().execute(read);
    }
  }

  // The version is taken last, so that it is no older than any deletion that the reads met.
  private void send(String to, Copies.Builder copies) {
    copies.setMapVersion(host.map().version()).setRun(standing.run());
    host.network().send(to, Link.REPAIR, PeerMessage.newBuilder().setCopies(copies).build());
  }

  private Begun begin(Wanted wanted, int room) {
    Head theirs = wanted.getHead();
    StreamLog log = replica.find(WireForms.id(theirs));
    Copy.Builder copy = Copy.newBuilder().setRankValue(wanted.getRankValue());
    if (log == null) {
      return new Begun(
          copy.setHead(WireForms.emptyHead(WireForms.id(theirs))).setComplete(true), null);
    }
    long confirmed = log.confirmed().length();
    boolean holdsTheirs =
        confirmed <= theirs.getLength()
            && theirs.getLength() <= log.length()
            && log.hashAt(theirs.getLength()) == wanted.getHash();
    long have = holdsTheirs ? theirs.getLength() : theirs.getConfirmedLength();
    Ranking.Reach end = Ranking.reach(log, wanted.getRank());
    long beforeTail = Math.clamp(theirs.getLength(), confirmed, end.length());
    Batch tail = WireForms.batchAfter(log, beforeTail, end, room);
    if (!StreamEnd.confirmed(log).covers(end.extent())) {
      copy.setTail(tail).setHashBeforeTail(log.hashAt(beforeTail));
    }
    return new Begun(
        copy.setHead(WireForms.head(log))
            .setFirstSeq(have + 1)
            .setComplete(WireForms.lastSeq(tail) == end.length()),
        log);
  }

  private static Copies.Builder finish(Fetch fetch, List<Begun> begun) {
    Copies.Builder copies = Copies.newBuilder().setId(fetch.getId());
    int room = fetch.getMaxBytes();
    for (int i = 0; i < begun.size() && room > 0; i++) {
      Copy.Builder copy = begun.get(i).copy();
      StreamLog log = begun.get(i).log();
      Repeats repeats = new Repeats();
      if (log != null && copy.getFirstSeq() <= copy.getHead().getConfirmedLength()) {
        addConfirmed(copy, log, room, fetch.getStreams(i), repeats);
      }
      copies.addCopies(copy);
      room -= Math.max(repeats.charge(), copies.getCopies(i).getSerializedSize());
      room -= SealedBlocks.charge(copy.getSealed());
    }
    return copies;
  }

  private static void addConfirmed(
      Copy.Builder copy, StreamLog log, int room, Wanted wanted, Repeats repeats) {
    long last = copy.getHead().getConfirmedLength();
    long inBlocks = 0;
    if (wanted.getTakesSealed() && log.id().kind() == StreamKind.STATE) {
      Sealed sealed = log.readSealed(copy.getFirstSeq(), last, room);
      if (sealed.getBlocksCount() > 0) {
        copy.setSealed(sealed);
        inBlocks = sealed.getLastSeq() + 1 - copy.getFirstSeq();
      }
    }
    int left = room - SealedBlocks.charge(copy.getSealed());
    if (left > 0 && copy.getFirstSeq() + inBlocks <= last) {
      addEntries(copy, log, copy.getFirstSeq() + inBlocks, left, wanted, repeats);
    }
    if (copy.getFirstSeq() + inBlocks + copy.getEntriesCount() <= last) {
      copy.clearTail().setComplete(false);
    }
  }

  private static void addEntries(
      Copy.Builder copy, StreamLog log, long first, int room, Wanted wanted, Repeats repeats) {
    boolean onlyIfNext = wanted.getOnlyIfNext();
    long last = copy.getHead().getConfirmedLength();
    try {
      Suffix suffix = log.read(first, onlyIfNext ? first : last, room);
      if (onlyIfNext && suffix.firstSeq() == first && suffix.entries().size() <= last - first) {
        suffix = log.read(first, last, room);
      }
      if (suffix.firstSeq() > first) {
        copy.setFirstSeq(suffix.firstSeq())
            .setHashAfterExpired(suffix.hashBefore())
            .setExpiredFrom(suffix.expiredFrom())
            .setExpiredBefore(suffix.expiredBefore());
      }
      boolean isState = log.id().kind() == StreamKind.STATE;
      if (wanted.getTakesRepeats() && isState) {
        suffix.entries().forEach(repeats::add);
        while (repeats.leaveRoomIn(room) && first + repeats.packed().size() <= last) {
          log.read(first + repeats.packed().size(), last, room - repeats.charge())
              .entries()
              .forEach(repeats::add);
        }
      } else {
        copy.addAllEntries(suffix.entries());
      }
      long theirs = Math.min(wanted.getHead().getConfirmedLength(), last);
      if (isState && theirs > 0 && (hasStub(suffix.entries()) || hasStub(repeats.packed()))) {
        StreamLog.Past past = log.pastAt(theirs);
        copy.setPastSeq(past.seq()).setPastHash(past.hash());
      }
    } catch (BlockStoreException e) {
      // One damaged block must not keep the asker from the other streams, or the other peer.
      LOG.error("{}: cannot read entry {} for a peer", log.id(), copy.getFirstSeq(), e);
    }
    copy.addAllEntries(repeats.packed());
  }

  private static boolean hasStub(List<ByteString> entries) {
    return entries.stream().anyMatch(entry -> !entry.isEmpty() && Stub.is(entry));
  }
}
