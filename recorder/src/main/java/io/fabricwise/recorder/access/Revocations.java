package io.fabricwise.recorder.access;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.access.KnownRevocations;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Placement;
import io.fabricwise.model.api.Revoked;
import io.fabricwise.model.codec.BlankChecksum;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked credentials. The set only grows, so nodes need no agreement: each keeps the union of
 * what it hears, and believes it whether or not it can save it. A revocation is done once a {@link
 * Placement#isQuorum quorum} has it on disk.
 *
 * <p>A node lets nobody but its peers in until it has heard from a quorum, after its start and
 * whenever they turn it away. It shows no records once it may have missed a revocation for a {@link
 * #LEASE}.
 */
public final class Revocations implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Revocations.class);
  private static final long GOSSIP_MILLIS = 1_000;
  private static final long STARTING_GOSSIP_MILLIS = 50;
  private static final long REPLY_SECONDS = 3;

  /** The same as {@code peer/revocations}. A node of ca6e27d9 asks for it until it has a reply. */
  public static final String BY_SHARDS = "peer/revocations-by-shards";

  static final Duration LEASE = Duration.ofSeconds(30);
  private static final Duration RENEW_AFTER = Duration.ofSeconds(3);

  /** The nodes that hold shards, as this one sees them. */
  public record Cluster(String self, Placement placement, Function<String, ClusterApi> api) {
    List<String> others() {
      return placement.holders().stream().filter(node -> !node.equals(self)).toList();
    }

    /** Whether one of these has every revocation that any node has called done. */
    boolean knowAll(Set<String> nodes) {
      return !placement.isQuorum(node -> !nodes.contains(node));
    }
  }

  /** A node's reply to a peer. {@code unsaved}: some of these are not on its disk. */
  public record Held(
      SortedSet<String> serials,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean unsaved) {}

  /** What one round of asking peers brought. */
  private static final class Round {
    final Set<String> answered = ConcurrentHashMap.newKeySet();
    final Set<String> saved = ConcurrentHashMap.newKeySet();
    volatile boolean turnedAway;
  }

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("revocations").daemon().factory());
  private final Path file;
  private final KnownRevocations spare;
  private final Supplier<Cluster> peers;
  private final LongSupplier nanos;
  private final CompletableFuture<Void> firstRound = new CompletableFuture<>();
  private final RateLimiter complaints = RateLimiter.create(1.0 / 60);
  private volatile Set<String> serials = Set.of();
  private volatile int savedCount;
  private volatile boolean current;
  private volatile boolean shutOut;

  /** It knows every revocation that was done by then. */
  private final AtomicLong knewAllAt;

  /** No revocation can be done without it. */
  private volatile boolean indispensable;

  /** {@code spare} is the cluster folder's copy, which outlives the disk of {@code file}. */
  public Revocations(Path file, KnownRevocations spare, Supplier<Cluster> peers)
      throws IOException {
    this(file, spare, peers, System::nanoTime);
  }

  Revocations(Path file, KnownRevocations spare, Supplier<Cluster> peers, LongSupplier nanos)
      throws IOException {
    this.file = file;
    this.spare = spare;
    this.peers = peers;
    this.nanos = nanos;
    knewAllAt = new AtomicLong(nanos.getAsLong() - LEASE.toNanos());
    if (Files.exists(file)) {
      load();
    }
    merge(new Revoked(spare.serials()));
    timer.execute(this::gossip);
  }

  private void load() throws IOException {
    try {
      serials =
          Set.copyOf(
              Json.read(BlankChecksum.checked(Files.readAllBytes(file)), Revoked.class).serials());
      savedCount = serials.size();
      spare.add(serials);
    } catch (BadInputException damage) {
      require(
          !spare.serials().isEmpty() || !peers.get().others().isEmpty(),
          "%s is damaged, and there is no other copy. Delete it, start the node, and run `fabricwise credential list`",
          file);
      LOG.warn(
          "{} is damaged, and is rewritten from the other copies: {}", file, damage.getMessage());
    }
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

  /** Whether a revocation may have been done a whole {@link #LEASE} ago without its knowing. */
  boolean hasLapsed() {
    return !indispensable && isOlderThan(LEASE);
  }

  private boolean isOlderThan(Duration age) {
    return nanos.getAsLong() - knewAllAt.get() >= age.toNanos();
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
        PrivateFiles.replace(file, BlankChecksum.addTo(Json.write(new Revoked(all))));
        savedCount = all.size();
      } catch (IOException e) {
        if (complaints.tryAcquire()) {
          LOG.error("The revocations hold, but cannot be saved in {}: {}", file, e.toString());
        }
      }
    }
    return new Held(all, savedCount < all.size() ? true : null);
  }

  /** Returns whether the revocations are done. */
  public boolean revoke(Revoked more) {
    Cluster cluster = peers.get();
    merge(more);
    Predicate<Round> done = round -> cluster.placement().isQuorum(round.saved::contains);
    return done.test(exchange(cluster, cluster.others(), done));
  }

  public Revoked all() {
    return new Revoked(new TreeSet<>(serials));
  }

  private void gossip() {
    try {
      Cluster cluster = peers.get();
      indispensable = cluster.knowAll(Set.of(cluster.self()));
      // One refusal may be of an old connection, made before this node's certificate was replaced.
      boolean inDoubt = !current || isTurnedAwayByOneOf(cluster);
      if (inDoubt || isOlderThan(RENEW_AFTER)) {
        Predicate<Round> heardMost =
            round -> cluster.placement().isQuorum(round.answered::contains);
        Round round = exchange(cluster, cluster.others(), heardMost);
        if (heardMost.test(round)) {
          shutOut = false;
          current = true;
        } else if (inDoubt && round.turnedAway) {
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

  private boolean isTurnedAwayByOneOf(Cluster cluster) {
    List<String> others = cluster.others();
    if (others.isEmpty()) {
      // Saves what a full disk refused.
      merge(all());
      return false;
    }
    String one = others.get(ThreadLocalRandom.current().nextInt(others.size()));
    return exchange(cluster, List.of(one), _ -> false).turnedAway;
  }

  private Round exchange(Cluster cluster, List<String> others, Predicate<Round> enough) {
    long askedAt = nanos.getAsLong();
    Held own = merge(all());
    byte[] known = Json.write(new Revoked(own.serials())).getBytes(UTF_8);
    Semaphore done = new Semaphore(0);
    Round round = new Round();
    BiConsumer<String, Held> count =
        (node, held) -> {
          synchronized (round) {
            // Before the round can be seen to be enough, so that a node is never current and lapsed
            // for a moment.
            if (cluster.knowAll(Sets.union(round.answered, Set.of(node)))) {
              knewAllAt.accumulateAndGet(askedAt, Math::max);
            }
            round.answered.add(node);
            if (held.unsaved() == null) {
              round.saved.add(node);
            }
          }
        };
    count.accept(cluster.self(), own);
    for (String peer : others) {
      var _ =
          cluster
              .api()
              .apply(peer)
              .post("peer/revocations", known)
              .thenAccept(
                  reply -> {
                    Held held = Json.read(reply, Held.class);
                    merge(new Revoked(held.serials()));
                    count.accept(peer, held);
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
