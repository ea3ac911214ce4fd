package io.fabricwise.adapters.lab.frr;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fabricwise.adapters.config.ConfigSource;
import io.fabricwise.adapters.frr.FrrAdapter;
import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Lab.Need;
import io.fabricwise.agent.Agent;
import io.fabricwise.model.Prefix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.eclipse.jgit.api.Git;
import org.eclipse.jgit.api.errors.GitAPIException;

/** The {@link Plan}, running: routers, a host in each rack, and a git repository of their files. */
public final class Routers {
  private static final String PROGRAMS = "/usr/lib/frr/";
  public static final List<Need> NEEDS =
      List.of(new Need(PROGRAMS + "bgpd", "frr"), new Need("vtysh", "frr"));

  /** Enough addresses, across the rack, that ECMP sends some down each path. */
  private static final List<Integer> HOSTS =
      IntStream.range(0, 24).mapToObj(i -> 10 + 10 * i).toList();

  private final Bench bench;
  private final Map<String, String> namespaces = new HashMap<>();
  private final Map<String, List<String>> configs = new HashMap<>();
  private final Path repository;
  private final Git git;

  /** Lays the cables and commits the files. */
  public Routers(Bench bench, Plan.Style style) throws IOException, InterruptedException {
    this.bench = bench;
    // The daemons give up root, and must still reach their folders.
    Files.setPosixFilePermissions(bench.folder(), PosixFilePermissions.fromString("rwx--x--x"));
    repository = bench.folder().resolve("configs");
    try {
      git = bench.keep(Git.init().setDirectory(repository.toFile()).call());
    } catch (GitAPIException e) {
      throw new IOException(e);
    }
    make("adapter");
    for (String router : Plan.ROUTERS) {
      make(router);
      bench.runIn(namespace(router), "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward");
      bench.cable(namespace(router), "mgmt", namespace("adapter"), router);
      ip(router, "address add " + Plan.managementAddress(router) + "/31 dev mgmt");
      ip("adapter", "address add " + Plan.adapterAddress(router) + "/31 dev " + router);
      configs.put(router, Plan.config(router, style));
    }
    for (String leaf : Plan.LEAVES) {
      for (String spine : Plan.SPINES) {
        bench.cable(namespace(leaf), spine, namespace(spine), leaf);
      }
      addHost(leaf);
    }
    commit("network-team");
  }

  private void make(String name) throws IOException, InterruptedException {
    namespaces.put(name, bench.namespace(name));
  }

  private String namespace(String name) {
    return requireNonNull(namespaces.get(name));
  }

  private static String host(String leaf) {
    return "rack-" + Plan.rack(leaf);
  }

  private void addHost(String leaf) throws IOException, InterruptedException {
    make(host(leaf));
    bench.cable(namespace(leaf), "rack", namespace(host(leaf)), "eth0");
    Prefix rack = Plan.prefix(leaf);
    List<String> commands = new ArrayList<>();
    HOSTS.forEach(n -> commands.add("address add " + rack.host(n).addressText() + "/24 dev eth0"));
    commands.add("route add default via " + rack.host(1).addressText());
    ip(host(leaf), "-batch " + Files.write(bench.folder().resolve("host.ip"), commands));
  }

  /** Runs {@code ip} on a router. */
  public String ip(String router, String arguments) throws IOException, InterruptedException {
    return bench.run(("ip -n " + namespace(router) + " " + arguments).split(" ", -1));
  }

  public FrrAdapter record(Agent agent, Consumer<String> log)
      throws IOException, InterruptedException {
    return bench.keep(
        FrrAdapter.start(
            agent,
            Inventory.parse("fabric.txt", Plan.inventory().getBytes(UTF_8)),
            () -> ConfigSource.open(repository),
            Namespaces.listen(namespace("adapter"), FrrAdapter.FPM_PORT),
            Namespaces.listen(namespace("adapter"), FrrAdapter.BMP_PORT),
            log));
  }

