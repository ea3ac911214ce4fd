package io.fabricwise.recorder.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.codec.BlankChecksum;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sessions that were signed out and have yet to expire. A session is named by its credential's
 * serial and its expiry. They are kept apart from the revocations, which every client learns and
 * nobody forgets.
 *
 * <p>Any reader can sign in and out without end. So once a credential has {@link #MOST_OF_ONE}, the
 * earliest stands for all that expire sooner.
 */
public final class SignOuts {
  public static final String ROUTE = "peer/sign-outs";

  static final int MOST_OF_ONE = 100;

  private static final Logger LOG = LoggerFactory.getLogger(SignOuts.class);

  /** After its expiry, since a peer's clock may be behind. */
  private static final Duration KEPT_FOR = Duration.ofDays(1);

  /** The sessions' expiries, by serial. {@code saved}: all are on the sender's disk. */
  public record Ended(Map<String, List<Instant>> sessions, boolean saved) {}

  private final Path file;
  private final InstantSource clock;
  private final Exchange exchange;
  private final RateLimiter complaints = RateLimiter.create(1.0 / 60);

  /** Each list is sorted. A new map replaces it when it changes. */
  private volatile Map<String, List<Instant>> sessions = Map.of();

  // Guarded by this.
  private Map<String, List<Instant>> onDisk = Map.of();

  SignOuts(Path file, Supplier<Revocations.Cluster> peers, LongSupplier nanos, InstantSource clock)
      throws IOException {
    this.file = file;
    this.clock = clock;
    Exchange.Copy copy =
        new Exchange.Copy() {
          @Override
          public Exchange.Offer offer() {
            Ended own = merge(Map.of());
            return new Exchange.Offer(Json.write(own).getBytes(UTF_8), own.saved());
          }

          @Override
          public boolean hear(byte[] reply) {
            Ended theirs = Json.readReply(reply, Ended.class);
            merge(theirs.sessions());
            return theirs.saved();
          }
        };
    exchange = new Exchange(ROUTE, copy, peers, nanos);
    if (Files.exists(file)) {
      load();
    }
  }

  private synchronized void load() throws IOException {
    try {
      onDisk = Json.read(BlankChecksum.checked(Files.readAllBytes(file)), Ended.class).sessions();
      sessions = onDisk;
    } catch (BadInputException damage) {
      LOG.warn("{} is damaged, and is learned from the peers again: {}", file, damage.getMessage());
    }
  }

  Exchange exchange() {
    return exchange;
  }

  boolean isEmpty() {
    return sessions.isEmpty();
  }

  boolean contains(Caller session) {
    List<Instant> ended = sessions.getOrDefault(session.serial(), List.of());
    return ended.contains(session.expires())
        || (ended.size() == MOST_OF_ONE && session.expires().isBefore(ended.getFirst()));
  }

  /** Returns whether that is done. If not, it is passed on as soon as the peers answer. */
  boolean end(Caller session) {
    merge(Map.of(session.serial(), List.of(session.expires())));
    return exchange.spread();
  }

  /** Adds what a peer knows, and returns all that is known here. */
  public synchronized Ended merge(Map<String, List<Instant>> heard) {
    Map<String, NavigableSet<Instant>> all = new TreeMap<>();
    for (Map<String, List<Instant>> some : List.of(sessions, heard)) {
      some.forEach(
          (serial, ends) -> all.computeIfAbsent(serial, _ -> new TreeSet<>()).addAll(ends));
    }
    for (NavigableSet<Instant> ends : all.values()) {
      ends.headSet(clock.instant().minus(KEPT_FOR)).clear();
      while (ends.size() > MOST_OF_ONE) {
        ends.removeFirst();
      }
    }
    all.values().removeIf(NavigableSet::isEmpty);
    sessions = new TreeMap<>(Maps.transformValues(all, List::copyOf));
    if (!sessions.equals(onDisk)) {
      try {
        PrivateFiles.replace(file, BlankChecksum.addTo(Json.write(new Ended(sessions, true))));
        onDisk = sessions;
      } catch (IOException e) {
        if (complaints.tryAcquire()) {
          LOG.error("The sign-outs hold, but cannot be saved in {}: {}", file, e.toString());
        }
      }
    }
    return new Ended(sessions, sessions.equals(onDisk));
  }
}
