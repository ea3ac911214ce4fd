package io.fabricwise.adapters;

import static org.awaitility.Awaitility.await;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.MemoryTransport;
import io.fabricwise.agent.Transport;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.Placement;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.wire.Frame;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** A history in memory that agents record into in real time. */
public final class LiveHistory implements Transport {
  public final MemoryHistory history = new MemoryHistory();
  private final MemoryTransport memory = new MemoryTransport(history);

  public Agent newAgent() {
    return Agent.start(this, new Placement(1, List.of(List.of("memory"))), new AgentOptions());
  }

  @Override
  public Connection connect(String node, StreamKind kind, Listener listener) {
    return new Connection() {
      @Override
      public void send(Frame frame) {
        listener.onReply(memory.append(frame).toBuilder().setClusterTime(now()).build());
      }

      @Override
      public void close() {}
    };
  }

  public static long now() {
    return Times.of(Instant.now());
  }

  /** Waits until these devices are complete through a time. */
  public void awaitRecorded(long time, List<String> devices) {
    await()
        .atMost(Duration.ofSeconds(60))
        .pollInterval(Duration.ofMillis(20))
        .until(
            () ->
                devices.stream()
                    .allMatch(
                        device ->
                            history
                                .coverage(device, StreamKind.STATE)
                                .unknownDuring(time, time)
                                .isEmpty()));
  }

  public Answer why(Question question) {
    return new Diagnoser().why(history, question);
  }

  /** Each cause as {@code file:line}, a link's two ends, or {@code entry on DEVICE}. */
  public static List<String> culprits(Answer answer) {
    return answer.causes().stream()
        .map(
            cause ->
                switch (cause) {
                  case RootCause.Config line -> line.file() + ":" + line.line();
                  case RootCause.Event event -> String.join(" ", event.devices());
                  case RootCause.Entry entry -> "entry on " + entry.device();
                  case RootCause.Controller deploy -> deploy.app() + " " + deploy.version();
                })
        .toList();
  }
}
