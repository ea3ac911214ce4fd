package io.fabricwise.recorder.access;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.util.concurrent.RateLimiter;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.access.KnownRevocations;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.client.access.Role;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Placement;
import io.fabricwise.model.api.Revoked;
import io.fabricwise.model.codec.BlankChecksum;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.access.Exchange.Round;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked credentials. The set only grows, so nodes need no agreement: each keeps the union of
 * what it hears, and believes it whether or not it can save it. A revocation is done once a {@link
 * Placement#isQuorum quorum} has it on disk.
 *
 * <p>A node lets nobody but its peers in until it has heard from a quorum, after its start and
 * whenever they turn it away. It shows a caller no records once it may have missed a revocation for
 * that caller's <em>lease</em>.
 */
public final class Revocations implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Revocations.class);
  private static final long GOSSIP_MILLIS = 1_000;
  private static final long STARTING_GOSSIP_MILLIS = 50;

  /** The same as {@code peer/revocations}. A node of ca6e27d9 asks for it until it has a reply. */
  public static final String BY_SHARDS = "peer/revocations-by-shards";

  /** So short that a pause outlasts it, so a request that finds it over waits for a renewal. */
  static final Duration READERS_LEASE = Duration.ofSeconds(5);

  /** An admin must be able to ask and export while the other nodes restart. */
  public static final Duration ADMINS_LEASE = Duration.ofSeconds(30);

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

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("revocations").daemon().factory());
  private final Path file;
  private final KnownRevocations spare;
  private final Supplier<Cluster> peers;
  private final Exchange exchange;
  private final SignOuts signOuts;
  private final CompletableFuture<Void> firstRound = new CompletableFuture<>();
  private final RateLimiter complaints = RateLimiter.create(1.0 / 60);
  private volatile Set<String> serials = Set.of();
  private volatile int savedCount;
  private volatile boolean current;
  private volatile boolean shutOut;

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
    Exchange.Copy copy =
        new Exchange.Copy() {
          @Override
          public Exchange.Offer offer() {
            Held own = merge(all());
            byte[] known = Json.write(new Revoked(own.serials())).getBytes(UTF_8);
            return new Exchange.Offer(known, own.unsaved() == null);
          }

          @Override
          public boolean hear(byte[] reply) {
            Held held = Json.read(reply, Held.class);
            merge(new Revoked(held.serials()));
            return held.unsaved() == null;
          }
        };
    exchange = new Exchange("peer/revocations", copy, peers, nanos);
    signOuts =
        new SignOuts(file.resolveSibling("signed-out.json"), peers, nanos, InstantSource.system());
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

  public SignOuts signOuts() {
    return signOuts;
  }

  /** Whether it shows no records even to an admin. */
  boolean hasLapsed() {
    return !indispensable && exchange.isOlderThan(ADMINS_LEASE);
  }

  /** The lists by which this caller may have been shut out a whole lease ago, unknown to it. */
  List<Exchange> lapsedFor(Role role, boolean isSession) {
    Duration lease = role == Role.ADMIN ? ADMINS_LEASE : READERS_LEASE;
    return (isSession ? Stream.of(exchange, signOuts.exchange()) : Stream.of(exchange))
        .filter(list -> !indispensable && list.isOlderThan(lease))
        .toList();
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
    merge(more);
    return exchange.spread();
  }

  public Revoked all() {
    return new Revoked(new TreeSet<>(serials));
  }

  private void gossip() {
    try {
      Cluster cluster = peers.get();
      indispensable = cluster.knowAll(Set.of(cluster.self()));
      if (!signOuts.isEmpty() && signOuts.exchange().isOlderThan(RENEW_AFTER)) {
        var _ = signOuts.exchange().renew();
      }
      // One refusal may be of an old connection, made before this node's certificate was replaced.
      boolean inDoubt = !current || isTurnedAwayByOneOf(cluster);
      if (inDoubt || exchange.isOlderThan(RENEW_AFTER)) {
        Predicate<Round> heardMost =
            round -> cluster.placement().isQuorum(round.answered::contains);
        Round round = exchange.with(cluster, cluster.others(), heardMost);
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
    return exchange.with(cluster, List.of(one), _ -> false).turnedAway;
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
