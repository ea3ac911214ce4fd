package io.fabricwise.cli.operate;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.fabricwise.cli.common.FolderOption;
import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.ProgressNotes;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Config;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.backup.Restore;
import io.fabricwise.recorder.backup.Summary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Fills a new cluster's nodes from a backup, before their first start.",
      "Run it on each host, with that host's folder. If the folder holds no cluster yet, it makes"
          + " one on this machine, for `cluster up`."
    },
    footer = "%nExample: fabricwise restore /backups/monday --cluster monday --nodes 1")
public final class RestoreCommand implements Callable<Integer> {
  /** {@code didNotFit} lists the tiers whose oldest entries were over a node's budget. */
  record Restored(@JsonUnwrapped Summary backup, List<String> nodes, List<String> didNotFit) {}

  @Parameters(paramLabel = "FOLDER", description = "The backup.")
  Path backup = Path.of("");

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The size of a new cluster on this machine (default: 3).")
  @Nullable Integer count;

  @Mixin FolderOption folder = new FolderOption();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    ProgressNotes progress = new ProgressNotes();
    Restore restore =
        new Restore(backup, (done, total) -> progress.percent("Restoring", done, total));
    ClusterFolder cluster = ClusterCommand.readOrCreate(folder.path(), count);
    List<String> nodes = cluster.nodesHere();
    require(
        !nodes.isEmpty() && !cluster.hasHostFolders(),
        "no node runs from %s: restore on each host, with the folder that was copied there",
        cluster.path());
    List<String> cut = restore.into(cluster, nodes).stream().map(StreamKind::word).toList();
    output.print(
        new Restored(restore.summary(), nodes, cut),
        () ->
            List.of(
                "Restored "
                    + String.join(", ", nodes)
                    + " from "
                    + BackupCommand.describe(restore.summary())));
    for (String tier : cut) {
      Output.note(
          "INCOMPLETE: the oldest %s did not fit the disk, or %s.budget in %s, and count as expired"
              .formatted(tier, tier, Config.FILE));
    }
    Output.note(
        // A host's folder has no admin's credential.
        Files.exists(cluster.credential())
            ? "Start it with: fabricwise cluster up --cluster " + folder.path()
            : "Restore on every host, start the nodes, and then run `fabricwise cluster found` with the folder of `init`.");
    Output.note("Ask about its history with --until " + restore.summary().completeThrough());
    return Output.exitCode(cut.isEmpty());
  }
}
