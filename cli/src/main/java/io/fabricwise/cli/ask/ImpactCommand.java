package io.fabricwise.cli.ask;

import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.text.Listings;
import io.fabricwise.model.answer.LossList;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "impact",
    description = "Lists the rack pairs that lost packets because of one change.",
    footer = "%nExample: fabricwise impact acl.conf:12")
public final class ImpactCommand implements Callable<Integer> {
  @Mixin ListOptions options = new ListOptions();
  @Mixin Output output = new Output();

  @Parameters(paramLabel = "CHANGE", description = "FILE:LINE, or an id that changes lists.")
  String change = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    LossList list = options.get("impact", Map.of("change", change), LossList.class);
    output.print(list, () -> Listings.of(list));
    return Output.exitCode(list.complete());
  }
}
