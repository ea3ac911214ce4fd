package io.fabricwise.cli.operate;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.cli.common.FolderOption;
import io.fabricwise.cli.common.Output;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "init",
    description = "Writes a new cluster's configuration and credentials. Starts nothing.",
    footer = "%nExample: fabricwise init a=10.0.0.1:7170 b=10.0.0.2:7170 c=10.0.0.3:7170")
public final class InitCommand implements Callable<Integer> {
  /** What to copy to a node's host. */
  record Handout(String name, String url, String folder) {
    static Handout write(ClusterFolder cluster, String name) throws IOException {
      return new Handout(
          name, cluster.node(name).url().toString(), cluster.writeHostFolder(name).toString());
    }

    String line() {
      return name + "  " + url + "  " + folder;
    }
  }

  static final String NEXT_STEP =
      "Copy a node's folder to its host, and run there: fabricwise serve --cluster FOLDER";

  // With zones, the loss of one costs a shard at most one copy. They are off because only the
  // operator knows what fails together. Name them if there are three or more. The gain was not
  // measured. See journal/decisions/moving-shards.md.
  @Parameters(
      arity = "1..*",
      paramLabel = "NAME=HOST:PORT[@ZONE]",
      description =
          "The nodes, at the addresses that agents and the other nodes will use. Copies are kept in different zones.")
  List<String> nodes = List.of();

  // Lets clients trust the nodes by a root that they already have. Off so that a cluster needs no
  // PKI. Use it where policy demands one. The gain was not measured. See
  // journal/decisions/credentials.md.
  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "Sign with this CA: a PEM file with its certificate and PKCS #8 key.")
  @Nullable Path authority;

  @Option(
      names = "--replace-after",
      paramLabel = "SECONDS",
      description = "Move a silent node's shards to the others after this long (default: 120).")
  int replaceAfterSeconds = ClusterMap.DEFAULT_REPLACE_AFTER_SECONDS;

  @Mixin FolderOption folder = new FolderOption();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    ClusterMap map =
        ClusterMap.first(nodes.stream().map(InitCommand::member).toList(), replaceAfterSeconds);
    ClusterFolder cluster =
        ClusterFolder.create(
            folder.path(), map, authority == null ? null : Credential.read(authority));
    List<Handout> handouts = new ArrayList<>();
    for (String name : cluster.names()) {
      handouts.add(Handout.write(cluster, name));
    }
    if (handouts.size() < Placement.COPIES) {
      Output.note("With fewer than three nodes, a cluster cannot lose one or grow.");
    }
    output.print(Map.of("nodes", handouts), () -> handouts.stream().map(Handout::line).toList());
    Output.note(NEXT_STEP);
    if (handouts.size() >= Placement.COPIES) {
      Output.note("Then run here: fabricwise cluster found --cluster " + cluster.path());
    }
    return Output.DONE;
  }

  static ClusterMap.Member member(String text) {
    int at = text.indexOf('@');
    require(!text.endsWith("@"), "'%s' names no zone after its @", text);
    return at < 0 ? address(text) : address(text.substring(0, at)).inZone(text.substring(at + 1));
  }

  private static ClusterMap.Member address(String text) {
    require(text.matches("[^=]+=.+:\\d{1,5}"), "a node is NAME=HOST:PORT, not '%s'", text);
    int equals = text.indexOf('=');
    int colon = text.lastIndexOf(':');
    String host = text.substring(equals + 1, colon).replaceAll("^\\[(.*)]$", "$1");
    require(
        !host.equals("0.0.0.0") && !host.equals("::"),
        "give an address that others can reach, not %s; `serve --listen` takes that",
        host);
    return new ClusterMap.Member(
            text.substring(0, equals), host, Integer.parseInt(text.substring(colon + 1)))
        .checked();
  }
}
