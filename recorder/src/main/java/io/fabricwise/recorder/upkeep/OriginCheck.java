package io.fabricwise.recorder.upkeep;

import com.google.common.collect.Sets;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Placement;
import io.fabricwise.model.Times;
import io.fabricwise.recorder.store.Origin;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.streams.Streams;
import java.io.IOException;
import java.util.List;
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
  /** More than are ever empty at once in a cluster that has kept its data. */
  private static final int ENOUGH_DENIALS = Placement.COPIES;

  private final Store store;
  private final Streams streams;
  private final Nodes nodes;
  private final Consumer<Throwable> onFailure;
  private final Set<String> withSameBackup = new TreeSet<>();
  private final Set<String> notRestored = new TreeSet<>();
  private boolean over;

  OriginCheck(Store store, Streams streams, Nodes nodes, Consumer<Throwable> onFailure) {
    this.store = store;
    this.streams = streams;
    this.nodes = nodes;
    this.onFailure = onFailure;
  }

  private boolean isWaiting() {
    return store.origin().filter(origin -> !origin.agreed()).isPresent();
  }

  long pauseMicros() {
    return over ? Times.HOUR : isWaiting() ? 50 * Times.MILLISECOND : Times.SECOND;
  }

  void step() throws IOException, InterruptedException {
    Origin own = store.origin().orElse(null);
    List<String> others = nodes.others();
    over =
        own == null ? notRestored.size() >= Math.min(ENOUGH_DENIALS, others.size()) : own.agreed();
    for (String peer : others) {
      // A node that waits for this check is silent, and sees none as up.
      if (!over
          && (own != null || nodes.isUp(peer))
          && !withSameBackup.contains(peer)
          && !notRestored.contains(peer)) {
        hear(peer, own);
      }
    }
    if (!over && own != null && Sets.union(withSameBackup, notRestored).containsAll(others)) {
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
    if (theirs == null) {
      notRestored.add(peer);
      over = own == null && notRestored.size() >= ENOUGH_DENIALS;
    } else if (own != null && !theirs.backup().equals(own.backup())) {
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
    } else if (own != null) {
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
