package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static io.fabricwise.recorder.streams.simulation.Batches.record;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Three started machines, one device whose replicas are a, b and c, and words to tell stories in.
 */
abstract class Story {
  static final String DEVICE = "tor-17";
  static final StreamId STREAM = new StreamId(DEVICE, 1, StreamKind.STATE);

  /** Some time before the story, for records. */
  static final long T = Timeline.START - HOUR;

  final Timeline time = new Timeline(41);
  final SimulatedCluster cluster = new SimulatedCluster(time, SimulatedCluster.mapOf(3));
  final Machine a = cluster.replicasOf(DEVICE).get(0);
  final Machine b = cluster.replicasOf(DEVICE).get(1);
  final Machine c = cluster.replicasOf(DEVICE).get(2);

  Story() {
    cluster.machines.forEach(Machine::start);
    settle();
  }

  /** The device's entry of this number, timed that many seconds after {@link #T}. */
  static ByteString entry(long seq) {
    return record(T + seq * SECOND, "entry " + seq);
  }

  static Batch.Builder entries(long first, long last) {
    return batch(DEVICE, first)
        .addAllEntries(LongStream.rangeClosed(first, last).mapToObj(Story::entry).toList());
  }

  CompletableFuture<FrameReply> send(Machine to, Batch.Builder batch) {
    CompletableFuture<FrameReply> reply = new CompletableFuture<>();
    cluster.send(to.name, this, Batches.frame(List.of(batch.build())), reply::complete);
    return reply;
  }

  /** Sends once. Empty means acknowledged. */
  Optional<Refusal> attempt(Machine to, Batch.Builder batch) {
    return outcome(send(to, batch)).getRefusalsList().stream().findFirst();
  }

  /** Sends until the answer is something other than busy. */
  Optional<Refusal> insist(Machine to, Batch.Builder batch) {
    Optional<Refusal> refusal = attempt(to, batch);
    for (int i = 0; i < 500 && isBusy(refusal); i++) {
      time.runFor(10 * MILLISECOND);
      refusal = attempt(to, batch);
    }
    return refusal;
  }

  void save(Machine to, Batch.Builder batch) {
    assertThat(insist(to, batch)).isEmpty();
  }

  Refusal refusal(Machine to, Batch.Builder batch) {
    return insist(to, batch).orElseThrow();
  }

  static boolean isBusy(Optional<Refusal> refusal) {
    return refusal.isPresent() && refusal.get().getWhy() == Refusal.Why.WHY_BUSY;
  }

  /** Leaves the batch on that machine alone, and everything lost until the returned task is run. */
  Runnable leaveSoleCopy(Machine on, Batch.Builder batch) {
    Runnable heal = cluster.isolate(on);
    assertThat(isBusy(attempt(on, batch))).isTrue();
    return heal;
  }

  /** A real agent, which is polled from now on. */
  final Agent agent() {
    return agent(new AgentOptions());
  }

  final Agent agent(AgentOptions options) {
    Agent made =
        Agent.polled(
            cluster.transport(), cluster.map.placement(), options.ticker(time::now).seed(1));
    time.every(15 * MILLISECOND, made::poll);
    return made;
  }

  Device open(Agent from) {
    return outcome(from.open(DEVICE));
  }

  static Tuple tuple(int number) {
    return Tuple.of("change", Map.of("number", Value.of(number)), Map.of());
  }

  boolean isCertain(Machine machine) {
    return outcome(cluster.isCertain(machine, DEVICE));
  }

  /** What a question on that machine would see. */
  List<ByteString> shown(Machine machine) {
    DiskImage.Log log = machine.log(STREAM);
    return log == null ? List.of() : log.entries.subList(0, (int) log.confirmed.length());
  }

  <V> V outcome(CompletableFuture<V> future) {
    assertThat(time.runUntil(future::isDone, 10 * SECOND, 100)).as("an answer").isTrue();
    return future.join();
  }

  final void settle() {
    assertThat(time.runUntil(cluster::isSettled, 20 * SECOND, 10 * MILLISECOND))
        .as(() -> cluster.unsettled().orElse("all caught up"))
        .isTrue();
    cluster.checkers.checkNothingIsLost();
  }

  static boolean carriesEntries(PeerMessage message) {
    return message.hasPropose() || message.hasCopies();
  }
}
