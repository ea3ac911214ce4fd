package io.fabricwise.cli.ask;

import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.text.Listings;
import io.fabricwise.model.answer.LossList;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "losses",
    description = "Lists the rack pairs that lost packets, and where.",
    footer = "%nExample: fabricwise losses --since 20s")
public final class LossesCommand implements Callable<Integer> {
  @Mixin ListOptions options = new ListOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LossList list = options.get("losses", Map.of(), LossList.class);
    output.print(list, () -> Listings.of(list));
    return Output.exitCode(list.complete());
  }
}
