package io.fabricwise.cli.adapter;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.openflow.OpenFlowAdapter;
import io.fabricwise.agent.Agent;
import io.fabricwise.cli.common.Output;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "openflow",
    description = "Records the flows, groups and ports of Open vSwitch bridges.",
    footer = "%nExample: fabricwise adapter openflow inventory.txt --flows /etc/flows")
final class OpenFlowAdapterCommand extends AdapterCommand.RunOnInventory {
  @Parameters(paramLabel = "INVENTORY", description = "The file of racks, links and switches.")
  Path inventory;

  // Lets an answer blame a line, and not just an entry. Off because the adapter cannot know where
  // the files are. Use it if flows are loaded from files. The gain was not measured. See
  // journal/decisions/openflow-adapter.md.
  @Option(
      names = "--flows",
      paramLabel = "DIR",
      description = "A folder or git repository of SWITCH.flows and SWITCH.groups files.")
  @Nullable Path flows;

  @Override
  Path inventory() {
    return inventory;
  }

  @Override
  boolean recordsInventory() {
    return true;
  }

  @Override
  Closeable start(Agent agent, Inventory fabric) throws IOException, InterruptedException {
    return OpenFlowAdapter.start(agent, fabric, flows, Output::note);
  }
}