  /** Starts a router's daemons, and gives them its file. */
  public List<Process> start(String router) throws IOException, InterruptedException {
    Path run = Files.createDirectories(bench.folder().resolve(router));
    Files.writeString(run.resolve("vtysh.conf"), "");
    bench.run("chown", "-R", "frr:frr", run.toString());
    List<Process> daemons = new ArrayList<>();
    for (String daemon : List.of("zebra -M dplane_fpm_nl", "staticd", "bgpd -M bmp")) {
      String name = daemon.split(" ", -1)[0];
      Path socket = run.resolve(name + ".vty");
      Files.deleteIfExists(socket);
      String command =
          "%s%s -P 0 -f /dev/null --vty_socket %3$s -z %3$s/zserv.api -i %3$s/%4$s.pid"
              .formatted(PROGRAMS, daemon, run, name);
      Process process =
          bench.start(
              router + "-" + name + ".log",
              Bench.inside(namespace(router), command.split(" ", -1)));
      bench.keep(() -> stop(process, name));
      daemons.add(process);
      Bench.await(name + " to start on " + router, () -> Files.exists(socket));
    }
    vtysh(router, List.of("-f", repository.resolve(router + ".conf").toString()));
    return daemons;
  }

  /** A daemon keeps a folder for crash logs, which stays behind when it is killed. */
  private static void stop(Process daemon, String name) throws IOException, InterruptedException {
    daemon.destroyForcibly().waitFor();
    Path left = Path.of("/var/tmp/frr", name + "." + daemon.pid());
    if (Files.exists(left)) {
      MoreFiles.deleteRecursively(left, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Commits the edits, and then does each step on the routers. */
  public void rollOut(String author, List<Step> steps) throws IOException, InterruptedException {
    write(author, steps);
    deploy(steps);
  }

  public void write(String author, List<Step> steps) throws IOException {
    for (Step step : steps) {
      if (step instanceof Step.Edit edit) {
        edit.applyTo(requireNonNull(configs.get(edit.router())));
      }
    }
    commit(author);
  }

  public void deploy(List<Step> steps) throws IOException, InterruptedException {
    for (Step step : steps) {
      switch (step) {
        case Step.Cable cable ->
            ip(cable.router(), "link set " + cable.peer() + (cable.up() ? " up" : " down"));
        case Step.Edit edit -> {
          List<String> typed = new ArrayList<>(List.of("-c", "configure"));
          edit.commands().forEach(command -> typed.addAll(List.of("-c", command)));
          vtysh(edit.router(), typed);
        }
      }
    }
  }

  private void vtysh(String router, List<String> arguments)
      throws IOException, InterruptedException {
    String run = bench.folder().resolve(router).toString();
    List<String> command =
        new ArrayList<>(List.of("vtysh", "--vty_socket", run, "--config_dir", run));
    command.addAll(arguments);
    bench.run(command.toArray(String[]::new));
  }

  private void commit(String author) throws IOException {
    for (Map.Entry<String, List<String>> config : configs.entrySet()) {
      Files.write(repository.resolve(config.getKey() + ".conf"), config.getValue());
    }
    try {
      git.add().addFilepattern(".").call();
      git.commit()
          .setAuthor(author, "")
          .setCommitter(author, "")
          .setSign(false)
          .setNoVerify(true)
          .setMessage("Change the lab's routers")
          .call();
    } catch (GitAPIException e) {
      throw new IOException(e);
    }
  }

  /** The number of a line in a router's file as it is now; 0 if it has none such. */
  public int lineOf(String router, String text) {
    return requireNonNull(configs.get(router)).stream().map(String::strip).toList().indexOf(text)
        + 1;
  }

  public static int pings() {
    return HOSTS.size();
  }

  /** Pings each host of one leaf's rack from another's, and counts those that do not answer. */
  public long unanswered(String from, String to) throws IOException, InterruptedException {
    StringBuilder script = new StringBuilder();
    for (int n : HOSTS) {
      script.append(
          "{ ping -n -c 1 -W 1 %s >/dev/null 2>&1 || echo lost; } & "
              .formatted(Plan.prefix(to).host(n).addressText()));
    }
    return bench.runIn(namespace(host(from)), "sh", "-c", script + "wait").lines().count();
  }
}
