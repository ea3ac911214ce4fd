package io.fabricwise.simulator.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.model.Placement;
import io.fabricwise.model.Times;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.dataplane.Agents;
import io.fabricwise.simulator.dataplane.DataPlane;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficShapeTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theListsByDestinationFollowThePairsAsTheyAreReplaced() {
    var traffic = new Traffic(1, 1000, 0.9, 0.5, 0, 0, 0, 60, Optional.empty());
    var pairs = new ActivePairs(traffic, 200, List.of(new RackPair(3, 4)), 1);
    var lists = new PairsByDestination(pairs, IntStream.range(0, 1000).toArray(), r -> r, 200);

    for (double seconds : new double[] {0, 0.5, 60, 119, 121, 1000}) {
      lists.replaceThrough(seconds);
      Map<Integer, RackPair> listed = new TreeMap<>();
      for (int dst = 0; dst < 200; dst++) {
        for (long source : lists.sourcesOf(dst)) {
          var pair = new RackPair(PairsByDestination.rack(source), dst);
          assertThat(listed.put((int) PairsByDestination.weight(source), pair)).isNull();
        }
      }
      assertThat(listed.values())
          .containsExactlyElementsOf(
              IntStream.range(0, 1000).mapToObj(rank -> pairs.at(rank, seconds)).toList());
    }
  }

  /** With the higher exponent, the busiest pair alone is more than a thread's part. */
  @ParameterizedTest
  @ValueSource(doubles = {0.9, 1.3})
  void threadsThatSweepTogetherKeepEachRanksWeightAndLoseNoPacket(double zipf) throws Exception {
    int seconds = 10;
    double perSecond = 5e6;
    Scenario scenario =
        ScenarioReader.parse(
            "heavy",
            """
            duration_s: %s
            fabric: {pod_groups: [{pods: 10, tors_per_pod: 20, planes: [0, 1]}], spines_per_plane: 2}
            traffic: {packets_per_s: %.0f, active_pairs: 1000, zipf: %s, pairs_replaced_per_min: 0}
            """
                .formatted(seconds, perSecond, zipf));
    Map<RackPair, Long> sent = new HashMap<>();
    Map<RackPair, Long> delivered = new HashMap<>();
    long start = Times.parse("2026-06-01T12:00:00Z");
    Agent agent =
        Agent.start(
            Sink.ofCounts(
                row ->
                    (row.outcome() == null ? sent : delivered)
                        .merge(row.pair(), row.packets(), Long::sum)),
            Placement.evenlyOver(List.of("sink")),
            new AgentOptions().startAt(start));
    Plan plan = Plan.of(scenario);
    try (var agents = new Agents(List.of(agent));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      var network = new DataPlane(plan.fabric(), agents, _ -> false);
      new Controllers(scenario, plan.fabric(), network).load();
      List<Callable<Sender>> sending = new ArrayList<>();
      var traffic = new TrafficSource(scenario, network, plan.activePairs(), Map.of(), 4);
      for (Sender sender : traffic.senders()) {
        sending.add(
            () -> {
              while (sender.send(seconds, start) > 0) {
                // Each call takes one turn.
              }
              sender.finish();
              return sender;
            });
      }
      for (Future<Sender> done : threads.invokeAll(sending)) {
        assertThat(done.get().offered()).isNotNegative();
      }
      assertThat(traffic.sample(random)).isPresent();

      // Only one goes on, and the others' last packets are no sample of the present.
      Sender last = traffic.senders().getLast();
      for (int second = 2; second < 12; second += 2) {
        long now = start + second * Times.SECOND;
        while (last.send(seconds + 0.05 + second * 0.05, now) > 0) {
          // As above.
        }
        assertThat(traffic.sample(random).orElseThrow().time()).isGreaterThanOrEqualTo(now);
      }
      last.finish();
      assertThat(agent.flush(Duration.ofMinutes(5))).isTrue();
    }

    assertThat(delivered).isEqualTo(sent).hasSize(1000);
    double all = sent.values().stream().mapToLong(Long::longValue).sum();
    assertThat(all / (seconds + 0.5) / perSecond).isCloseTo(1, within(0.015));
    var shareOfRank = Zipf.shares(1000, zipf);
    // Trains' sizes have a long tail, so ranks are judged in groups of thousands of trains.
    for (int first = 0, end = 1; first < 1000; first = end, end = Math.min(1000, 2 * end)) {
      double expected = all * IntStream.range(first, end).mapToDouble(shareOfRank).sum();
      long seen =
          IntStream.range(first, end)
              .mapToLong(rank -> sent.get(plan.activePairs().at(rank, 0)))
              .sum();
      assertThat(seen / expected).as("ranks from %s", first).isCloseTo(1, within(0.2));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void packetsHaveTheStatedShape(boolean replayed) {
    var shape = new TrainShape(random);
    TrainTape tape = replayed ? new TrainTape(random) : null;
    int flows = 100_000;
    double packets = 0;
    double full = 0;
    double bare = 0;
    double shortGaps = 0;
    double jumps = 0;
    for (int flow = 0; flow < flows; flow++) {
      Train train = tape == null ? new Train() : tape.trains().original(flow % TrainTape.TRAINS);
      int size = tape == null ? shape.packets() : train.size();
      if (tape == null) {
        shape.fill(train, 0, size, size);
      }
      assertThat(train.time(size - 1)).isLessThan(Times.SECOND);
      for (int i = 0; i < size; i++) {
        packets++;
        full += train.length(i) == 1500 ? 1 : 0;
        bare += train.length(i) == 66 ? 1 : 0;
        shortGaps += i > 0 && train.time(i) - train.time(i - 1) < 100 ? 1 : 0;
        jumps += i > 0 && ((train.ipId(i) - train.ipId(i - 1)) & 0xFFFF) > 1 ? 1 : 0;
      }
    }

    assertThat(packets / flows).isCloseTo(20, within(0.5));
    assertThat(full / packets).isCloseTo(0.45, within(0.005));
    assertThat(bare / packets).isCloseTo(0.35, within(0.005));
    assertThat(shortGaps / (packets - flows)).isCloseTo(0.8, within(0.005));
    assertThat(jumps / (packets - flows)).isCloseTo(0.02, within(0.002));
  }

  @Test
  void ranksFollowZipf() {
    var zipf = new Zipf(IntStream.range(0, 1000).mapToDouble(Zipf.shares(1000, 0.9)).toArray());
    int draws = 4_000_000;
    double[] seen = new double[1000];
    IntStream.range(0, draws).forEach(_ -> seen[zipf.next(random)]++);

    for (int rank : new int[] {0, 1, 10, 100, 150, 200, 999}) {
      assertThat(seen[rank] / draws / Zipf.shares(1000, 0.9).applyAsDouble(rank))
          .as("rank %s", rank)
          .isCloseTo(1, within(0.12));
    }
  }

  @Test
  void activePairsAreDistinctAndTurnOver() {
    var pairs =
        new ActivePairs(
            new Traffic(1, 2000, 0.9, 0.1, 0, 0, 0, 60, Optional.empty()), 100, List.of(), 7);
    List<RackPair> first = IntStream.range(0, 2000).mapToObj(rank -> pairs.at(rank, 0)).toList();

    assertThat(first).doesNotHaveDuplicates().noneMatch(pair -> pair.src() == pair.dst());
    assertThat(
            IntStream.range(0, 2000)
                .filter(rank -> !pairs.at(rank, 60).equals(first.get(rank)))
                .count())
        .isBetween(160L, 240L);
    assertThat(IntStream.range(0, 2000))
        .allMatch(rank -> pairs.at(rank, 6000).src() == first.get(rank).src());
  }
}
