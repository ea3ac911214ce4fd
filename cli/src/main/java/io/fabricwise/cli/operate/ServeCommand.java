package io.fabricwise.cli.operate;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.cli.common.FolderOption;
import io.fabricwise.cli.common.Output;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.recorder.node.NodeMain;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "serve",
    description = "Runs one node in the foreground, until SIGTERM. It logs to standard error.")
public final class ServeCommand implements Callable<Integer> {
  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "Which node, if the folder has the credentials of several.")
  @Nullable String node;

  // Off unless given, as is the setting: Config.listen says what it gains, and when to use it.
  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "Listen here, such as on 0.0.0.0, whatever fabricwise.conf says.")
  @Nullable String listen;

  @Mixin FolderOption folder = new FolderOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFolder cluster = ClusterFolder.read(folder.path());
    List<String> here =
        cluster.nodesHere().stream()
            .filter(name -> node == null || name.equals(cluster.node(node).name()))
            .toList();
    require(
        !here.isEmpty(),
        "%s has no credential of %s: use a folder that `init` or `node add` wrote for a node",
        cluster.path(),
        node == null ? "a node" : node);
    require(here.size() == 1, "say which node to run, with --node: %s", String.join(", ", here));
    NodeMain.serve(cluster, here.getFirst(), listen, true);
    return Output.DONE;
  }
}
