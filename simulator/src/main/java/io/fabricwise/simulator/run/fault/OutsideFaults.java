package io.fabricwise.simulator.run.fault;

import static java.util.Objects.requireNonNull;

import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Members;
import io.fabricwise.simulator.scenario.RecorderFault;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Faults of recorders on other machines. The run cannot make those, so it watches for them: one
 * counts when its nodes have stopped answering, and for as long as they have.
 */
public final class OutsideFaults {
  private static final double PROBE_SECONDS = 0.2;
  private static final Duration PROBE_LIMIT = Duration.ofSeconds(1);

  /** How long the final checks wait for a node that is still out when the run ends. */
  private static final Duration RETURN_LIMIT = Duration.ofMinutes(2);

  /** How much earlier than planned a fault may come. */
  private static final double EARLY_SECONDS = 10;

  /** A shorter silence is a slow node, unless the fault itself is planned to be short. */
  private static final double LEAST_OUTAGE_SECONDS = 3;

  private record Outage(List<String> nodes, double from) {}

  private final Recorders recorders;
  private final ClusterFolder cluster;
  private final Recovery recovery;

  /** Nodes whose present outage stands for a fault already. */
  private final Set<String> claimed = ConcurrentHashMap.newKeySet();

  private final Map<String, Long> firstRuns = new ConcurrentHashMap<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private final List<String> notes = new CopyOnWriteArrayList<>();

  public OutsideFaults(Recorders recorders, Recovery recovery) {
    this.recorders = recorders;
    this.cluster = recorders.folder();
    this.recovery = recovery;
  }

