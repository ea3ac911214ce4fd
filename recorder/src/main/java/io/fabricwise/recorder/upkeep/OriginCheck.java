package io.fabricwise.recorder.upkeep;

import com.google.common.collect.Sets;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Times;
import io.fabricwise.recorder.store.FirstStart;
import io.fabricwise.recorder.store.Origin;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.streams.member.StreamNode;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Each host is restored by itself, so only at their first start can the nodes see that they have
 * one backup between them, and all of it, and settle on one time for the restore. A node that is
 * added or emptied learns of it from the others.
 */
final class OriginCheck {
  private final Store store;
  private final StreamNode streams;
  private final Nodes nodes;
  private final FirstStart firstStart;
  private final Consumer<Throwable> onFailure;
  private final Set<String> withSameBackup = new TreeSet<>();
  private final Set<String> notRestored = new TreeSet<>();
  private @Nullable Origin common;
  private boolean refused;
  private boolean hasAsked;

  OriginCheck(
      Store store,
      StreamNode streams,
      Nodes nodes,
      FirstStart firstStart,
      Consumer<Throwable> onFailure) {
    this.firstStart = firstStart;
    this.store = store;
    this.streams = streams;
    this.nodes = nodes;
    this.onFailure = onFailure;
  }

  long pauseMicros() {
    boolean settled = refused || store.origin().filter(Origin::agreed).isPresent();
    return settled && hasAsked ? Times.SECOND : 50 * Times.MILLISECOND;
  }

  Call.Restored.Reply reply() {
    // Asked first: a host that was left out learns the origin before it copies anything.
    boolean hasRecords = !store.history(streams::now).allDevices().isEmpty();
    Origin own = store.origin().orElse(null);
    return new Call.Restored.Reply(own, hasRecords && own == null, firstStart.time());
  }

  void step() throws IOException, InterruptedException {
    hasAsked = true;
    if (common == null) {
      common = store.origin().orElse(null);
    }
    // A node that waits for this check sees no peer as up.
    for (String peer : common == null ? streams.restoredPeers() : nodes.others()) {
      if (!refused && !withSameBackup.contains(peer) && !notRestored.contains(peer)) {
        hear(peer);
        keepIfAgreed();
      }
    }
    if (!refused
        && common != null
        && !common.agreed()
        && Sets.union(withSameBackup, notRestored).containsAll(nodes.others())) {
      decide(common);
    }
    keepIfAgreed();
  }

  private void keepIfAgreed() throws IOException {
    if (common != null && common.agreed() && !store.origin().equals(Optional.of(common))) {
      store.agreeOn(common);
    }
  }

  private void hear(String peer) throws IOException, InterruptedException {
    Call.Restored.Reply reply;
    try {
      reply = nodes.ask(peer, new Call.Restored());
    } catch (IOException downOrOlder) {
      return;
    }
    Origin theirs = reply.origin();
    if (common == null) {
      common = (theirs != null && theirs.agreed()) ? theirs : null;
      firstStart.hear(common == null ? 0 : reply.firstStart());
    } else if (theirs != null && theirs.backup().equals(common.backup())) {
      withSameBackup.add(peer);
      common = common.with(theirs);
      firstStart.hear(reply.firstStart());
    } else if ((theirs == null ? reply.hasOwnRecords() : theirs.agreed()) && !common.agreed()) {
      stop(
          "%s was restored into a cluster that already has data, on %s. Empty its data folder, and the other nodes will refill it"
              .formatted(streams.self(), peer));
    } else if (theirs == null || common.agreed()) {
      notRestored.add(peer);
    } else {
      refuse(
          "%s was restored from the backup of %s, and %s from that of %s"
              .formatted(
                  streams.self(),
                  Times.format(common.takenAt()),
                  peer,
                  Times.format(theirs.takenAt())));
    }
  }

  /** A host that was left out is refilled like an empty disk, if every shard is on another. */
  private void decide(Origin own) throws IOException {
    if (streams.placement().shards().stream().anyMatch(notRestored::containsAll)) {
      refuse(
          String.join(", ", notRestored)
              + " have not been restored, so some devices are on no node");
    } else {
      common = own.asAgreed();
    }
  }

  private void refuse(String reason) {
    stop(
        reason
            + ". Stop all the nodes, empty their data folders, and restore one backup on every host");
  }

  private void stop(String message) {
    refused = true;
    onFailure.accept(new BadInputException(message));
  }
}
