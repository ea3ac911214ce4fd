package io.fabricwise.recorder.node;

import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.BadInputException;
import io.fabricwise.recorder.store.DamagedStoreException;
import io.fabricwise.recorder.store.EnvironmentException;
import io.fabricwise.recorder.store.StoreFolder;
import io.fabricwise.recorder.store.blockstore.BlockStoreException;
import io.fabricwise.recorder.store.journal.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a recorder running through what its disk does. It waits for room to start in, reopens a
 * store that has run out of room, and starts again with an empty store when the old one is damaged
 * beyond mending.
 */
final class Supervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final long ROOM_TO_START_BYTES = 16 << 20;
  private static final int SECONDS_WITHOUT_DESCRIPTORS = 30;

  interface Starter {
    Recorder start(Consumer<Throwable> onFailure) throws IOException;
  }

  private final Path data;
  private final boolean hasPeers;
  private final Starter starter;
  private final Consumer<Throwable> onFailure;

  // Guarded by this.
  private @Nullable Recorder running;
  private int starts;
  private boolean closed;

  /** {@code onFailure} hears of all that a refill cannot put right, and should end the process. */
  Supervisor(Path data, boolean hasPeers, Starter starter, Consumer<Throwable> onFailure) {
    this.data = data;
    this.hasPeers = hasPeers;
    this.starter = starter;
    this.onFailure = onFailure;
  }

  synchronized void start() throws IOException, InterruptedException {
    PrivateFiles.createFolders(data);
    for (int waits = 0; !closed && Disk.LOCAL.freeBytes(data) < ROOM_TO_START_BYTES; waits++) {
      if (waits == 0) {
        LOG.error("The disk of {} is full. Free some of it; the node then starts by itself", data);
      }
      wait(500);
    }
    int start = ++starts;
    try {
      running = closed ? null : starter.start(failure -> failed(start, failure));
    } catch (DamagedStoreException damage) {
      startEmpty(damage);
    }
  }

  synchronized @Nullable Recorder running() {
    return running;
  }

  /** Returns when an operator has asked whichever recorder is running for a planned stop. */
  void awaitStopRequest() throws InterruptedException {
    Duration patience = Duration.ofSeconds(1);
    while (true) {
      Recorder recorder = running();
      if (recorder == null) {
        Thread.sleep(patience);
      } else if (recorder.awaitStopRequest(patience)) {
        return;
      }
    }
  }

  private void failed(int start, Throwable failure) {
    if (failure instanceof DamagedStoreException
        || EnvironmentException.mayPass(failure)
        || (failure instanceof BlockStoreException blockStore
            && blockStore.kind() == BlockStoreException.Kind.DISK_FULL)) {
      // The caller is one of the threads that a close waits for.
      Thread.ofPlatform().name("restart").start(() -> restart(start, failure));
    } else {
      onFailure.accept(failure);
    }
  }

  private synchronized void restart(int start, Throwable reason) {
    Recorder stopping = running;
    if (start != starts || stopping == null) {
      return;
    }
    running = null;
    try {
      stopping.close();
    } catch (IOException | RuntimeException failure) {
      LOG.warn("The store did not close cleanly: {}", failure.toString());
    }
    try {
      if (reason instanceof DamagedStoreException damage) {
        startEmpty(damage);
      } else if (EnvironmentException.mayPass(reason)) {
        startOnceFilesOpen(reason);
      } else {
        LOG.warn("The disk has room again; opening the store anew");
        start();
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      onFailure.accept(failure);
    }
  }

  /** After a failed write RocksDB and the journal take no more, until they are opened again. */
  private void startOnceFilesOpen(Throwable reason) throws IOException, InterruptedException {
    LOG.warn("Opening the store anew: {}", reason.toString());
    for (int attempt = 1; ; attempt++) {
      wait(1_000);
      try {
        start();
        return;
      } catch (IOException | RuntimeException failure) {
        if (attempt == SECONDS_WITHOUT_DESCRIPTORS || !EnvironmentException.mayPass(failure)) {
          throw failure;
        }
      }
    }
  }

  private void startEmpty(DamagedStoreException damage) throws IOException, InterruptedException {
    Path aside = StoreFolder.aside(data);
    if (!hasPeers) {
      throw new BadInputException(
          damage.getMessage()
              + ". There is no other node to refill it from, and its files are kept as they are. Put back what is missing, or restore a backup",
          damage);
    } else if (Files.exists(aside)) {
      throw new BadInputException(
          damage.getMessage()
              + ". So was the one before it, now in "
              + aside
              + ": replace the disk",
          damage);
    }
    LOG.error(
        "{}. Moving it to {}, and copying everything from the other nodes",
        damage.getMessage(),
        aside);
    StoreFolder.setAside(data, Disk.LOCAL);
    start();
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    Recorder stopping = running;
    running = null;
    if (stopping != null) {
      stopping.close();
    }
  }
}
