package io.fabricwise.recorder.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.RateLimiter;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.api.Revoked;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked credentials. The set only grows, so nodes need no agreement: each keeps the union of
 * what it hears. A revocation is done once most nodes have it on disk, and a starting node lets
 * nobody but its peers in until it has heard from most of them.
 */
public final class Revocations implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Revocations.class);

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("revocations").daemon().factory());
  private final Path file;
  private final Supplier<List<ClusterApi>> peers;
  private volatile Set<String> serials = Set.of();
  private volatile boolean current;
  private final RateLimiter complaints = RateLimiter.create(1.0 / 60);

  public Revocations(Path file, Supplier<List<ClusterApi>> peers) throws IOException {
    this.file = file;
    this.peers = peers;
    if (Files.exists(file)) {
      serials = Set.copyOf(Json.read(Files.readAllBytes(file), Revoked.class).serials());
    }
    timer.execute(this::gossip);
  }

  boolean contains(String serial) {
    return serials.contains(serial);
  }

  public boolean isCurrent() {
    return current;
  }

  /** Adds what a peer knows, and returns all that is known here. */
  public synchronized Revoked merge(Revoked heard) {
    SortedSet<String> all = new TreeSet<>(serials);
    if (all.addAll(heard.serials())) {
      try {
        PrivateFiles.replace(file, Json.write(new Revoked(all)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      serials = Set.copyOf(all);
    }
    return new Revoked(all);
  }

  /** Returns whether most nodes now have the revocations. */
  public boolean revoke(Revoked more) {
    merge(more);
    return exchangeWithMost(peers.get());
  }

  public Revoked all() {
    return new Revoked(new TreeSet<>(serials));
  }

  private void gossip() {
    try {
      List<ClusterApi> others = peers.get();
      if (!current) {
        current = exchangeWithMost(others);
      } else if (!others.isEmpty()) {
        exchange(List.of(others.get(ThreadLocalRandom.current().nextInt(others.size()))), 1);
      }
    } finally {
      var _ = timer.schedule(this::gossip, current ? 1000 : 50, TimeUnit.MILLISECONDS);
    }
  }

  private boolean exchangeWithMost(List<ClusterApi> others) {
    return exchange(others, (others.size() + 1) / 2);
  }

  private boolean exchange(List<ClusterApi> others, int needed) {
    byte[] known = Json.write(all()).getBytes(UTF_8);
    Semaphore done = new Semaphore(0);
    AtomicInteger answered = new AtomicInteger();
    for (ClusterApi peer : others) {
      var _ =
          peer.post("peer/revocations", known)
              .thenAccept(reply -> merge(Json.read(reply, Revoked.class)))
              .whenComplete(
                  (_, error) -> {
                    if (error == null) {
                      answered.incrementAndGet();
                    } else if (String.valueOf(error.getMessage()).contains(Gate.ENDED)) {
                      complainOfOwnCredential();
                    } else {
                      LOG.debug("A peer's revocations could not be read", error);
                    }
                    done.release();
                  });
    }
    try {
      for (int left = others.size();
          left > 0 && answered.get() < needed && done.tryAcquire(3, TimeUnit.SECONDS); ) {
        left--;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return answered.get() >= needed;
  }

  private void complainOfOwnCredential() {
    if (complaints.tryAcquire()) {
      LOG.error(
          "The other nodes turn this one away: its certificate {}. Run `fabricwise credential rotate` for it, and copy the new credential.pem here if that says so",
          Gate.ENDED);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
