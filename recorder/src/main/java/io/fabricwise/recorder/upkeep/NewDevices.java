package io.fabricwise.recorder.upkeep;

import io.fabricwise.model.Relations;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.LocalHistory;
import io.fabricwise.recorder.store.Origin;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.upkeep.Mentions.Mention;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Tells a device that was added to a restored cluster from one that was lost, and has returned
 * late. It is new if the fabric's description had been back for a week without it, and then came to
 * name it. Each replica works that out again after a start, and until then shows the whole gap.
 */
final class NewDevices {
  /** How far a description may be behind the fabric. */
  private static final long SLACK_MICROS = 7 * Times.DAY;

  private static final int REST_FOR_EACH_WORK = 20;

  private final Store store;
  private final ClusterHistory cluster;
  private final Mentions mentions;
  private final Set<String> decided = new HashSet<>();
  private long pauseMicros = 50 * Times.MILLISECOND;

  NewDevices(Store store, ClusterHistory cluster) {
    this.store = store;
    this.cluster = cluster;
    mentions = new Mentions(cluster);
  }

  long pauseMicros() {
    return pauseMicros;
  }

  void step() throws IOException {
    long began = System.nanoTime();
    pauseMicros = Times.SECOND;
    if (store.origin().isPresent()) {
      decideAll(store.origin().get().breaks().stream().map(Origin.Break::restoredAt).toList());
      long took = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - began);
      pauseMicros = Math.max(Times.SECOND, REST_FOR_EACH_WORK * took);
    }
  }

  private void decideAll(List<Long> restores) throws IOException {
    long now = cluster.now();
    LocalHistory local = store.history(cluster::now);
    boolean hasRead = false;
    for (String device : local.devices()) {
      if (decided.contains(device) || device.equals(Relations.INVENTORY_DEVICE)) {
        continue;
      }
      long began = local.coverage(device, StreamKind.STATE).began();
      if (began <= restores.getFirst() + SLACK_MICROS) {
        decided.add(device);
      } else if (began != Long.MAX_VALUE) {
        if (!hasRead) {
          mentions.readInventory();
          hasRead = true;
        }
        // Silence means nothing about a device that then ran for long without a mention.
        List<Mention> found = mentions.of(device, began + SLACK_MICROS);
        List<Long> absentAt =
            restores.stream().flatMap(restore -> absentAfter(restore, found).stream()).toList();
        store.noteNew(device, absentAt);
        if (now > began + SLACK_MICROS) {
          decided.add(device);
        }
      }
    }
  }

  private static Optional<Long> absentAfter(long restoredAt, List<Mention> found) {
    return found.stream()
        .map(mention -> knownFrom(mention.coverage(), restoredAt))
        .filter(back -> found.stream().allMatch(mention -> back < mention.time() - SLACK_MICROS))
        .map(back -> back + SLACK_MICROS)
        .min(Long::compare);
  }

  /** The first moment from then on that is in no gap. */
  private static long knownFrom(Coverage coverage, long time) {
    long known = Math.max(time, coverage.began());
    for (Coverage.Hole hole : coverage.holes()) {
      if (hole.reason() == Reason.GAP && hole.from() <= known) {
        known = Math.max(known, hole.to());
      }
    }
    return known;
  }
}
