package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.model.ClusterMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Breaks machines and links at random, and mends them again. */
final class Faults {
  /** After the last fault. Every wait that ends by itself has had this long to do so. */
  private static final long OPERATOR_COMES_AFTER = 15 * SECOND;

  private final SimulatedCluster cluster;
  private final AgentWorkload agent;
  private final Timeline time;
  private final boolean overlapping;
  private final boolean losingDisks;
  private final Machine badClock;
  private final Map<String, DiskImage> backups = new HashMap<>();
  private final List<String> story = new ArrayList<>();

  /** The machine whose disk was last lost. No other loses its own until the cluster recovers. */
  private Machine bereft;

  final ClockChecker clocks;

  private int active;
  private boolean stopped;
  private long stoppedAt;
  private boolean overloading;
  private boolean neededAnOperator;

  /**
   * @param overlapping whether a fault may begin before the cluster has recovered from the last
   */
  Faults(SimulatedCluster cluster, AgentWorkload agent, boolean overlapping, boolean losingDisks) {
    this.agent = agent;
    this.clocks = new ClockChecker(cluster);
    this.cluster = cluster;
    this.time = cluster.time;
    this.overlapping = overlapping;
    this.losingDisks = losingDisks;
    badClock = time.anyOf(cluster.machines);
    time.every(overlapping ? 1_200 * MILLISECOND : 500 * MILLISECOND, this::strike);
    time.every(
        2 * SECOND,
        () -> {
          Machine machine = time.anyOf(cluster.machines);
          backups.put(machine.name, machine.disk.copy());
        });
  }

  /** From now on an operator changes the members, and machines die until they are replaced. */
  void changeMembers() {
    cluster.changes.onSwitch = this::holdBackTheMap;
    time.every(
        3 * SECOND,
        () -> {
          if (!stopped) {
            cluster.changes.operate(this::tell);
          }
        });
    time.every(12 * SECOND, this::destroy);
  }

  /**
   * In place of the usual faults: one machine or all run short of time, and others stop meanwhile.
   */
  void overload() {
    overloading = true;
  }

  private void strikeWithOverload(Machine victim) {
    switch (time.random.nextInt(6)) {
      case 0 -> hold("kill", victim, victim::kill, victim::start);
      case 1 -> hold("pause", victim, victim::pause, victim::resume);
      case 2 -> slowDown("slowness of " + victim.name, List.of(victim));
      case 3 -> slowDown("overload", List.copyOf(cluster.machines));
      default -> {
        tell("burst");
        agent.burst((int) time.between(100, 2_000));
      }
    }
  }

  private void slowDown(String name, List<Machine> victims) {
    long perTask = time.between(200, 5 * MILLISECOND);
    long perKib = time.between(0, 10 * MILLISECOND);
    long lasts = time.between(SECOND, 8 * SECOND);
    tell(
        String.format(
            Locale.ROOT,
            "%s, %d us a task and %d a KiB, for %.3f s",
            name,
            perTask,
            perKib,
            lasts / 1e6));
    active++;
    victims.forEach(machine -> machine.slowBy(perTask, perKib));
    time.after(
        lasts,
        () -> {
          victims.forEach(machine -> machine.slowBy(-perTask, -perKib));
          active--;
        });
  }

  /** From now on any number of machines freeze together, or have their wall clocks stepped. */
  void upsetClocks() {
    time.every(
        2 * SECOND,
        () -> {
          boolean freezing = time.chance(0.5);
          long common = time.between(-8 * SECOND, 8 * SECOND);
          boolean alike = time.chance(0.5);
          double share = time.anyOf(List.of(0.3, 0.6, 1.0));
          for (Machine machine : cluster.machines) {
            if (stopped || !time.chance(share)) {
              continue;
            }
            if (freezing) {
              hold("freeze", machine, machine::freeze, machine::resume);
            } else {
              stepFor(machine, alike ? common : time.between(-8 * SECOND, 8 * SECOND));
            }
          }
        });
  }