  /** Whether the fault hits a node that runs elsewhere, in a way that shows from here. */
  public boolean concerns(RecorderFault fault) throws IOException {
    boolean shows =
        fault.kind().endsProcess()
            || fault.kind() == RecorderFault.Kind.PAUSE
            || (fault.kind() == RecorderFault.Kind.PARTITION
                && fault.fromSide() == RecorderFault.Side.EVERYONE);
    for (String node : shows && !recorders.own() ? candidates(fault) : List.<String>of()) {
      if (recorders.processes().process(node).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static boolean hitsAny(RecorderFault fault) {
    return fault.target().patterns().contains(RecorderFault.BUSIEST);
  }

  private List<String> candidates(RecorderFault fault) {
    return hitsAny(fault) ? cluster.names() : fault.target().among(cluster.names());
  }

  /** To be called before any fault can have been made. */
  public void noteRuns(List<RecorderFault> faults) throws IOException, InterruptedException {
    for (RecorderFault fault : faults) {
      if (fault.kind().endsProcess() && concerns(fault)) {
        for (String node : candidates(fault)) {
          runOf(node).ifPresent(run -> firstRuns.put(node, run));
        }
      }
    }
  }

  private Optional<Long> runOf(String node) throws InterruptedException {
    try {
      return Optional.of(new Members(cluster, _ -> {}).runOf(node));
    } catch (IOException silent) {
      return Optional.empty();
    }
  }

  /**
   * Returns when the fault has come and gone, or the run has ended without it. {@code down} hears
   * its span so far.
   */
  public void watch(
      RecorderFault fault, NodeFaults.Waiter waiter, DoubleSupplier seconds, Consumer<Span> down)
      throws InterruptedException {
    try (HttpClient http = Channels.http(cluster)) {
      for (double at = fault.at() - EARLY_SECONDS; ; at = seconds.getAsDouble()) {
        Outage outage = awaitOutage(http, fault, at, waiter, seconds);
        if (outage == null) {
          failures.add(
              fault.describe()
                  + " could not be made from this machine, and was not seen to be made from outside");
          return;
        }
        List<String> hit = outage.nodes();
        long hitNanos =
            System.nanoTime() - Math.round((seconds.getAsDouble() - outage.from()) * 1e9);
        down.accept(new Span(outage.from(), Double.POSITIVE_INFINITY));
        boolean back = awaitReturn(http, hit, waiter, seconds);
        long served = System.nanoTime();
        Span span = new Span(outage.from(), seconds.getAsDouble());
        down.accept(span);
        hit.forEach(claimed::remove);
        if (back && fault.kind().endsProcess() && wasOnlySlow(hit)) {
          continue;
        }
        notes.add(
            String.format(
                Locale.ROOT,
                "the %s was made from outside: %s did not answer from %.1f s to %.1f s",
                fault.describe(),
                String.join(", ", hit),
                span.from(),
                span.to()));
        for (String node : back ? hit : List.<String>of()) {
          recovery.await(fault, node, hitNanos, served, () -> claimed.contains(node));
        }
        return;
      }
    }
  }

  /** Null if the run ends first. */
  private @Nullable Outage awaitOutage(
      HttpClient http,
      RecorderFault fault,
      double from,
      NodeFaults.Waiter waiter,
      DoubleSupplier seconds)
      throws InterruptedException {
    List<String> nodes = candidates(fault);
    double least = Math.min(LEAST_OUTAGE_SECONDS, fault.span().seconds() / 2);
    Map<String, Double> lastAnswer = new HashMap<>();
    for (double at = from; waiter.until(at); ) {
      double now = seconds.getAsDouble();
      List<String> silent = silent(http, nodes);
      for (String node : nodes) {
        if (!silent.contains(node) || claimed.contains(node) || !lastAnswer.containsKey(node)) {
          lastAnswer.put(node, now);
        }
      }
      List<String> hit =
          claim(fault, nodes, node -> now - lastAnswer.getOrDefault(node, now) >= least);
      if (!hit.isEmpty()) {
        return new Outage(
            hit,
            hit.stream()
                .mapToDouble(node -> lastAnswer.getOrDefault(node, now))
                .min()
                .orElseThrow());
      }
      at = now + PROBE_SECONDS;
    }
    return null;
  }

  private boolean awaitReturn(
      HttpClient http, List<String> nodes, NodeFaults.Waiter waiter, DoubleSupplier seconds)
      throws InterruptedException {
    boolean back = false;
    for (long endedAt = System.nanoTime();
        !back && System.nanoTime() - endedAt < RETURN_LIMIT.toNanos(); ) {
      if (waiter.until(seconds.getAsDouble())) {
        endedAt = System.nanoTime();
      }
      Thread.sleep(Math.round(PROBE_SECONDS * 1000));
      back = silent(http, nodes).isEmpty();
    }
    return back;
  }

  /** Whether one of them still has the process with which it began. */
  private boolean wasOnlySlow(List<String> nodes) throws InterruptedException {
    for (String node : nodes) {
      if (runOf(node).filter(run -> run.equals(firstRuns.get(node))).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** The nodes that the fault has hit, or none if it has not yet hit all that it should. */
  private synchronized List<String> claim(
      RecorderFault fault, List<String> nodes, Predicate<String> isOut) {
    List<String> out =
        nodes.stream().filter(node -> !claimed.contains(node) && isOut.test(node)).toList();
    List<String> hit =
        hitsAny(fault) ? out.stream().limit(1).toList() : out.equals(nodes) ? out : List.of();
    claimed.addAll(hit);
    return hit;
  }

  private List<String> silent(HttpClient http, List<String> nodes) {
    Map<String, CompletableFuture<Boolean>> answers = new LinkedHashMap<>();
    for (String node : nodes) {
      HttpRequest ready =
          HttpRequest.newBuilder(cluster.node(node).url().resolve("/serving"))
              .timeout(PROBE_LIMIT)
              .build();
      answers.put(
          node,
          http.sendAsync(ready, HttpResponse.BodyHandlers.discarding())
              .handle((reply, failure) -> failure == null && reply.statusCode() == 200));
    }
    return nodes.stream().filter(node -> !requireNonNull(answers.get(node)).join()).toList();
  }

  public List<String> failures() {
    return List.copyOf(failures);
  }

  /** When each fault was seen. */
  public List<String> notes() {
    return List.copyOf(notes);
  }
}
