package io.fabricwise.adapters.lab.frr;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Lab.Need;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One router's FRR daemons, which share nothing with any that the machine runs. */
public final class FrrDaemons {
  private static final String PROGRAMS = "/usr/lib/frr/";

  public static final List<Need> NEEDS =
      List.of(new Need(PROGRAMS + "bgpd", "frr"), new Need("vtysh", "frr"));

  /**
   * FRR 10 has no option for some of its paths, so a daemon sees the router's folder in their
   * place. {@code ip netns exec} keeps the mounts to that one process.
   */
  private static final String IN_ITS_OWN_FOLDERS =
      """
      for path in /etc/frr /var/run/frr /var/lib/frr; do mkdir -p $path; mount --bind "$0" $path; done
      exec "$@" -P 0 --vty_socket "$0" -z "$0/zserv.api"
      """;

  /** A zebra that is wrapped to start an mgmtd of its own must be able to replace this one. */
  private static final Map<String, String> PID_FILES = Map.of("mgmtd", "lab-mgmtd.pid");

  private FrrDaemons() {}

  /**
   * Starts them with no configuration. Their sockets are in the bench's folder, under the router's
   * name.
   */
  public static List<Process> start(Bench bench, String namespace, String router)
      throws IOException, InterruptedException {
    // The daemons give up root, and must still reach their folders.
    Files.setPosixFilePermissions(bench.folder(), PosixFilePermissions.fromString("rwx--x--x"));
    Path run = Files.createDirectories(bench.folder().resolve(router));
    Files.writeString(run.resolve("vtysh.conf"), "");
    bench.run("chown", "-R", "frr:frr", run.toString());
    List<Process> daemons = new ArrayList<>();
    for (String daemon : installed()) {
      String name = daemon.split(" ", -1)[0];
      Path socket = run.resolve(name + ".vty");
      Files.deleteIfExists(socket);
      List<String> command = new ArrayList<>(List.of("sh", "-ec", IN_ITS_OWN_FOLDERS, "" + run));
      command.addAll(List.of((PROGRAMS + daemon).split(" ", -1)));
      command.addAll(
          List.of("-i", run.resolve(PID_FILES.getOrDefault(name, name + ".pid")).toString()));
      Process process =
          bench.start(
              router + "-" + name + ".log",
              Bench.inside(namespace, command.toArray(String[]::new)));
      bench.keep(() -> stop(process, name));
      daemons.add(process);
      Bench.await(name + " to start on " + router, () -> Files.exists(socket));
    }
    return daemons;
  }

  /** From FRR 9 on, zebra and staticd take their configuration from mgmtd. */
  private static List<String> installed() {
    List<String> daemons = new ArrayList<>(List.of("zebra", "staticd", "bgpd -M bmp"));
    if (isRecent()) {
      daemons.addFirst("mgmtd");
    }
    return daemons;
  }

  private static boolean isRecent() {
    return Files.exists(Path.of(PROGRAMS, "mgmtd"));
  }

  /** Runs the script that docs/frr.md gives. */
  public static Process sendRoutes(Bench bench, String namespace, String adapter)
      throws IOException {
    String script =
        Resources.toString(Resources.getResource(FrrDaemons.class, "send-routes.sh"), UTF_8);
    return bench.start(
        namespace + "-routes.log",
        Bench.inside(namespace, "bash", "-c", script, "send-routes", adapter));
  }

  public static String vtysh(Bench bench, String router, List<String> arguments)
      throws IOException, InterruptedException {
    String run = bench.folder().resolve(router).toString();
    List<String> command =
        new ArrayList<>(List.of("vtysh", "--vty_socket", run, "--config_dir", run));
    command.addAll(arguments);
    return bench.run(command.toArray(String[]::new));
  }

  /** A daemon keeps a folder for crash logs, which stays behind when it is killed. */
  private static void stop(Process daemon, String name) throws IOException, InterruptedException {
    daemon.destroyForcibly().waitFor();
    Path left = Path.of("/var/tmp/frr", name + "." + daemon.pid());
    if (Files.exists(left)) {
      MoreFiles.deleteRecursively(left, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
