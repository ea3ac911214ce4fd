package io.fabricwise.simulator.run;

import com.google.common.util.concurrent.Futures;
import io.fabricwise.agent.AgentStats;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.simulator.dataplane.Reporter.Written;
import io.fabricwise.simulator.run.check.Asked;
import io.fabricwise.simulator.run.check.Promises;
import io.fabricwise.simulator.run.check.Score;
import io.fabricwise.simulator.run.check.Tally;
import io.fabricwise.simulator.run.plan.Asking;
import io.fabricwise.simulator.scenario.MustHold.Promise;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.traffic.Sender;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Samples what the devices write during a run, and holds the recorders to their promises on it. */
final class Auditor {
  private static final int CHECKS_AT_ONCE = 8;
  private static final int MOST_SAMPLES = 200;
  private static final double SAMPLE_SECONDS = 0.5;

  private record Unacknowledged(Written written, int share) {}

  private record Acknowledged(Written written, double at) {}

  private final Playback playback;
  private final Scenario scenario;
  private final Promises promises;
  private final SplittableRandom random;
  private final List<Unacknowledged> pending = new ArrayList<>();
  private final Deque<Acknowledged> ripening = new ArrayDeque<>();
  private final List<Acknowledged> records = new ArrayList<>();
  private final List<Sender.Sample> packets = new ArrayList<>();
  private final List<PacketId> found = new ArrayList<>();

  Auditor(Playback playback, Promises promises) {
    this.playback = playback;
    this.scenario = playback.simulation.plan.scenario();
    this.promises = promises;
    this.random = new SplittableRandom(scenario.seed());
  }

  /** Runs until the run ends. */
  void watch(Tally tally) throws InterruptedException {

    double every = Math.max(SAMPLE_SECONDS, scenario.durationSeconds() / MOST_SAMPLES);
    double statusAt = Promises.FRESH_SECONDS;
    while (playback.until(playback.seconds() + every)) {
      double now = playback.seconds();
      sample(random.nextInt(playback.simulation.hosts.count()), now);
      if (tally.beyondPromise(new Span(now, now + Promises.FRESH_SECONDS))) {
        continue;
      }
      checkRecords(now);
      if (now >= statusAt) {
        statusAt = now + Promises.FRESH_SECONDS;
        promises.checkLagging(() -> playback.samples.silentSince(now - Promises.FRESH_SECONDS - 1));
      }
    }
  }

  private void sample(int share, double now) {
    packets.addAll(playback.samples.packet(share));
    playback
        .samples
        .record(share)
        .forEach(written -> pending.add(new Unacknowledged(written, share)));
    pending.removeIf(
        sample ->
            playback.samples.isAcknowledged(sample.share(), sample.written())
                && ripening.add(new Acknowledged(sample.written(), now)));
  }

  private void checkRecords(double now) throws InterruptedException {
    records.removeIf(sample -> !isKept(sample.at()));
    if (!records.isEmpty()) {
      promises.checkDurable(records.get(random.nextInt(records.size())).written());
    }
    while (!ripening.isEmpty() && ripening.getFirst().at() + Promises.FRESH_SECONDS <= now) {
      records.add(ripening.removeFirst());
      promises.checkFresh(records.getLast().written());
    }
  }

  private boolean isKept(double moment) {
    return scenario.keeps(moment, playback.seconds());
  }

  /** The sampled packets that the recorders listed. */
  List<PacketId> foundPackets() {
    return List.copyOf(found);
  }

  /** Call once the run is over, every fault is healed, and the agents are flushed. */
  void checkAfterwards(Tally tally) throws InterruptedException {
    promises.findLiveNodes();
    promises.checkCounts(playback.samples.acknowledged());
    checkNothingVanished();
    records.addAll(ripening);
    checkEach(
        records,
        sample -> {
          if (isKept(sample.at())) {
            promises.checkEverywhere(sample.written());
          }
        });
    for (Sender.Sample packet : packets) {
      promises.checkPacket(packet).ifPresent(found::add);
    }
    // Only the first few complaints are kept, and a wrong answer must be among them.
    Comparator<Asked> wrongFirst =
        Comparator.comparing(one -> one.score().grade() != Score.Grade.WRONG);
    for (Asked asked : tally.asked().stream().sorted(wrongFirst).toList()) {
      promises.note(Promise.RIGHT_ANSWERS, asked.score().passes() ? "" : asked.describe());
      promises.note(Promise.CLOSED, asked.hole());
    }
    checkEach(
        tally.asked(),
        asked -> {
          // A scripted window that was too old from the start must still be answered alike. One of
          // the load may have been asked before the first sweep, or about a fault that has gone
          // since.
          Question question = asked.asking().question();
          double since = question.about().from();
          if (isKept(since)
              || (asked.asking().origin() == Asking.Origin.SCRIPTED
                  && !scenario.keeps(since, question.at()))) {
            promises.checkRepeats(asked);
          }
        });
  }

  private interface Check<T> {
    void run(T item) throws InterruptedException;
  }

  /** Several at a time: a long run leaves thousands of round trips to make. */
  private <T> void checkEach(List<T> items, Check<T> check) throws InterruptedException {
    try (ExecutorService workers =
        Executors.newFixedThreadPool(Math.max(CHECKS_AT_ONCE, 2 * promises.liveNodes()))) {
      List<Callable<T>> tasks = new ArrayList<>();
      for (T item : items) {
        tasks.add(
            () -> {
              check.run(item);
              return item;
            });
      }
      workers.invokeAll(tasks).forEach(Futures::getUnchecked);
    }
  }

  /** Whatever the agents were given is acknowledged, or else covered by a recorded gap. */
  private void checkNothingVanished() {
    Gauges.Sum totals = playback.gauges.read();
    long sent = totals.of(Gauges.Totals::sentPackets);
    long taken = totals.ofAgents(AgentStats::offeredPackets);
    promises.note(
        Promise.NO_SILENT_LOSS,
        taken == sent
            ? ""
            : "the agents count " + taken + " of the " + sent + " packets given to them");
    boolean dropped = totals.ofAgents(stats -> stats.droppedPackets() + stats.droppedRecords()) > 0;
    promises.note(
        Promise.NO_SILENT_LOSS,
        dropped && totals.ofAgents(AgentStats::gapMicros) == 0
            ? "the agents dropped data and recorded no gap"
            : "");
  }
}
