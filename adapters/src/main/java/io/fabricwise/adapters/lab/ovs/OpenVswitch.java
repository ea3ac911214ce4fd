package io.fabricwise.adapters.lab.ovs;

import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Lab.Need;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Open vSwitch daemons that belong to a bench, and share nothing with any that the machine runs.
 */
public final class OpenVswitch {
  public static final List<Need> NEEDS =
      Stream.of("ovs-vswitchd", "ovsdb-server", "ovs-vsctl", "ovs-ofctl")
          .map(program -> new Need(program, "openvswitch-switch"))
          .toList();

  private final Bench bench;

  private OpenVswitch(Bench bench, String[] switchCommand)
      throws IOException, InterruptedException {
    this.bench = bench;
    Path folder = bench.folder();
    for (String variable : List.of("OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR")) {
      bench.export(variable, folder.toString());
    }
    // With no arguments, it takes conf.db in that folder and the schema that is installed.
    bench.run("ovsdb-tool", "create");
    bench.start("ovsdb.log", "ovsdb-server", "--remote=punix:" + folder.resolve("db.sock"));
    Bench.await("ovsdb-server", () -> Files.exists(folder.resolve("db.sock")));
    vsctl(
        "--retry --no-wait init -- set Open_vSwitch . other_config:n-revalidator-threads=1 other_config:n-handler-threads=1");
    bench.start("vswitchd.log", switchCommand);
  }

  /** A switch that forwards real packets between a namespace's interfaces, in user space. */
  public static OpenVswitch in(Bench bench, String namespace)
      throws IOException, InterruptedException {
    return new OpenVswitch(
        bench, Bench.inside(namespace, "ovs-vswitchd", "--disable-system", "--pidfile"));
  }

  /** A switch whose ports are all dummies. It needs neither root nor a namespace. */
  public static OpenVswitch unplugged(Bench bench) throws IOException, InterruptedException {
    return new OpenVswitch(
        bench,
        new String[] {
          "ovs-vswitchd",
          "--enable-dummy=override",
          "--disable-system",
          "--disable-system-route",
          "--pidfile"
        });
  }

  /** The ovs-vsctl commands for a bridge that forwards nothing until it is given flows. */
  public static String bridge(String name) {
    return " -- add-br %s -- set bridge %s datapath_type=netdev fail_mode=secure"
        .formatted(name, name);
  }

  public static String port(String bridge, String name, int number, String settings) {
    return " -- add-port %s %s -- set interface %s ofport_request=%d %s"
        .formatted(bridge, name, name, number, settings);
  }

  /** The arguments are separated by spaces. */
  public void vsctl(String arguments) throws IOException, InterruptedException {
    bench.run(("ovs-vsctl --timeout=60 " + arguments.strip()).split(" +"));
  }

  public String ofctl(String... arguments) throws IOException, InterruptedException {
    return bench.run(
        Stream.concat(Stream.of("ovs-ofctl", "-O", "OpenFlow14"), Arrays.stream(arguments))
            .toArray(String[]::new));
  }

  /** The inventory's line for a bridge. */
  public String switchLine(String bridge) {
    return "switch " + bridge + " openflow=unix:" + bench.folder().resolve(bridge + ".mgmt");
  }
}
