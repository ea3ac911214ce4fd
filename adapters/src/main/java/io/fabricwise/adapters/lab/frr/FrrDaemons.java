package io.fabricwise.adapters.lab.frr;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Lab.Need;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/** One router's FRR daemons, which share nothing with any that the machine runs. */
public final class FrrDaemons {
  private static final String PROGRAMS = "/usr/lib/frr/";

  public static final List<Need> NEEDS =
      List.of(new Need(PROGRAMS + "bgpd", "frr"), new Need("vtysh", "frr"));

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
    for (String daemon : List.of("zebra -M dplane_fpm_nl", "staticd", "bgpd -M bmp")) {
      String name = daemon.split(" ", -1)[0];
      Path socket = run.resolve(name + ".vty");
      Files.deleteIfExists(socket);
      String command =
          "%s%s -P 0 -f /dev/null --vty_socket %3$s -z %3$s/zserv.api -i %3$s/%4$s.pid"
              .formatted(PROGRAMS, daemon, run, name);
      Process process =
          bench.start(
              router + "-" + name + ".log", Bench.inside(namespace, command.split(" ", -1)));
      bench.keep(() -> stop(process, name));
      daemons.add(process);
      Bench.await(name + " to start on " + router, () -> Files.exists(socket));
    }
    return daemons;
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
