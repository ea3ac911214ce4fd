package io.fabricwise.cli.adapter;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.kernel.KernelAdapter;
import io.fabricwise.agent.Agent;
import io.fabricwise.cli.common.Output;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "kernel",
    description =
        "Runs on a Linux switch, and records the firewall rules and other entries that could stop"
            + " packets and spare the probes.",
    footer = "%nExample: fabricwise adapter kernel inventory.txt leaf-17")
final class KernelAdapterCommand extends AdapterCommand.RunOnInventory {
  @Parameters(
      index = "0",
      paramLabel = "INVENTORY",
      description = "The file of racks, links and switches.")
  Path inventory = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "SWITCH",
      description = "The switches that run on this host.")
  List<String> switches = new ArrayList<>();

  @Option(
      names = "--harmless",
      paramLabel = "REGEX",
      description = "Leaves out entries with this in their text. It can be given several times.")
  List<Pattern> harmless = new ArrayList<>();

  private final KernelAdapter.Memory memory = new KernelAdapter.Memory();

  @Override
  Path inventory() {
    return inventory;
  }

  @Override
  Closeable start(Agent agent, Inventory fabric) throws IOException {
    KernelAdapter adapter =
        new KernelAdapter(
            agent, fabric, switches, KernelAdapter.Host.LOCAL, harmless, memory, Output::note);
    Output.note("Recording the kernel of %s. Ctrl-C stops.".formatted(String.join(", ", switches)));
    return adapter;
  }
}
