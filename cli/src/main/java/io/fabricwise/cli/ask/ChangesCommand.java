package io.fabricwise.cli.ask;

import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.text.Listings;
import io.fabricwise.model.answer.Listing;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "changes",
    description = "Lists the config lines, deploys and events of a window.",
    footer = "%nExample: fabricwise changes --since 1h")
public final class ChangesCommand implements Callable<Integer> {
  @Mixin ListOptions options = new ListOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Listing list = options.get("changes", "", Listing.class);
    output.print(list, () -> Listings.changes(list));
    return Output.exitCode(list.complete());
  }
}
