package io.fabricwise.cli.rehearse;

import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Lab;
import io.fabricwise.adapters.lab.LabProcess;
import io.fabricwise.cli.common.Output;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.answer.Question;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;

@Command(
    name = "lab",
    description = "Does what demo does, on real switches or routers in network namespaces.",
    subcommands = {OvsLabCommand.class, FrrLabCommand.class})
public final class LabCommand {
  abstract static class Run extends DemonstrationCommand {
    abstract Lab lab();

    @Override
    public Integer call() throws IOException, InterruptedException {
      Optional<String> obstacle = Bench.obstacle(lab().needs());
      if (obstacle.isPresent()) {
        throw new IOException(obstacle.get());
      }
      return super.call();
    }

    @Override
    Question breakFabric(LocalCluster cluster) throws IOException, InterruptedException {
      return LabProcess.start(lab(), cluster, seed, Output::note);
    }
  }
}
