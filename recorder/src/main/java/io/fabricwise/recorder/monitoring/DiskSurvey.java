package io.fabricwise.recorder.monitoring;

import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamStore.Lane;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** What this node's store takes, against its budgets and its disk. */
public final class DiskSurvey implements Runnable {
  private final Gauges gauges;
  private final Store store;
  private final Path data;

  public DiskSurvey(Metrics metrics, Store store, Path data) {
    this.gauges = new Gauges(metrics);
    this.store = store;
    this.data = data;
  }

  @Override
  public void run() {
    Store.Usage usage = store.usage();
    StoreOptions options = store.options();
    gauges.set(
        "store.bytes",
        "Disk that the store takes",
        "tier",
        Map.of(
            "changes",
            usage.stateBlocks() + usage.stateIndex(),
            "counts",
            usage.counts(),
            "packets",
            usage.packets(),
            "journal",
            usage.journal() + usage.catalogs()));
    gauges.set(
        "store.budget.bytes",
        "Disk that a tier may take",
        "tier",
        Map.of(
            "changes", options.changesBudgetBytes(),
            "counts", options.countsBudgetBytes(),
            "packets", options.packetBudgetBytes()));
    gauges.set(
        "store.refusing",
        "1 while the disk is too full or too slow for more",
        "tier",
        Map.of(
            "changes", store.hasRoom(Lane.STATE) ? 0 : 1,
            "packets", store.hasRoom(Lane.PACKETS) ? 0 : 1));
    gauges.set(
        "store.damaged.blocks",
        "Found damaged, and not mended yet",
        store.history(() -> 0).damagedBlocks());
    try {
      gauges.set("disk.free.bytes", "Free on the data's disk", options.disk().freeBytes(data));
      gauges.set("disk.size.bytes", "The data's disk", Files.getFileStore(data).getTotalSpace());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
