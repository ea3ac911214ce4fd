package io.fabricwise.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.simulator.hosts.Hosts;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class LateShareTest {
  private static final double DENY_AT = 2.5;

  private final LongAccumulator firstDropsEnd = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator denyRecordedAt = new LongAccumulator(Math::min, Long.MAX_VALUE);

  private static Plan plan() {
    return Plan.of(
        ScenarioReader.parse(
            "late",
            """
                duration_s: 600
                fabric:
                  pod_groups: [{pods: 2, tors_per_pod: 4, planes: [0]}]
                  spines_per_plane: 1
                  propagation_ms: {app: [5, 10], switch: [10, 20]}
                traffic: {asked_pair_pps: 2000}
                incidents:
                - id: wall
                  changes:
                  - {id: deny, at: %s, kind: config, file: acl.conf, line: 7, stmt: {type: acl, devices: agg-1-0, priority: 500, action: deny, src: any, dst: 'rack:7'}}
                  questions:
                  - {id: wall, at: 600, src: 0, dst: 7, about: [0, 600], truth: {verdict: cause, symptom: acl_deny, causes: [deny], relation: single}}
                """
                .formatted(DENY_AT)));
  }

  /** W6841. Only the switches themselves ask here, as after a pause that followed their order. */
  @Test
  void aSwitchAppliesNoChangeWhileASenderIsStillInAnOldSecond() throws Exception {
    long sendersWentOn;
    try (Playback only = DiscardedLoad.shares(plan(), 1, this::look).getFirst();
        Hosts _ = only.simulation.hosts) {
      only.load(_ -> {});
      only.start();

      var held = new AtomicLong();
      only.simulation.network.withoutTraffic(
          () -> {
            await(() -> only.seconds() > DENY_AT + 1);
            held.set(only.simulation.agents.now());
          });
      sendersWentOn = held.get();
      await(() -> denyRecordedAt.get() < Long.MAX_VALUE);
      only.finish();
      only.simulation.flush("the run");
    }

    assertThat(denyRecordedAt.get()).isGreaterThan(sendersWentOn - Times.SECOND / 2);
  }

  /** Rack 0 is in share 0, and rack 7 and its aggs are in share 1. */
  @Test
  void aTrainThatWaitsForALateShareIsNotDroppedByALaterFilter() throws Exception {
    List<Playback> shares = DiscardedLoad.shares(plan(), 2, this::look);
    try (Playback lead = shares.getFirst();
        Playback late = shares.getLast();
        Hosts _ = lead.simulation.hosts;
        Hosts _ = late.simulation.hosts) {
      lead.load(_ -> {});
      lead.start();

      late.simulation.network.withoutTraffic(() -> await(() -> lead.seconds() > DENY_AT + 1));
      await(() -> firstDropsEnd.get() < Long.MAX_VALUE);
      lead.finish();
      lead.simulation.flush("the run");
    }

    assertThat(denyRecordedAt.get()).isLessThan(firstDropsEnd.get() + Times.SECOND / 2);
  }

  private static void await(BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofMinutes(5).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).isNegative();
      LockSupport.parkNanos(10_000_000);
    }
  }

  private void look(Frame frame) {
    for (Batch batch : frame.getBatchesList()) {
      String kind = batch.getKind().name();
      for (int i = 0; i < batch.getEntriesCount(); i++) {
        byte[] entry = batch.getEntries(i).toByteArray();
        if (kind.equals("KIND_COUNTS")) {
          CountsBlock.pairRows(entry, true).forEach(row -> firstDropsEnd.accumulate(row.to()));
        } else if (kind.equals("KIND_STATE") && batch.getDevice().equals("agg-1-0")) {
          var id = new RecordId(batch.getDevice(), batch.getIncarnation(), batch.getFirstSeq() + i);
          if (RecordCodec.decode(id, entry).tuple().relation().equals(Relations.ACL)) {
            denyRecordedAt.accumulate(RecordCodec.time(entry));
          }
        }
      }
    }
  }
}
