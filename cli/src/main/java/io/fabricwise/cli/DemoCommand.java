package io.fabricwise.cli;

import io.fabricwise.client.LocalCluster;
import io.fabricwise.model.answer.Question;
import io.fabricwise.simulator.run.Demo;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description = "Breaks a simulated fabric during a rollout, and asks three recorders why.")
final class DemoCommand extends ShowCommand {
  @Override
  Question breakFabric(LocalCluster cluster) throws IOException, InterruptedException {
    return Demo.start(cluster, seed, Output::note);
  }
}
