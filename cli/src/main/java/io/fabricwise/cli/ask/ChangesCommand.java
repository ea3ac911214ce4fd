package io.fabricwise.cli.ask;

import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.text.ChangesText;
import io.fabricwise.model.api.ChangeList;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "changes",
    description = "Lists the config lines, deploys and events of a window.",
    footer = "%nExample: fabricwise changes --since 1h")
public final class ChangesCommand implements Callable<Integer> {
  @Mixin ListOptions options = new ListOptions();
  @Mixin Output output = new Output();

  @Option(
      names = "--file",
      paramLabel = "FILE[:LINE]",
      description = "Only this file's lines. Here and below, * and ? are wildcards.")
  String file = "";

  @Option(
      names = "--app",
      paramLabel = "NAME",
      description = "Only its deploys, failovers and lines.")
  String app = "";

  @Option(names = "--author", paramLabel = "NAME", description = "Only lines by this author.")
  String author = "";

  @Option(
      names = "--device",
      paramLabel = "NAME",
      description = "Only the changes that it recorded, or that name it.")
  String device = "";

  @Option(
      names = "--before",
      paramLabel = "NEXT",
      description = "Go on from where an earlier list stopped.")
  String before = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, String> which =
        Map.of("file", file, "app", app, "author", author, "device", device, "before", before);
    ChangeList list = options.get("changes", which, ChangeList.class);
    output.print(list, () -> ChangesText.of(list));
    return Output.exitCode(list.complete());
  }
}