  /** Often for long enough that cluster time follows. */
  private void stepFor(Machine machine, long step) {
    long lasts = time.between(0, 10 * SECOND);
    tell(
        String.format(
            Locale.ROOT,
            "step of %s by %.3f s, for %.3f s",
            machine.name,
            step / 1e6,
            lasts / 1e6));
    machine.wallError += step;
    active++;
    time.after(
        lasts,
        () -> {
          machine.wallError -= step;
          active--;
        });
  }

  void stop() {
    stopped = true;
    stoppedAt = time.now();
  }

  boolean neededAnOperator() {
    return neededAnOperator;
  }

  boolean allMended() {
    return active == 0;
  }

  List<String> story() {
    return story;
  }

  private void strike() {
    boolean recovered = active == 0 && cluster.allCaughtUp();
    if (recovered) {
      bereft = null;
    }
    if (stopped || !(overlapping || recovered)) {
      return;
    }
    Machine victim = time.anyOf(cluster.machines);
    if (overloading) {
      strikeWithOverload(victim);
      return;
    }
    switch (time.random.nextInt(15)) {
      case 0 -> hold("kill", victim, victim::kill, victim::start);
      case 1 -> hold("power loss", victim, victim::cutPower, victim::start);
      case 2 -> hold("pause", victim, victim::pause, victim::resume);
      case 3 -> hold("partition", victim, () -> {}, cluster.isolate(victim));
      case 4 -> hold("one-way partition", victim, () -> {}, cutSome(victim));
      case 5 -> {
        long usual = 2 * MILLISECOND;
        long slow = time.between(20, 900) * MILLISECOND;
        hold("slow disk", victim, () -> victim.syncTime = slow, () -> victim.syncTime = usual);
      }
      case 6 ->
          hold("full disk", victim, () -> victim.diskFull = true, () -> victim.diskFull = false);
      case 7 -> {
        for (Machine machine : cluster.machines) {
          hold("power loss everywhere", machine, machine::cutPower, machine::start);
        }
      }
      case 8 -> stepClock();
      case 9 -> freeze(victim);
      case 10 -> stepAllClocks();
      case 11 -> hold("freeze", "the agent", agent::freeze, agent::thaw);
      default -> loseDisk(victim);
    }
  }

  /** With a node of the new map cut off as well, writes need the node that the shard has left. */
  private void holdBackTheMap(List<ClusterMap.Shard> switched) {
    if (!stopped && time.chance(0.7)) {
      Machine victim = cluster.machine(time.anyOf(time.anyOf(switched).nodes()));
      cluster.changes.holdBackNews(
          hold("late map and partition", victim.name, () -> {}, cluster.isolate(victim)));
    }
  }

  private void loseDisk(Machine victim) {
    if (losingDisks && (bereft == null || bereft.equals(victim))) {
      bereft = victim;
      DiskImage backup = backups.get(victim.name);
      if (backup == null || time.chance(0.5)) {
        hold("wiped disk", victim, victim::wipe, victim::start);
      } else {
        hold("old disk", victim, () -> victim.restore(backup), victim::start);
      }
    }
  }

  private void destroy() {
    if (stopped || !losingDisks || bereft != null || (active > 0 && !overlapping)) {
      return;
    }
    Machine victim = time.anyOf(cluster.members());
    tell("death of " + victim.name);
    bereft = victim;
    active++;
    victim.wipe();
    victim.destroyed = true;
    awaitReplacement(victim);
  }

  // Its shards must move without it, wherever there is a node to take them.
  private void awaitReplacement(Machine victim) {
    long others =
        cluster.map.members().stream()
            .filter(member -> !member.draining() && !member.name().equals(victim.name))
            .count();
    if (others >= 3
        && cluster.map.shards().stream().anyMatch(shard -> shard.involves(victim.name))) {
      giveUpIfAdvised(victim);
      time.after(100 * MILLISECOND, () -> awaitReplacement(victim));
    } else {
      active--;
      victim.destroyed = false;
      victim.start();
    }
  }

