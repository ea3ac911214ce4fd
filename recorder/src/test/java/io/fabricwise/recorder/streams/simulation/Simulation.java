package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.Priority;
import io.fabricwise.model.RecordId;
import io.fabricwise.recorder.streams.simulation.Violation.Promise;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** One seeded run: a random cluster, workload and faults, and then a recovery that must succeed. */
final class Simulation {
  private static final long STORM = 12 * SECOND;
  private static final long RECOVERY = 30 * SECOND;
  private static final long BACK_TO_NORMAL = 10 * SECOND;

  /** The most by which a sound wall clock is off. */
  private static final long SKEW = 100 * MILLISECOND;

  record Outcome(
      long events,
      long acknowledgedBatches,
      int faults,
      int shardsMoved,
      boolean awaitsAnOperator,
      boolean neededARemoval) {}

  final SimulatedCluster cluster;
  final AgentWorkload agent;
  private final long seed;
  private final Timeline time;
  private final boolean changing;
  private Faults faults;
  private Workload workload;
  private boolean clones;
  private boolean lasting;
  private boolean wildClocks;
  private boolean overloaded;
  private Machine shortOfDisk;
  private boolean anyWasLost;

  Simulation(long seed) {
    this(seed, UnaryOperator.identity());
  }

  Simulation(long seed, UnaryOperator<ClusterMap> alterMap) {
    this(seed, List.of(1, 2, 3, 3, 3, 3, 3, 4, 5, 5), alterMap);
  }

  /** A cluster in which many pairs of nodes share no shard. */
  static Simulation large(long seed) {
    return new Simulation(seed, List.of(9, 12), UnaryOperator.identity());
  }

  /** Rival writers, who must all finish though one node is out, or slow, to the end. */
  static Simulation withALastingFault(long seed) {
    Simulation simulation = new Simulation(seed, List.of(3, 3, 4, 5), UnaryOperator.identity());
    simulation.lasting = true;
    return simulation;
  }

  private Simulation(long seed, List<Integer> sizes, UnaryOperator<ClusterMap> alterMap) {
    this.seed = seed;
    time = new Timeline(seed);
    int nodes = time.anyOf(sizes);
    ClusterMap map = SimulatedCluster.mapOf(nodes);
    changing = nodes >= 3 && time.chance(0.5);
    if (changing) {
      // Few shards and little patience, so that every kind of move meets the devices and the
      // faults.
      map = new ClusterMap(1, (int) time.between(1, 3), map.members(), map.shards().subList(0, 12));
    }
    cluster = new SimulatedCluster(time, alterMap.apply(map));
    agent = new AgentWorkload(cluster);
  }

  /** Has rival writers share one claim, so that each takes the one-round path. */
  Simulation withClones() {
    clones = true;
    return this;
  }

  /** With most clocks wrong no time is the right one, so only the records are checked meanwhile. */
  Simulation withWildClocks() {
    wildClocks = true;
    return this;
  }

  Simulation withOverload() {
    overloaded = true;
    return this;
  }

  /** One machine drops its counts and packets as soon as they are confirmed. */
  Simulation withEarlyExpiry() {
    shortOfDisk = time.anyOf(cluster.machines);
    time.every(300 * MILLISECOND, shortOfDisk::expireEarly);
    time.every(
        10 * MILLISECOND,
        () -> anyWasLost |= cluster.map.members().stream().anyMatch(ClusterMap.Member::lost));
    return this;
  }

  /** Throws an error that says how to replay the run, with any {@link Violation} as its cause. */
  Outcome run() {
    try {
      return lasting ? playWithALastingFault() : play();
    } catch (AssertionError | RuntimeException e) {
      String message =
          String.format(
              Locale.ROOT,
              "seed %d, %d nodes, at %.6f s: %s%n  %s%nReplay: ./mvnw -Dquick -pl recorder -am test"
                  + " -Dtest=SimulationTest#%s -Dsimulation.first=%d -Dsimulation.seeds=1",
              seed,
              cluster.machines.size(),
              (time.now() - Timeline.START) / 1e6,
              e.getMessage(),
              String.join("\n  ", faults == null ? List.of() : faults.story()),
              testName(),
              seed);
      throw new AssertionError(message, e);
    }
  }

  private void start(boolean rivalry, boolean overlapping, boolean losingDisks) {
    cluster.network.latency = time.anyOf(List.of(200L, 1_000L, 5_000L, 20_000L));
    cluster.network.loss = time.anyOf(List.of(0.0, 0.0, 0.001, 0.02));
    cluster.network.stalls = time.anyOf(List.of(0.0, 0.0, 0.0002));
    for (Machine machine : cluster.machines) {
      machine.wallError = time.between(-SKEW, SKEW);
      time.after(time.between(0, 300 * MILLISECOND), machine::start);
    }
    workload = new Workload(cluster, rivalry, clones);
    faults = new Faults(cluster, agent, overlapping, losingDisks);
    if (overloaded) {
      faults.overload();
    }
    if (wildClocks) {
      faults.upsetClocks();
    } else {
      time.every(200 * MILLISECOND, faults.clocks::check);
    }
  }

  private Outcome playWithALastingFault() {
    start(true, false, false);
    faults.stop();
    time.runUntil(cluster::allCaughtUp, RECOVERY, SECOND / 10);
    time.runFor(time.between(0, STORM / 2));
    faults.impair();
    time.runFor(STORM);
    workload.stopWriting();
    agent.stopWriting();
    if (!time.runUntil(() -> agent.finishIfDone() && workload.isDone(), STORM, SECOND / 10)) {
      throw new Violation(Promise.NO_SILENT_LOSS, "writers wait for one node: " + workload);
    }
    return outcome(false);
  }

