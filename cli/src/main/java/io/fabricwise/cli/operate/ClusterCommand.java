package io.fabricwise.cli.operate;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.cli.common.FolderOption;
import io.fabricwise.cli.common.Output;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.InitFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    description = "Starts and stops a cluster on this machine, or founds one on others.")
public final class ClusterCommand {
  private static final int MAX_NODES = 256;
  private static final Duration FOUNDING_PATIENCE = Duration.ofMinutes(2);

  @Command(
      name = "up",
      description = "Starts whichever nodes are not running, and returns when they serve.")
  int up(
      @Option(
              names = "--nodes",
              paramLabel = "N",
              description = "The size of a new cluster (default: 3).")
          @Nullable Integer count,
      @Mixin FolderOption folder,
      @Mixin Output output)
      throws IOException, InterruptedException {
    ClusterFolder cluster = readOrCreate(folder.path(), count);
    List<LocalCluster.Running> nodes = LocalCluster.withUsersOptions(cluster).up();
    if (nodes.size() == 1) {
      Output.note("A cluster of one node keeps one copy: it is for trying things out.");
    }
    output.print(
        Map.of("nodes", nodes),
        () ->
            nodes.stream()
                .map(
                    node ->
                        node.name()
                            + "  "
                            + node.url()
                            + "  pid "
                            + node.pid()
                            + "  "
                            + node.dataDir())
                .toList());
    return Output.DONE;
  }

  static ClusterFolder readOrCreate(Path path, @Nullable Integer count) throws IOException {
    require(count == null || (count >= 1 && count <= MAX_NODES), "--nodes is 1 to %s", MAX_NODES);
    ClusterFolder cluster =
        ClusterFolder.existsAt(path)
            ? ClusterFolder.read(path)
            : LocalCluster.create(path, Objects.requireNonNullElse(count, Placement.COPIES));
    require(
        count == null || count == cluster.nodes().size(),
        "the cluster in %s has %s nodes, not %s",
        path,
        cluster.nodes().size(),
        count);
    return cluster;
  }

  @Command(
      name = "found",
      description =
          "Lets the empty nodes of a new cluster begin, and returns when they serve. Run it with the folder of `init`.")
  int found(@Mixin FolderOption folder, @Mixin Output output)
      throws IOException, InterruptedException {
    ClusterFolder cluster = ClusterFolder.read(folder.path());
    InitFolder.found(cluster, FOUNDING_PATIENCE);
    output.print(
        Map.of("serving", cluster.names()),
        () -> List.of("Serving: " + String.join(", ", cluster.names())));
    return Output.DONE;
  }

  @Command(name = "down", description = "Stops the nodes and keeps their data.")
  int down(@Mixin FolderOption folder, @Mixin Output output)
      throws IOException, InterruptedException {
    ClusterFolder cluster = ClusterFolder.read(folder.path());
    LocalCluster here = new LocalCluster(cluster, List.of());
    here.down();
    List<String> left = here.answering();
    if (!left.isEmpty()) {
      throw new IOException(
          "still running: "
              + String.join(", ", left)
              + ". `cluster down` stops only what `cluster up` started; use their service manager");
    }
    output.print(
        Map.of("stopped", cluster.names()),
        () -> List.of("Stopped. The data stays in " + cluster.path()));
    return Output.DONE;
  }
}
