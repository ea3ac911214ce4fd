package io.fabricwise.recorder.streams.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final long FIRST = Long.getLong("simulation.first", 1);
  private static final long SEEDS = Long.getLong("simulation.seeds", 150);

  @Test
  void promisesHold() {
    run(SEEDS, Simulation::new);
  }

  @Test
  void clonedWritersBreakNoPromise() {
    run(Long.getLong("simulation.seeds", 40), seed -> new Simulation(seed).withClones());
  }

  @Test
  void rivalWritersGoOnWithoutOneNode() {
    run(Long.getLong("simulation.seeds", 40), Simulation::withALastingFault);
  }

  @Test
  void aNodeThatExpiresEarlyTakesNothingFromTheOthers() {
    run(Long.getLong("simulation.seeds", 30), seed -> new Simulation(seed).withEarlyExpiry());
  }

  @Test
  void anyNumberOfClocksMayFreezeOrStep() {
    run(Long.getLong("simulation.seeds", 25), seed -> new Simulation(seed).withWildClocks());
  }

  @Test
  void wildClocksAndEarlyExpiryTogether() {
    run(
        Long.getLong("simulation.seeds", 10),
        seed -> new Simulation(seed).withWildClocks().withEarlyExpiry());
  }

  @Test
  void theClusterRecoversFromSlowNodesAndOverload() {
    run(Long.getLong("simulation.seeds", 25), seed -> new Simulation(seed).withOverload());
  }

  @Test
  void promisesHoldInLargeClusters() {
    run(Long.getLong("simulation.seeds", 15), Simulation::large);
  }

  private static void run(long seeds, LongFunction<Simulation> simulation) {
    List<AssertionError> failures = Collections.synchronizedList(new ArrayList<>());
    List<Simulation.Outcome> outcomes =
        LongStream.range(FIRST, FIRST + seeds)
            .parallel()
            .boxed()
            .<Simulation.Outcome>mapMulti(
                (seed, outcome) -> {
                  try {
                    outcome.accept(simulation.apply(seed).run());
                  } catch (AssertionError failure) {
                    System.err.println(failure.getMessage());
                    failures.add(failure);
                  }
                })
            .toList();
    long batches = outcomes.stream().mapToLong(Simulation.Outcome::acknowledgedBatches).sum();
    System.out.printf(
        "%d of %d seeds passed, with %d faults, %d shards moved and %d acknowledged batches; %d await an operator%n",
        outcomes.size(),
        seeds,
        outcomes.stream().mapToInt(Simulation.Outcome::faults).sum(),
        outcomes.stream().mapToInt(Simulation.Outcome::shardsMoved).sum(),
        batches,
        outcomes.stream().filter(Simulation.Outcome::awaitsAnOperator).count());
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    assertThat(batches).isPositive();
    assertThat(outcomes.stream().filter(Simulation.Outcome::neededARemoval).count())
        .as("the runs that needed `node remove`, as about one in 200 does")
        .isLessThanOrEqualTo(3 + seeds / 100);
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(new Simulation(seed).run()).isEqualTo(new Simulation(seed).run());
    }
  }
}
