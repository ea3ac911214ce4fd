package io.fabricwise.simulator.run;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.BadInputException;
import io.fabricwise.simulator.hosts.Call;
import io.fabricwise.simulator.hosts.Call.Nothing;
import io.fabricwise.simulator.hosts.Codec;
import io.fabricwise.simulator.hosts.Hosts;
import io.fabricwise.simulator.run.fault.Recorders;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.Scenario;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A run that is spread over several processes. Each is given the same scenario and addresses, and
 * its own number. They may start in any order.
 */
public final class TestBed {
  private static final int DEFAULT_PORT = 7450;
  private static final Duration GATHER_LIMIT = Duration.ofMinutes(10);
  private static final Duration RETRY = Duration.ofMillis(250);
  private static final long PING_SECONDS = 5;

  /** The first may fail only because share 0 was not yet listening a moment ago. */
  private static final int MOST_PINGS_MISSED = 3;

  private static final int WAITING_NOTED_EVERY = 40;

  /** How the run ended, as a share that does not lead hears of it. */
  public record Ending(boolean held, String message) {}

  private static final Call<Nothing, String> HELLO = Call.query("hello", Codec.TEXT);
  private static final Call<Long, Nothing> BEGIN = Call.order("begin", Codec.NUMBER);
  private static final Call<Ending, Nothing> END = Call.order("end", Codec.json(Ending.class));

  private final Scenario scenario;
  private final ClusterFolder cluster;
  private final List<HostAndPort> addresses;
  private final String fingerprint;

  /**
   * Shares run together only if their {@code source}, which is what the scenario was made from, is
   * equal.
   */
  public TestBed(
      Scenario scenario, String source, ClusterFolder cluster, List<HostAndPort> addresses) {
    this.scenario = scenario;
    this.cluster = cluster;
    this.addresses = List.copyOf(addresses);
    this.fingerprint =
        Hashing.sha256().hashString(source.lines().toList() + " " + addresses, UTF_8).toString();
  }

  /** Reads one {@code HOST} or {@code HOST:PORT} from each line. {@code #} starts a comment. */
  public static List<HostAndPort> readAddresses(Path file) throws IOException {
    Set<HostAndPort> addresses = new LinkedHashSet<>();
    List<String> lines = Files.readString(file).replace("\uFEFF", "").lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      String text = lines.get(i).replaceFirst("#.*", "").strip();
      String where = file + ":" + (i + 1);
      require(
          !text.matches(".*[\\s,/].*"),
          "%s: expected one HOST or HOST:PORT, not '%s'",
          where,
          text);
      if (!text.isEmpty()) {
        require(
            addresses.add(address(where, text)),
            "%s: %s is listed twice; give each share a port of its own",
            where,
            text);
      }
    }
    require(!addresses.isEmpty(), "%s lists no host", file);
    return List.copyOf(addresses);
  }

  private static HostAndPort address(String where, String text) {
    try {
      return HostAndPort.fromString(text).withDefaultPort(DEFAULT_PORT);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(where + ": " + e.getMessage(), e);
    }
  }

  /** Runs share 0, which takes the scenario's steps, asks its questions and judges the run. */
  public Report lead(Consumer<String> progress) throws IOException, InterruptedException {
    Plan plan = Plan.of(scenario);
    try (Hosts hosts = Hosts.listen(cluster, addresses, Hosts.LEAD)) {
      hosts.serve(HELLO, _ -> fingerprint);
      hosts.obey(BEGIN, _ -> {});
      hosts.obey(END, _ -> {});
      var ending = new Ending(false, "share 0 stopped the run");
      try {
        gather(hosts, progress);
        Report report =
            Simulator.run(
                plan,
                Recorders.given(scenario, cluster),
                hosts,
                clock -> hosts.all(BEGIN, clock.historyEnd()),
                progress);
        ending =
            new Ending(
                report.held(),
                (report.held() ? "HELD" : "DID NOT HOLD") + ": share 0 has the report");
        return report;
      } catch (IOException | RuntimeException e) {
        ending = new Ending(false, "share 0 stopped the run: " + e.getMessage());
        throw e;
      } finally {
        tell(hosts, ending);
      }
    }
  }

  private void gather(Hosts hosts, Consumer<String> progress)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + GATHER_LIMIT.toNanos();
    Map<Integer, CompletableFuture<String>> missing = new TreeMap<>();
    IntStream.range(0, hosts.count())
        .forEach(share -> missing.put(share, hosts.send(share, HELLO, Nothing.NOTHING)));
    for (int round = 1; ; round++) {
      String why = "";
      for (int share : List.copyOf(missing.keySet())) {
        try {
          String theirs = Hosts.await(requireNonNull(missing.remove(share)));
          require(
              theirs.equals(fingerprint),
              "share %s was given another scenario or other addresses than share 0",
              share);
        } catch (UncheckedIOException notYet) {
          why = String.valueOf(notYet.getMessage());
          missing.put(share, hosts.send(share, HELLO, Nothing.NOTHING));
        }
      }
      String waiting = missing.size() + " of " + hosts.count() + " shares, such as " + why;
      if (missing.isEmpty()) {
        return;
      } else if (System.nanoTime() > deadline) {
        throw new IOException("gave up waiting for " + waiting);
      } else if (round % WAITING_NOTED_EVERY == 0) {
        progress.accept("waiting for " + waiting);
      }
      Thread.sleep(RETRY);
    }
  }

  /** A share that does not hear this ends when it finds share 0 gone. */
  private static void tell(Hosts hosts, Ending ending) {
    CompletableFuture.allOf(
            IntStream.range(0, hosts.count())
                .mapToObj(share -> hosts.send(share, END, ending))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .completeOnTimeout(null, PING_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  /** Runs another share, until share 0 ends the run or is gone. */
  public Ending follow(int share, Consumer<String> progress)
      throws IOException, InterruptedException {
    Plan plan = Plan.of(scenario);
    var endings = new ArrayBlockingQueue<Ending>(1);
    var playback = new AtomicReference<@Nullable Playback>();
    try (Hosts hosts = Hosts.listen(cluster, addresses, share)) {
      hosts.obey(END, endings::offer);
      hosts.obey(
          BEGIN,
          now -> {
            playback.set(new Playback(plan, new RunClock(scenario, now), cluster, hosts));
            progress.accept("share " + share + " has joined the run");
          });
      hosts.serve(HELLO, _ -> fingerprint);
      progress.accept("share " + share + " waits for share 0 on " + addresses.get(share));
      long deadline = System.nanoTime() + GATHER_LIMIT.toNanos();
      for (int missed = 0; ; ) {
        Ending ending = endings.poll(PING_SECONDS, TimeUnit.SECONDS);
        if (ending != null) {
          return ending;
        }
        try {
          hosts.call(Hosts.LEAD, HELLO, Nothing.NOTHING);
          missed = 0;
        } catch (UncheckedIOException gone) {
          missed += playback.get() == null ? 0 : 1;
          if (missed == MOST_PINGS_MISSED
              || (playback.get() == null && System.nanoTime() > deadline)) {
            throw new IOException("the run has no lead: " + gone.getMessage(), gone);
          }
        }
      }
    } finally {
      Optional.ofNullable(playback.get()).ifPresent(Playback::close);
    }
  }
}
