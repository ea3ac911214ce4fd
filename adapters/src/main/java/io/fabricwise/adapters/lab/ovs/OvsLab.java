package io.fabricwise.adapters.lab.ovs;

import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Lab;
import io.fabricwise.adapters.lab.Lab.Need;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Breaks an {@link OvsFabric} among decoys. The seed picks the fault and its line. */
public final class OvsLab implements Lab {
  @Override
  public List<Need> needs() {
    return OvsFabric.NEEDS;
  }

  @Override
  public Question run(Bench bench, ClusterFolder cluster, long seed, Consumer<String> progress)
      throws IOException, InterruptedException {
    progress.accept("starting Open vSwitch with four leaves and two spines, in " + bench.folder());
    Agent agent = Agent.connect(cluster, new AgentOptions());
    // Closing it would wait for recorders that Ctrl-C has already stopped.
    bench.keep(agent::abort);
    OvsFabric fabric = new OvsFabric(bench, agent, new SplittableRandom(seed));
    fabric.probe(options -> Agent.connect(cluster, options));
    Question question = Question.of("17", "903");
    ClusterApi api = ClusterApi.to(cluster);
    Lab.awaitNoFault(asked -> Lab.ask(api, asked), question);
    progress.accept(
        "rack 17 pings rack 903: all " + OvsFabric.SENDERS + " answered, and its probes arrive");
    fabric.setLink(18, 1, false);
    Instant start = api.status().join().time();
    OvsFault fault = OvsFault.values()[Math.floorMod(seed, OvsFault.values().length)];
    strike(fabric, fault, progress);
    Bench.await("the loss to be recorded", () -> isRecorded(fault, Lab.ask(api, question), start));
    return question;
  }

  static boolean isRecorded(OvsFault fault, Answer answer, Instant start) {
    return Lab.showsLossAfter(answer, start)
        && (fault != OvsFault.REPAIRED_FILTER || Lab.showsRepair(answer));
  }

  /** Returns once real pings have been lost to the fault. */
  public static OvsFault.Planted strike(OvsFabric fabric, OvsFault fault, Consumer<String> progress)
      throws IOException, InterruptedException {
    fabric.decoy();
    OvsFault.Planted planted = fault.plant(fabric);
    fabric.decoy();
    fabric.decoy();
    progress.accept(
        "breaking it among harmless changes, with " + planted.story() + ": " + planted.culprit());
    Bench.await(
        "pings to fail",
        () -> {
          int lost = fabric.lostPings();
          if (lost > 0) {
            progress.accept(
                "rack 17 pings rack 903: " + lost + " of " + OvsFabric.SENDERS + " lost");
          }
          return lost > 0;
        });
    if (fault == OvsFault.REPAIRED_FILTER) {
      planted.repair().run();
      Bench.await("pings to be answered again", () -> fabric.lostPings() == 0);
      progress.accept("repaired: all pings are answered again");
    }

    return planted;
  }
}
