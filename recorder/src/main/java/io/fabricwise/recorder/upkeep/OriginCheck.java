package io.fabricwise.recorder.upkeep;

import com.google.common.collect.Sets;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Times;
import io.fabricwise.recorder.store.Origin;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.streams.member.StreamNode;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Each host is restored by itself, so only at their first start can the nodes see that they have
 * one backup between them, and all of it. A node that is added or emptied learns of it from the
 * others.
 */
final class OriginCheck {
  private final Store store;
  private final StreamNode streams;
  private final Nodes nodes;
  private final Consumer<Throwable> onFailure;
  private final Set<String> withSameBackup = new TreeSet<>();
  private final Set<String> notRestored = new TreeSet<>();
  private boolean over;

  OriginCheck(Store store, StreamNode streams, Nodes nodes, Consumer<Throwable> onFailure) {
    this.store = store;
    this.streams = streams;
    this.nodes = nodes;
    this.onFailure = onFailure;
  }

  long pauseMicros() {
    return over ? Times.HOUR : 50 * Times.MILLISECOND;
  }

  void step() throws IOException, InterruptedException {
    Origin own = store.origin().orElse(null);
    over |= own != null && own.agreed();
    // A node that waits for this check sees no peer as up.
    for (String peer : own == null ? streams.restoredPeers() : nodes.others()) {
      if (!over && !withSameBackup.contains(peer) && !notRestored.contains(peer)) {
        hear(peer, own);
      }
    }
    if (!over
        && own != null
        && Sets.union(withSameBackup, notRestored).containsAll(nodes.others())) {
      decide(own);
    }
  }

  private void hear(String peer, @Nullable Origin own) throws IOException, InterruptedException {
    Origin theirs;
    try {
      theirs = nodes.ask(peer, new Call.Restored()).origin();
    } catch (IOException downOrOlder) {
      return;
    }
    if (own == null) {
      if (theirs != null && theirs.agreed()) {
        store.agreeOn(theirs);
        over = true;
      }
    } else if (theirs == null) {
      notRestored.add(peer);
    } else if (!theirs.backup().equals(own.backup())) {
      refuse(
          "%s was restored from the backup of %s, and %s from that of %s"
              .formatted(
                  streams.self(),
                  Times.format(own.takenAt()),
                  peer,
                  Times.format(theirs.takenAt())));
    } else if (theirs.agreed()) {
      store.agreeOn(theirs);
      over = true;
    } else {
      withSameBackup.add(peer);
    }
  }

  /** A host that was left out is refilled like an empty disk, if every shard is on another. */
  private void decide(Origin own) throws IOException {
    if (streams.placement().shards().stream().anyMatch(notRestored::containsAll)) {
      refuse(
          String.join(", ", notRestored)
              + " have not been restored, so some devices are on no node");
    } else {
      store.agreeOn(own);
      over = true;
    }
  }

  private void refuse(String reason) {
    over = true;
    onFailure.accept(
        new BadInputException(
            reason
                + ". Stop all the nodes, empty their data folders, and restore one backup on every host"));
  }
}