  private Outcome play() {
    boolean overlapping = time.chance(0.5);
    boolean rivalry = time.chance(0.5) || clones;
    start(rivalry, overlapping, cluster.machines.size() > 1 && time.chance(0.7));
    // A large cluster's first map is a few shards short of even.
    if (changing || isLarge()) {
      cluster.changes.start();
    }
    if (changing && !overloaded) {
      faults.changeMembers();
    }
    time.runFor(STORM);

    faults.stop();
    if (overloaded) {
      checkWaitsAreBackToNormal();
    }
    workload.stopWriting();
    agent.stopWriting();
    cluster.network.loss = 0;
    cluster.network.stalls = 0;
    boolean saved =
        time.runUntil(
            () -> faults.allMended() && agent.finishIfDone() && workload.isDone(),
            RECOVERY,
            SECOND / 10);
    boolean settled =
        saved
            && time.runUntil(
                () -> cluster.isSettled() && cluster.changes.isAtRest(), RECOVERY, SECOND / 10);
    Set<String> disputed = settled ? Set.of() : awaitingAnOperator();
    if (!disputed.isEmpty()) {
      checkAllElseHasRecovered(disputed);
      return outcome(true);
    } else if (!saved) {
      throw new Violation(
          Promise.NO_SILENT_LOSS, "records are neither acknowledged nor refused: " + stuck());
    } else if (!settled) {
      throw new Violation(Promise.RIGHT_ANSWERS, "the cluster does not recover: " + stuck());
    }
    cluster.checkers.checkNothingIsLost();
    // The only other copy may have been on a node or a disk that was given up.
    if (shortOfDisk != null && !anyWasLost && !cluster.lostADisk) {
      cluster.checkers.checkNothingHasExpiredExceptOn(shortOfDisk);
    }
    agent.checkEveryChangeIsRecordedOrInAGap();
    faults.clocks.checkRecovery(RECOVERY);
    return outcome(faults.neededAnOperator());
  }

  /** With the writers still writing. */
  private void checkWaitsAreBackToNormal() {
    cluster.network.loss = 0;
    cluster.network.stalls = 0;
    time.runUntil(faults::allMended, RECOVERY, SECOND / 10);
    time.runFor(BACK_TO_NORMAL);
    Set<RecordId> waiting = agent.unacknowledged();
    var _ = agent.takeLongestWait();
    time.runFor(SECOND);
    if (agent.takeLongestWait() >= SECOND
        || !Collections.disjoint(waiting, agent.unacknowledged())) {
      throw new Violation(Promise.FRESH, "changes still wait a second, long after the overload");
    }
    for (Machine machine : cluster.members()) {
      if (Priority.PACKETS.givesWayAt(machine.node().delayMicros())) {
        throw new Violation(Promise.FRESH, machine.name + " is still delayed after the overload");
      }
    }
  }

  /**
   * Takes two faults: a machine was cloned, and a disk of its shard was lost. Nothing can say which
   * clone that disk voted for, so a node says that it abstains on the device.
   */
  private Set<String> awaitingAnOperator() {
    return cluster.members().stream()
        .filter(Machine::isAwake)
        .flatMap(machine -> machine.node().gauges().disputed().stream())
        .filter(workload::isCloned)
        .filter(device -> cluster.shardsThatLostADisk.contains(cluster.map.numberOf(device)))
        .collect(Collectors.toSet());
  }

  private void checkAllElseHasRecovered(Set<String> disputed) {
    if (!agent.finishIfDone() || !workload.isDoneExcept(disputed)) {
      throw new Violation(Promise.NO_SILENT_LOSS, disputed + " hold up others: " + workload);
    }
    Set<Integer> shards = disputed.stream().map(cluster.map::numberOf).collect(Collectors.toSet());
    if (!time.runUntil(() -> cluster.unsettled(shards).isEmpty(), RECOVERY, SECOND / 10)) {
      throw new Violation(Promise.RIGHT_ANSWERS, cluster.unsettled(shards).orElseThrow());
    }
    cluster.checkers.checkNothingIsLost(shards);
  }

  private Outcome outcome(boolean awaitsAnOperator) {
    return new Outcome(
        time.eventsScheduled(),
        cluster.checkers.acknowledgedBatches(),
        faults.story().size(),
        cluster.changes.switches(),
        awaitsAnOperator,
        faults.neededAnOperator());
  }

  private String testName() {
    if (isLarge()) {
      return "promisesHoldInLargeClusters";
    } else if (shortOfDisk != null && wildClocks) {
      return "wildClocksAndEarlyExpiryTogether";
    } else if (shortOfDisk != null) {
      return "aNodeThatExpiresEarlyTakesNothingFromTheOthers";
    } else if (wildClocks) {
      return "anyNumberOfClocksMayFreezeOrStep";
    } else if (overloaded) {
      return "theClusterRecoversFromSlowNodesAndOverload";
    } else if (lasting) {
      return "rivalWritersGoOnWithoutOneNode";
    }
    return clones ? "clonedWritersBreakNoPromise" : "promisesHold";
  }

  private boolean isLarge() {
    return cluster.machines.size() >= 9;
  }

  private String stuck() {
    List<ClusterMap.Shard> moving =
        cluster.map.shards().stream().filter(shard -> shard.move() != null).toList();
    return (cluster.members().stream().allMatch(Machine::isRunning)
            ? cluster.unsettled().orElse("the streams are alike")
            : "a node is not replaced" + workload)
        + "; moving: "
        + moving
        + " among "
        + cluster.map.members();
  }
}
