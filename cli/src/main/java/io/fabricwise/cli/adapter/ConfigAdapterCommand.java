package io.fabricwise.cli.adapter;

import io.fabricwise.adapters.AdapterLoop;
import io.fabricwise.adapters.config.ConfigWatcher;
import io.fabricwise.agent.Agent;
import io.fabricwise.cli.common.Output;
import io.fabricwise.model.StreamId;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "config",
    description = "Records the lines of a folder or a git repository, with secrets masked.")
final class ConfigAdapterCommand extends AdapterCommand.Run {
  @Parameters(paramLabel = "PATH", description = "The folder or repository.")
  Path path = Path.of("");

  @Option(
      names = "--device",
      paramLabel = "NAME",
      description = "The device to record as (default: config).")
  String device = "config";

  @Mixin ConfigOptions config = new ConfigOptions();

  @Override
  AutoCloseable start(Agent agent) throws IOException {
    AdapterLoop.Session session = ConfigWatcher.session(config.opener(path), agent::now);
    Output.note(
        "Recording " + path + " as " + StreamId.checkDeviceName(device) + ". Ctrl-C stops.");
    return AdapterLoop.start(agent, device, session, Output::note);
  }
}
