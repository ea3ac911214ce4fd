package io.fabricwise.example;

import static io.fabricwise.model.Checks.require;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Takes the three kinds of change: a commit, a link event and a deploy. Each is recorded with its
 * source, and then the tables are recomputed. Any thread may call it.
 */
final class Controller {
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(30);
  private static final Executor SOON = CompletableFuture.delayedExecutor(100, MILLISECONDS);

  private final Agent agent;
  private final Fabric fabric;
  private final Ledger ledger;

  /** The incarnation in which each device last recorded all of its tuples. */
  private final Map<Device, Long> stated = new LinkedHashMap<>();

  private Release release;
  private Policy policy;

  Controller(Agent agent, Fabric fabric, Release release, Commit first) {
    this.agent = agent;
    this.fabric = fabric;
    this.release = release;
    ledger = new Ledger(agent);
    policy = new Policy(first.policy().file(), Map.of());

    Collection<Device> devices = agent.devices(fabric.devices()).values();
    fabric.describe(ledger);
    RecordId deploy = recordVersion();
    recordLines(first);
    replan(deploy);
    for (Device device : devices) {
      device.restated();
      stated.put(device, device.incarnation());
    }
    devices.forEach(
        device -> device.onRestart(incarnation -> SOON.execute(this::restateOnceAllKnow)));
  }

  /**
   * Each device finds its own loss, and one restated alone would cite records that another has lost
   * too. A flush succeeds only when none has a loss still to find.
   */
  private void restateOnceAllKnow() {
    if (agent.flush(FLUSH_TIMEOUT)) {
      restate();
    } else {
      SOON.execute(this::restateOnceAllKnow);
    }
  }

  /** The cluster has lost some records of these devices, and knows nothing of their tuples now. */
  private synchronized void restate() {
    Map<Device, Long> lost = new LinkedHashMap<>();
    stated.keySet().forEach(device -> lost.put(device, device.incarnation()));
    lost.entrySet().removeAll(stated.entrySet());
    if (!lost.isEmpty()) {
      stated.putAll(lost);
      lost.keySet().forEach(device -> ledger.restate(device.name()));
      replan(ledger.all(Relations.DEPLOY).get(0).id());
      lost.forEach(Device::restated);
    }
  }

  /** A revision of the policy file. */
  record Commit(Policy policy, String revision, String author) {}

  synchronized void commit(Commit commit) {
    List<RecordId> changes = recordLines(commit);
    if (!changes.isEmpty()) {
      replan(changes.get(0));
    }
  }

  synchronized void link(String leaf, String spine, boolean up) {
    Tuple down = Planner.linkDown(fabric.leaf(leaf), fabric.spine(spine));
    boolean wasUp = ledger.find(Fabric.MONITOR, down.key()).isEmpty();
    require(up != wasUp, "that link is already %s", up ? "up" : "down");
    String event = up ? Source.Event.LINK_UP : Source.Event.LINK_DOWN;
    Source source = new Source.Event(event, List.of(leaf, spine), "");
    replan(
        up
            ? ledger.delete(Fabric.MONITOR, down, source)
            : ledger.insert(Fabric.MONITOR, down, source));
  }

  synchronized void deploy(Release next) {
    release = next;
    replan(recordVersion());
  }

  private RecordId recordVersion() {
    Tuple deploy =
        Tuple.of(Relations.DEPLOY, Map.of("app", Fabric.APP), Map.of("version", release.version));
    return ledger.insert(Fabric.APP, deploy, new Source.Deploy(Fabric.APP, release.version));
  }

  /** Records the statements that came, changed or went. One that only moved is not a change. */
  private List<RecordId> recordLines(Commit commit) {
    List<RecordId> changes = new ArrayList<>();
    for (Policy.Statement old : policy.statements().values()) {
      if (!commit.policy().statements().containsKey(old.tuple().key())) {
        changes.add(ledger.delete(Fabric.REPOSITORY, old.tuple(), source(commit, old)));
      }
    }
    for (Policy.Statement now : commit.policy().statements().values()) {
      Policy.Statement old = policy.statements().get(now.tuple().key());
      if (old == null || !old.tuple().equals(now.tuple())) {
        changes.add(ledger.insert(Fabric.REPOSITORY, now.tuple(), source(commit, now)));
      }
    }
    policy = commit.policy();
    return changes;
  }

  private static Source source(Commit commit, Policy.Statement statement) {
    return new Source.Line(
        commit.policy().file(),
        statement.line(),
        commit.revision(),
        commit.author(),
        statement.text());
  }

  private void replan(RecordId trigger) {
    ledger.reconcile(trigger, plan -> new Planner(fabric, release, ledger, plan).run());
  }
}
