package io.fabricwise.recorder.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.util.concurrent.RateLimiter;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.access.KnownRevocations;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.api.Revoked;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked credentials. The set only grows, so nodes need no agreement: each keeps the union of
 * what it hears, and believes it whether or not it can save it. A revocation is done once most
 * nodes have it on disk. A node lets nobody but its peers in until it has heard from most of them,
 * after its start and whenever they turn it away, since it would then hear of no more revocations.
 */
public final class Revocations implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Revocations.class);
  private static final long GOSSIP_MILLIS = 1_000;
  private static final long STARTING_GOSSIP_MILLIS = 50;
  private static final long REPLY_SECONDS = 3;

  /** A node's reply to a peer. {@code unsaved}: some of these are not on its disk. */
  public record Held(
      SortedSet<String> serials,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean unsaved) {}

  /** What one round of asking peers brought. */
  private static final class Round {
    final AtomicInteger answered = new AtomicInteger();
    final AtomicInteger saved = new AtomicInteger();
    volatile boolean turnedAway;
  }

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("revocations").daemon().factory());
  private final Path file;
  private final KnownRevocations spare;
  private final Supplier<List<ClusterApi>> peers;
  private final CompletableFuture<Void> firstRound = new CompletableFuture<>();
  private final RateLimiter complaints = RateLimiter.create(1.0 / 60);
  private volatile Set<String> serials = Set.of();
  private volatile int savedCount;
  private volatile boolean current;
  private volatile boolean shutOut;

  /** {@code spare} is the cluster folder's copy, which outlives the disk of {@code file}. */
  public Revocations(Path file, KnownRevocations spare, Supplier<List<ClusterApi>> peers)
      throws IOException {
    this.file = file;
    this.spare = spare;
    this.peers = peers;
    if (Files.exists(file)) {
      serials = Set.copyOf(Json.read(Files.readAllBytes(file), Revoked.class).serials());
      savedCount = serials.size();
      spare.add(serials);
    }
    merge(new Revoked(spare.serials()));
    timer.execute(this::gossip);
  }

  boolean contains(String serial) {
    return serials.contains(serial);
  }

  /** A new set replaces it when it grows. */
  Set<String> serials() {
    return serials;
  }

  int count() {
    return serials.size();
  }

  public boolean isCurrent() {
    return current;
  }

  /** Whether the peers refuse this node's own certificate. */
  boolean isShutOut() {
    return shutOut;
  }

  /** Done once most peers have answered this node's first question, or could not. */
  CompletableFuture<Void> firstRound() {
    return firstRound;
  }

  /** Adds what a peer knows, and returns all that is known here. */
  public synchronized Held merge(Revoked heard) {
    SortedSet<String> all = new TreeSet<>(serials);
    if (all.addAll(heard.serials())) {
      serials = Set.copyOf(all);
      spare.add(all);
    }
    if (savedCount < all.size()) {
      try {
        PrivateFiles.replace(file, Json.write(new Revoked(all)));
        savedCount = all.size();
      } catch (IOException e) {
        if (complaints.tryAcquire()) {
          LOG.error("The revocations hold, but cannot be saved in {}: {}", file, e.toString());
        }
      }
    }
    return new Held(all, savedCount < all.size() ? true : null);
  }

  /** Returns whether most nodes now have the revocations on disk. */
  public boolean revoke(Revoked more) {
    List<ClusterApi> others = peers.get();
    int needed = most(others) + (merge(more).unsaved() == null ? 0 : 1);
    Predicate<Round> done = round -> round.saved.get() >= needed;
    return done.test(exchange(others, done));
  }

  public Revoked all() {
    return new Revoked(new TreeSet<>(serials));
  }

  private void gossip() {
    try {
      List<ClusterApi> others = peers.get();
      // One refusal may be of an old connection, made before this node's certificate was replaced.
      if (!current || isTurnedAwayByOneOf(others)) {
        Predicate<Round> heardMost = round -> round.answered.get() >= most(others);
        Round round = exchange(others, heardMost);
        if (heardMost.test(round)) {
          shutOut = false;
          current = true;
        } else if (round.turnedAway) {
          shutOut = true;
          current = false;
          complainOfOwnCredential();
        }
      }
    } finally {
      firstRound.complete(null);
      var _ =
          timer.schedule(
              this::gossip,
              current || shutOut ? GOSSIP_MILLIS : STARTING_GOSSIP_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  private boolean isTurnedAwayByOneOf(List<ClusterApi> others) {
    if (others.isEmpty()) {
      // Saves what a full disk refused.
      merge(all());
      return false;
    }
    ClusterApi one = others.get(ThreadLocalRandom.current().nextInt(others.size()));
    return exchange(List.of(one), _ -> false).turnedAway;
  }

  /** How many of the others make a majority with this node. */
  private static int most(List<ClusterApi> others) {
    return (others.size() + 1) / 2;
  }

  private Round exchange(List<ClusterApi> others, Predicate<Round> enough) {
    byte[] known = Json.write(all()).getBytes(UTF_8);
    Semaphore done = new Semaphore(0);
    Round round = new Round();
    for (ClusterApi peer : others) {
      var _ =
          peer.post("peer/revocations", known)
              .thenAccept(
                  reply -> {
                    Held held = Json.read(reply, Held.class);
                    merge(new Revoked(held.serials()));
                    round.answered.incrementAndGet();
                    round.saved.addAndGet(held.unsaved() == null ? 1 : 0);
                  })
              .whenComplete(
                  (_, error) -> {
                    if (error != null && String.valueOf(error.getMessage()).contains(Gate.ENDED)) {
                      round.turnedAway = true;
                    } else if (error != null) {
                      LOG.debug("A peer's revocations could not be read", error);
                    }
                    done.release();
                  });
    }
    try {
      for (int left = others.size();
          left > 0 && !enough.test(round) && done.tryAcquire(REPLY_SECONDS, TimeUnit.SECONDS); ) {
        left--;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return round;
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
