package io.fabricwise.cli.operate;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.cli.common.FolderOption;
import io.fabricwise.cli.common.Output;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Members;
import io.fabricwise.client.access.Authority;
import io.fabricwise.client.access.Identity;
import io.fabricwise.client.access.Role;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.api.NodeList;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Adds, drains, removes and restarts nodes, while recording goes on.")
public final class NodeCommand {
  @Command(name = "list", description = "Lists the nodes, their shards and the map's keepers.")
  int list(@Mixin FolderOption folder, @Mixin Output output)
      throws IOException, InterruptedException {
    NodeList list = members(folder).list();
    output.print(list, () -> lines(list));
    return Output.DONE;
  }

  @Command(
      name = "add",
      description = "Adds a node, or takes a drained one back. It gets shards once it runs.",
      footer = "%nExample: fabricwise node add d=10.0.0.4:7170")
  int add(
      @Parameters(
              paramLabel = "NAME[=HOST:PORT]",
              description =
                  "Without an address, it is started on this machine, as by `cluster up`.")
          String node,
      @Mixin FolderOption folder,
      @Mixin Output output)
      throws IOException, InterruptedException {
    Members members = members(folder);
    ClusterFolder cluster = members.refresh();
    boolean nameAlone = !node.contains("=");
    ClusterMap.Member member =
        nameAlone ? localMember(cluster.map(), node) : InitCommand.member(node);
    String name = member.name();
    if (nameAlone && cluster.names().contains(name) && !isHalfAdded(cluster, name)) {
      members.add(member);
      output.print(Map.of("name", name), () -> List.of(name + " is in service."));
      return Output.DONE;
    }
    ClusterFolder.checkNotReserved(name);
    require(
        cluster.authority().issued().stream()
            .map(Identity::grant)
            .noneMatch(grant -> grant.name().equals(name) && grant.role() != Role.NODE),
        "the name '%s' is taken by a credential",
        name);
    members.add(member);
    cluster = members.folder();
    cluster.issueTo(member);
    if (nameAlone && member.host().equals(LocalCluster.HOST)) {
      LocalCluster here = LocalCluster.withUsersOptions(cluster);
      here.start(name);
      LocalCluster.Running running = here.awaitServing(name);
      output.print(running, () -> List.of(name + "  " + running.url() + "  pid " + running.pid()));
    } else {
      InitCommand.Handout handout = InitCommand.Handout.write(cluster, name);
      output.print(handout, () -> List.of(handout.line()));
      Output.note(InitCommand.NEXT_STEP);
    }
    return Output.DONE;
  }

  @Command(name = "drain", description = "Moves a node's shards to the others, and waits for that.")
  int drain(
      @Parameters(paramLabel = "NAME") String name,
      // Frees a script at once. Off because a node must not be switched off until its shards have
      // moved. Use it if something else watches the moves. The gain was not measured. See
      // journal/decisions/moving-shards.md.
      @Option(names = "--no-wait", description = "Return once the moves are ordered.")
          boolean noWait,
      @Mixin FolderOption folder,
      @Mixin Output output)
      throws IOException, InterruptedException {
    Members members = members(folder);
    members.drain(name);
    if (!noWait) {
      members.awaitEmpty(name);
    }
    output.print(
        Map.of("name", name, "drained", !noWait),
        () -> List.of(name + (noWait ? " is being drained." : " holds no shards.")));
    return Output.DONE;
  }

  @Command(
      name = "remove",
      description = "Drains a node, alive or dead, removes it and revokes its credential.")
  int remove(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin FolderOption folder,
      @Mixin Output output)
      throws IOException, InterruptedException {
    Members members = members(folder);
    Authority authority = members.folder().authority();
    boolean member = members.refresh().names().contains(name);
    require(
        member
            || authority.issued().stream()
                .map(Identity::grant)
                .anyMatch(grant -> grant.name().equals(name) && grant.role() == Role.NODE),
        "no node is named '%s'",
        name);
    if (member) {
      members.drain(name);
      members.awaitEmpty(name);
    }
    // Even if the map did not name it: only the keepers' leader knows that it is no member.
    members.remove(name);
    new LocalCluster(members.folder(), List.of()).stop(name);
    CredentialCommand.revoke(members.folder(), authority.serialsOf(name));
    output.print(
        Map.of("removed", name),
        () -> List.of("Removed " + name + ". Stop it if it still runs, and delete its folder."));
    return Output.DONE;
  }

