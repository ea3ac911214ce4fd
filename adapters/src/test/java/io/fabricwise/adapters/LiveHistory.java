package io.fabricwise.adapters;

import static org.assertj.core.api.Assertions.assertThat;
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
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Reason;
import io.fabricwise.wire.Frame;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** A history in memory that agents record into in real time. */
public final class LiveHistory implements Transport {
  public final MemoryHistory history = new MemoryHistory();
  private final MemoryTransport memory = new MemoryTransport(history);

  public Agent newAgent() {
    return newAgent(new AgentOptions());
  }

  public Agent newAgent(AgentOptions options) {
    return Agent.start(this, new Placement(1, List.of(List.of("memory"))), options);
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

  /**
   * Waits for a moment, from this time on, at which all these devices are known, and returns it.
   */
  public long awaitKnownAfter(long time, List<String> devices) {
    return await()
        .atMost(Duration.ofSeconds(60))
        .pollInterval(Duration.ofMillis(10))
        .until(() -> knownMoment(devices), moment -> moment >= time);
  }

  private long knownMoment(List<String> devices) {
    List<Coverage> all =
        devices.stream().map(each -> history.coverage(each, StreamKind.STATE)).toList();
    long mark = all.stream().mapToLong(Coverage::completeThrough).min().orElseThrow();
    return all.stream().allMatch(each -> each.unknownDuring(mark, mark).isEmpty()) ? mark : 0;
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

  /** All that can be said of real switches without probes. */
  public static void assertTablesDeliver(Answer answer) {
    assertThat(answer.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(answer.loss()).isNull();
    assertThat(answer.missing()).extracting(Missing::reason).containsOnly(Reason.UNMODELLED);
    assertThat(answer.context().unseen()).isNotEmpty();
    assertThat(entriesMet(answer)).isEmpty();
  }

  public static void assertMeetsUnmodelled(Answer answer, String device) {
    assertThat(answer.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(answer.loss()).isNull();
    assertThat(answer.missing()).contains(new Missing(device, Reason.UNMODELLED));
    assertThat(entriesMet(answer)).containsOnly(device);
  }

  /** The devices of the listed table entries, as against lines that only changed nearby. */
  private static List<String> entriesMet(Answer answer) {
    return answer.context().unmodelled().stream()
        .filter(each -> each.text().matches("(route|flow|member)\\(.*"))
        .map(Answer.Unmodelled::device)
        .toList();
  }
}
