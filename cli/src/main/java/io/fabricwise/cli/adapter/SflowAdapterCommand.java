package io.fabricwise.cli.adapter;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.sflow.SflowAdapter;
import io.fabricwise.agent.Agent;
import io.fabricwise.cli.common.Output;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sflow",
    description = "Records sFlow samples, which answers show beside the predicted loss.",
    footer = "%nExample: fabricwise adapter sflow inventory.txt --listen 192.0.2.10")
final class SflowAdapterCommand extends AdapterCommand.RunOnInventory {
  @Parameters(paramLabel = "INVENTORY", description = "The file of racks, links and switches.")
  Path inventory;

  // Lets switches on other machines reach the adapter. Only loopback is open by default, because
  // their protocol has no authentication. Give an address on the management network. The gain was
  // not measured. No journal entry covers it.
  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "Where to listen (default: 127.0.0.1).")
  String listen = "127.0.0.1";

  @Option(names = "--port", paramLabel = "N", description = "The UDP port (default: 6343).")
  int port = 6343;

  @Override
  Path inventory() {
    return inventory;
  }

  @Override
  Closeable start(Agent agent, Inventory fabric) throws IOException {
    require(port >= 0 && port <= 65_535, "a port is 0 to 65535, not %d", port);
    return new SflowAdapter(agent, fabric, new InetSocketAddress(listen, port), Output::note);
  }
}
