package io.fabricwise.cli.ask;

import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.Target;
import io.fabricwise.cli.text.Listings;
import io.fabricwise.model.api.Status;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Shows the nodes, lagging devices, gaps and retention.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin Target target = new Target();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Status status = target.get("status", Map.of(), Status.class);
    output.print(status, () -> Listings.of(status));
    return Output.exitCode(
        status.complete() && status.devices().stream().noneMatch(Status.Device::unknown));
  }
}
