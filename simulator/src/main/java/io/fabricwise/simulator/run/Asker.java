package io.fabricwise.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.ChildJvm;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.Json;
import io.fabricwise.simulator.run.check.Tally;
import io.fabricwise.simulator.run.plan.Asking;
import io.fabricwise.simulator.run.plan.ExtraIncidents.Extra;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Question.Leeway;
import io.fabricwise.simulator.scenario.Question.Truth;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Span;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Asks a run's questions through the public API, each at its moment. */
final class Asker implements AutoCloseable {
  private static final int CONNECTIONS_OPENED = 100;
  private static final int FAULTS_TIMED = 10;
  private static final double RETRY_SECONDS = 0.1;
  private static final double GIVE_UP_SECONDS = 9;

  private final Playback playback;
  private final Simulation simulation;
  private final ClusterApi api;
  private final ClusterFolder cluster;
  private final Tally tally;
  private final Histogram sendingMicros = new Histogram(2);
  private volatile @Nullable Process engineer;
  private volatile double slowestFaultSeconds = Double.NaN;

  Asker(Playback playback, ClusterFolder cluster, Tally tally) {
    this.playback = playback;
    this.simulation = playback.simulation;
    this.api = ClusterApi.to(cluster);
    this.cluster = cluster;
    this.tally = tally;
  }

  /** Starts the {@link Engineer}, and waits until it has opened its first connections. */
  void connect() throws IOException {
    int askers = Math.min(simulation.plan.scenario().questionLoad().askers(), CONNECTIONS_OPENED);
    engineer =
        ChildJvm.command(
                List.of(
                    "-Xlog:disable",
                    "-XX:+DisplayVMOutputToStderr",
                    "-Xmx1g",
                    "-Djdk.httpclient.keepalive.timeout=300",
                    // Its pauses would count as waits.
                    "-XX:+UseZGC",
                    Engineer.class.getName(),
                    cluster.path().toString(),
                    Integer.toString(askers)))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (engineer.getInputStream().read() < 0) {
      throw new IOException("the process that asks the questions could not reach the cluster");
    }
  }

  /** Returns when every question is answered or has failed, or the run has ended. */
  void askAll() throws IOException {
    Process process = requireNonNull(engineer);
    List<Asking> planned = simulation.plan.questions();
    playback.spawn("orders", () -> order(planned, process.getOutputStream()));
    playback.spawn(
        "engineer",
        () -> {
          playback.until(Double.POSITIVE_INFINITY);
          close();
        });
    var replies = new DataInputStream(process.getInputStream());
    try {
      for (int left = planned.size(); left > 0; left--) {
        Engineer.Reply reply = Engineer.Reply.read(replies);
        sendingMicros.recordValue(Math.max(0, Math.round(reply.sendingMillis() * 1000)));
        score(planned.get(reply.order()), reply);
      }
    } catch (IOException e) {
      if (playback.running()) {
        throw new IOException("the process that asks the questions ended early", e);
      }
    }
  }

  private void order(List<Asking> planned, OutputStream pipe) throws IOException {
    var out = new DataOutputStream(pipe);
    out.writeLong(Times.of(playback.startedAt()));
    out.writeInt(planned.size());
    for (Asking asking : planned) {
      Question question = asking.question();
      new Engineer.Order(
              question.at(),
              question.src(),
              question.dst(),
              asking.givesWindow(),
              simulation.clock.time(question.about().from()),
              simulation.clock.time(question.about().to()))
          .writeTo(out);
    }
    out.flush();
  }

  private void score(Asking asking, Engineer.Reply reply) {
    try {
      if (reply.answered()) {
        tally.answered(asking, reply.waitMillis(), Json.read(reply.body(), JsonNode.class));
      } else {
        tally.failed(asking, reply.waitMillis(), new String(reply.body(), UTF_8));
      }
    } catch (RuntimeException e) {
      tally.failed(asking, reply.waitMillis(), String.valueOf(e.getMessage()));
    }
  }

  /** How much of the waits was the asking process's own, at p99. Call it after {@link #askAll}. */
  double sendingMillis() {
    return sendingMicros.getValueAtPercentile(99) / 1e3;
  }

  @Override
  public void close() {
    Process process = engineer;
    if (process != null) {
      process.destroyForcibly();
    }
  }

  /** A fault that begins {@code at}, and what is true of it from then on. */
  private record Fault(double at, int src, int dst, Truth truth) {}

  /** Asks about some faults again and again from their first moment, until the answer is right. */
  void timeFaults() throws InterruptedException {
    Scenario scenario = simulation.plan.scenario();
    List<Fault> faults =
        Stream.concat(
                simulation.plan.extras().stream().map(Asker::fault),
                scenario.questions().stream().flatMap(asked -> fault(asked).stream()))
            .filter(
                fault ->
                    fault.at() >= 0
                        && scenario.recorderFaults().stream()
                            .noneMatch(
                                other ->
                                    (other.beyondPromise() || other.kind().hitsAgents())
                                        && other.at() < fault.at() + GIVE_UP_SECONDS))
            .limit(FAULTS_TIMED)
            .sorted(Comparator.comparingDouble(Fault::at))
            .toList();
    try (ExecutorService waiting = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Fault fault : faults) {
        if (playback.until(fault.at())) {
          waiting.execute(() -> time(fault));
        }
      }
    }
  }

  private static Fault fault(Extra extra) {
    return new Fault(extra.at(), extra.src(), extra.dst(), extra.truth());
  }

  private Optional<Fault> fault(Question asked) {
    return asked
        .truth()
        .filter(
            truth ->
                truth.causes().size() == 1
                    && truth.ended().isEmpty()
                    && asked.leeway().equals(Leeway.NONE))
        .flatMap(
            truth -> {
              Change cause = simulation.plan.scenario().change(truth.causes().getFirst());
              boolean atOnce =
                  cause.action() instanceof Change.WriteLine && truth.context().isEmpty();
              return Optional.of(new Fault(cause.at(), asked.src(), asked.dst(), truth))
                  .filter(_ -> atOnce);
            });
  }

  private void time(Fault fault) {
    try {
      for (double now = playback.seconds();
          now < fault.at() + GIVE_UP_SECONDS;
          now = playback.seconds()) {
        if (answersRightly(fault, new Span(fault.at() - 1, now))) {
          took(playback.seconds() - fault.at());
          return;
        }
        if (!playback.until(now + RETRY_SECONDS)) {
          return;
        }
      }
      took(Double.POSITIVE_INFINITY);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean answersRightly(Fault fault, Span window) throws InterruptedException {
    var asked =
        new Question(
            "",
            window.to(),
            fault.src(),
            fault.dst(),
            window,
            OptionalDouble.empty(),
            Optional.of(fault.truth()),
            Leeway.NONE);
    CompletableFuture<byte[]> reply =
        api.why(simulation.question(fault.src(), fault.dst(), window));
    try {
      return tally
          .scorer()
          .score(asked, Leeway.NONE, Json.read(ClusterApi.await(reply), JsonNode.class))
          .right();
    } catch (IOException | BadInputException notYet) {
      return false;
    }
  }

  private synchronized void took(double seconds) {
    slowestFaultSeconds =
        Double.isNaN(slowestFaultSeconds) ? seconds : Math.max(slowestFaultSeconds, seconds);
  }

  /** The longest that a timed fault went without a right answer; NaN if none was timed. */
  double faultToAnswerSeconds() {
    return slowestFaultSeconds;
  }
}