  /**
   * A machine that has booted may be a snapshot, whose lost votes only the dead node shares. Its
   * shards then wait for {@code node remove}, and {@code status} must say so. The word of any other
   * machine calls nobody.
   */
  private void giveUpIfAdvised(Machine dead) {
    if (stopped
        && time.now() >= stoppedAt + OPERATOR_COMES_AFTER
        && !cluster.map.member(dead.name).orElseThrow().draining()
        && cluster.members().stream()
            .filter(Machine::isAwake)
            .flatMap(
                asked ->
                    cluster.members().stream()
                        .filter(waiting -> waiting.couldBeASnapshot)
                        .map(waiting -> asked.node().waitsOf(waiting.name)))
            .flatMap(waits -> waits.values().stream())
            .anyMatch(wait -> wait.contains(dead.name) && wait.contains("`node remove`"))) {
      tell("node remove " + dead.name + ", as status advises");
      neededAnOperator = true;
      cluster.changes.drain(dead);
    }
  }

  private void tell(String what) {
    story.add(String.format(Locale.ROOT, "%.3f s: %s", (time.now() - Timeline.START) / 1e6, what));
  }

  private void stepClock() {
    // Of one or two clocks, no majority can be right without the other.
    if (cluster.machines.size() >= 3) {
      long step = time.chance(0.5) ? HOUR : -HOUR;
      hold(
          "clock step",
          badClock,
          () -> badClock.wallError += step,
          () -> badClock.wallError -= step);
    }
  }

  private void freeze(Machine victim) {
    clocks.onFreeze(victim, hold("freeze", victim.name, victim::freeze, victim::resume));
  }

  private void stepAllClocks() {
    long step = time.between(-4 * SECOND, 4 * SECOND);
    tell(String.format(Locale.ROOT, "step of all clocks, by %.3f s", step / 1e6));
    time.wallStep += step;
    clocks.onStepOfAll(step);
  }

  /** Takes one node out, or slows it, for good. */
  void impair() {
    Machine victim = time.anyOf(cluster.machines);
    switch (time.random.nextInt(6)) {
      case 0 -> lasting("kill", victim, victim::kill);
      case 1 -> lasting("pause", victim, victim::pause);
      case 2 -> lasting("partition", victim, () -> cluster.isolate(victim));
      case 3 -> lasting("one-way partition", victim, () -> cutSome(victim));
      case 4 -> lasting("full disk", victim, () -> victim.diskFull = true);
      default ->
          lasting("slow disk", victim, () -> victim.syncTime = time.between(1, 40) * SECOND / 4);
    }
  }

  private void lasting(String name, Machine victim, Runnable begin) {
    tell("lasting " + name + " of " + victim.name);
    begin.run();
  }

  private Runnable cutSome(Machine victim) {
    List<Runnable> heals = new ArrayList<>();
    List<String> others =
        new ArrayList<>(cluster.machines.stream().map(machine -> machine.name).toList());
    others.add(FakeNetwork.AGENTS);
    boolean outgoing = time.chance(0.5);
    for (String other : others) {
      if (time.chance(0.7)) {
        heals.add(
            outgoing
                ? cluster.network.cut(victim.name, other)
                : cluster.network.cut(other, victim.name));
      }
    }
    return () -> heals.forEach(Runnable::run);
  }

  private void hold(String name, Machine victim, Runnable begin, Runnable end) {
    hold(name, victim.name, begin, end);
  }

  /** Returns how long it will last. */
  private long hold(String name, String victim, Runnable begin, Runnable end) {
    long lasts = time.between(0, time.chance(0.3) ? 20 * MILLISECOND : 3 * SECOND);
    tell(String.format(Locale.ROOT, "%s of %s, for %.3f s", name, victim, lasts / 1e6));
    active++;
    begin.run();
    time.after(
        lasts,
        () -> {
          active--;
          end.run();
        });
    return lasts;
  }
}
