package io.fabricwise.cli.rehearse;

import io.fabricwise.cli.common.Output;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.answer.Question;
import io.fabricwise.simulator.run.Demo;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description = "Breaks a simulated fabric during a rollout, and asks three recorders why.")
public final class DemoCommand extends DemonstrationCommand {
  @Override
  Question breakFabric(LocalCluster cluster) throws IOException, InterruptedException {
    return Demo.start(cluster, seed, Output::note);
  }
}