  @Command(
      name = "restart",
      description = {
        "Restarts nodes one at a time, each only when the other copies of its shards are whole.",
        "A node that `serve` runs only stops: its service manager must start it again."
      })
  int restart(
      @Parameters(arity = "1..*", paramLabel = "NAME") List<String> names,
      @Mixin FolderOption folder,
      @Mixin Output output)
      throws IOException, InterruptedException {
    Members members = members(folder);
    List<String> started = startStopped(members, names);
    ClusterFolder cluster = members.refresh();
    LocalCluster here = LocalCluster.withUsersOptions(cluster);
    for (ClusterFolder.Node node :
        names.stream().filter(name -> !started.contains(name)).map(cluster::node).toList()) {
      boolean local = here.process(node.name()).isPresent();
      long run = members.runOf(node.name());
      members.stopWhenSafe(node.name(), LocalCluster.START_LIMIT);
      if (local) {
        here.stop(node.name());
        here.start(node.name());
        here.awaitServing(node.name());
      }
      members.awaitBack(node.name(), run, LocalCluster.START_LIMIT);
    }
    output.print(
        Map.of("restarted", names), () -> List.of("Restarted " + String.join(", ", names) + "."));
    return Output.DONE;
  }

  /**
   * Whether an interrupted `node add` has left the member without a credential, or never started.
   */
  private static boolean isHalfAdded(ClusterFolder cluster, String name) {
    return cluster.hasAuthority()
        && (!cluster.nodesHere().contains(name)
            || (!cluster.hasHostFolders() && !Files.exists(cluster.logFile(name))));
  }

  /**
   * An interrupted restart may have left a local node stopped, and the others would wait for it.
   */
  private static List<String> startStopped(Members members, List<String> names)
      throws IOException, InterruptedException {
    ClusterFolder cluster = members.folder();
    LocalCluster here = LocalCluster.withUsersOptions(cluster);
    List<String> started = new ArrayList<>();
    for (String name : cluster.names()) {
      if (names.contains(name)
          && Files.exists(cluster.logFile(name))
          && here.process(name).isEmpty()
          && !members.answers(name)) {
        here.start(name);
        started.add(name);
      }
    }
    for (String name : started) {
      here.awaitServing(name);
    }
    return started;
  }

  private static Members members(FolderOption folder) {
    return new Members(ClusterFolder.read(folder.path()), Output::note);
  }

  private static ClusterMap.Member localMember(ClusterMap map, String name) {
    require(
        map.member(name).isPresent()
            || map.members().stream().allMatch(member -> member.host().equals(LocalCluster.HOST)),
        "the other nodes are not on this machine: give %s=HOST:PORT",
        name);
    return map.member(name).orElseGet(() -> LocalCluster.another(name, map.members()));
  }

  private static List<String> lines(NodeList list) {
    List<String> lines = new ArrayList<>();
    for (NodeList.Node node : list.nodes()) {
      lines.add(
          "%s  %s  %s%s  %s shards%s%s"
              .formatted(
                  node.name(),
                  node.address(),
                  node.state(),
                  node.draining() ? ", draining" : "",
                  node.shards(),
                  node.moving() > 0 ? ", " + node.moving() + " moving" : "",
                  node.keeper().equals("no") ? "" : "  map " + node.keeper()));
    }
    boolean led = list.nodes().stream().anyMatch(node -> node.keeper().equals("leader"));
    lines.add("Map " + list.mapVersion() + (led ? "" : ", with no leader to change it"));
    return lines;
  }
}
