package io.fabricwise.cli.records;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.cli.common.FolderOption;
import io.fabricwise.cli.common.Output;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.api.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "device", description = "Manages the devices that write.")
public final class DeviceCommand {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  /** The new incarnation never restates, so the device's state stays unknown and not empty. */
  @Command(description = "Records that a silent device is gone, so that it no longer lags.")
  int retire(@Mixin FolderOption folder, @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    ClusterFolder cluster = ClusterFolder.read(folder.path());
    Status.Device device =
        ClusterApi.await(ClusterApi.to(cluster).status()).devices().stream()
            .filter(each -> each.device().equals(name))
            .findFirst()
            .orElseThrow(() -> new BadInputException("no device is called '" + name + "'"));
    if (!device.retired()) {
      require(device.lagging(), "%s is still writing: stop it first", name);
      try (Agent agent = Agent.connect(cluster, new AgentOptions().openTimeout(LIMIT))) {
        agent.device(name).insert(Tuple.of(Relations.RETIRED, Map.of(), Map.of()), null);
        if (!agent.flush(LIMIT)) {
          throw new IOException("the recorders did not acknowledge it: try again");
        }
      }
    }
    Output.lines(List.of(name + " is retired. Its history is kept."));
    return Output.DONE;
  }
}
