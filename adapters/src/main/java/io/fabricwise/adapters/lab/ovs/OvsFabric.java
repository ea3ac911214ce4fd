package io.fabricwise.adapters.lab.ovs;

import static java.util.Objects.requireNonNull;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Lab.Need;
import io.fabricwise.adapters.lab.Namespaces;
import io.fabricwise.adapters.openflow.OpenFlowAdapter;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.model.Prefix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Four leaves and two spines, cabled with veth pairs and programmed from flow files. A leaf filters
 * in table 0, translates addresses in table 1 and routes in table 2. Its port 1 is its rack's.
 */
public final class OvsFabric {
  public static final List<Need> NEEDS =
      Stream.concat(OpenVswitch.NEEDS.stream(), Stream.of(new Need("ethtool", "ethtool"))).toList();

  static final List<Integer> RACKS = List.of(17, 18, 903, 904);
  static final List<String> SPINES = List.of("spine-0", "spine-1");

  /** Each has its own hash, so together they take every ECMP path. */
  public static final int SENDERS = 16;

  private static final int FIRST_HOST = 10;
  private static final int PROBE_ADDRESSES = 4;

  private final Bench bench;
  private final RandomGenerator random;
  private final String switches;
  private final OpenVswitch ovs;
  private final Path files;
  private final Inventory inventory;
  private final Map<Integer, String> hosts = new HashMap<>();
  private int cookies;

  /** A place in a flow or group file. */
  public record Line(String file, int number) {
    @Override
    public String toString() {
      return file + ":" + number;
    }
  }

  /** Builds it, has the adapter record it, and returns once rack 17 can ping rack 903. */
  public OvsFabric(Bench bench, Agent agent, RandomGenerator random)
      throws IOException, InterruptedException {
    this.bench = bench;
    this.random = random;
    switches = bench.namespace("switches");
    ovs = OpenVswitch.in(bench, switches);
    files = Files.createDirectory(bench.folder().resolve("flows"));
    inventory = Inventory.read(Files.write(bench.folder().resolve("inventory.txt"), cable()));
    writeFiles();
    // The adapter comes first: what it finds on a switch at first contact has no recorded origin.
    CountDownLatch recording = new CountDownLatch(bridges().size());
    Consumer<String> log =
        line -> {
          System.err.println(line);
          if (line.contains(": recording")) {
            recording.countDown();
          }
        };
    bench.keep(OpenFlowAdapter.start(agent, inventory, files, log));
    if (!recording.await(60, TimeUnit.SECONDS)) {
      throw new IOException("the adapter could not reach every bridge");
    }
    for (String bridge : bridges().reversed()) {
      if (!SPINES.contains(bridge)) {
        apply(bridge + ".groups");
      }
      apply(bridge + ".flows");
    }
    Bench.await("the first pings", () -> lostPings() == 0);
  }

  /** Starts a probe in each rack, and records the switches' kernel. */
  public void probe(Function<AgentOptions, Agent> connect)
      throws IOException, InterruptedException {
    Agent agent = connect.apply(new AgentOptions());
    bench.keep(agent::abort);
    Namespaces.watchKernel(bench, switches, agent, inventory, bridges());
    for (int rack : RACKS) {
      Namespaces.probe(bench, requireNonNull(hosts.get(rack)), connect, inventory, rack);
    }
  }

  static String leaf(int rack) {
    return "leaf-" + rack;
  }

  static Prefix prefix(int rack) {
    return Prefix.v4(10 << 24 | rack << 8, 24);
  }

  static Prefix receiver() {
    return prefix(903).host(FIRST_HOST);
  }

  /** A spine's port to a rack's leaf. */
  static int downlink(int rack) {
    return RACKS.indexOf(rack) + 1;
  }

  private static List<String> bridges() {
    return Stream.concat(RACKS.stream().map(OvsFabric::leaf), SPINES.stream()).toList();
  }

  /** Returns the inventory. */
  private List<String> cable() throws IOException, InterruptedException {
    List<String> lines = new ArrayList<>();
    StringBuilder commands = new StringBuilder();
    for (String bridge : bridges()) {
      lines.add(ovs.switchLine(bridge));
      commands.append(OpenVswitch.bridge(bridge));
    }
    for (int rack : RACKS) {
      addHost(rack);
      lines.add("rack %d %s %s:rack%d".formatted(rack, prefix(rack), leaf(rack), rack));
      lines.add(
          IntStream.range(FIRST_HOST, FIRST_HOST + PROBE_ADDRESSES)
              .mapToObj(host -> prefix(rack).host(host).addressText())
              .collect(Collectors.joining(" ", "probe " + rack + " ", "")));
      commands.append(OpenVswitch.port(leaf(rack), "rack" + rack, 1, ""));
      for (int spine = 0; spine < SPINES.size(); spine++) {
        String up = uplink(rack, spine);
        String down = "s" + spine + "-l" + rack;
        bench.cable(switches, up, switches, down);
        lines.add("link %s:%s %s:%s".formatted(leaf(rack), up, SPINES.get(spine), down));
        commands.append(OpenVswitch.port(leaf(rack), up, 2 + spine, ""));
        commands.append(OpenVswitch.port(SPINES.get(spine), down, downlink(rack), ""));
      }
    }
    ovs.vsctl(commands.toString());
    return lines;
  }

  private static String uplink(int rack, int spine) {
    return "l" + rack + "-s" + spine;
  }

  /** All hosts share one Ethernet address and use no ARP, so the switches need only IP flows. */
  private void addHost(int rack) throws IOException, InterruptedException {
    String host = bench.namespace("rack" + rack);
    hosts.put(rack, host);
    bench.cable(host, "eth0", switches, "rack" + rack);
    // A switch in user space would pass UDP on with its checksum still to be filled in.
    bench.runIn(host, "ethtool", "-K", "eth0", "tx", "off");
    List<String> script =
        new ArrayList<>(List.of("link set eth0 address 02:00:00:00:00:01 arp off"));
    for (int i = 0; i < SENDERS; i++) {
      script.add("address add " + prefix(rack).host(FIRST_HOST + i).addressText() + "/8 dev eth0");
    }
    bench.run(
        "ip",
        "-n",
        host,
        "-batch",
        Files.write(bench.folder().resolve("host.ip"), script).toString());
  }

  private void writeFiles() throws IOException {
    for (int rack : RACKS) {
      List<String> flows = new ArrayList<>(List.of("# Filters"));
      for (int i = random.nextInt(5, 60); i > 0; i--) {
        flows.add(
            withCookie("table=0,priority=100,ip,nw_src=172.16.%d.0/24,actions=drop".formatted(i)));
      }
      flows.add(withCookie("table=0,priority=0,actions=goto_table:1"));
      flows.add("# Address translation");
      flows.add(withCookie("table=1,priority=0,actions=goto_table:2"));
      flows.add("# Routes");
      flows.add(
          withCookie("table=2,priority=24,ip,nw_dst=%s,actions=output:1".formatted(prefix(rack))));
      for (int other : RACKS) {
        if (other != rack) {
          flows.add(
              withCookie(
                  "table=2,priority=24,ip,nw_dst=%s,actions=dec_ttl,group:1"
                      .formatted(prefix(other))));
        }
      }
      Files.write(files.resolve(leaf(rack) + ".flows"), flows);
      Files.write(
          files.resolve(leaf(rack) + ".groups"),
          List.of(
              "# Uplinks",
              "group_id=1,type=select,bucket=watch_port:2,output:2,bucket=watch_port:3,output:3"));
    }
    for (String spine : SPINES) {
      Files.write(
          files.resolve(spine + ".flows"),
          RACKS.stream()
              .map(
                  rack ->
                      withCookie(
                          "table=0,priority=24,ip,nw_dst=%s,actions=dec_ttl,output:%d"
                              .formatted(prefix(rack), downlink(rack))))
              .toList());
    }
  }

  private String withCookie(String flow) {
    return "cookie=0x" + Integer.toHexString(++cookies) + "," + flow;
  }

  /** Adds a flow at the end of a bridge's file, and applies the file. */
  public Line add(String bridge, String flow) throws IOException, InterruptedException {
    String file = bridge + ".flows";
    List<String> lines = new ArrayList<>(Files.readAllLines(files.resolve(file)));
    lines.add(withCookie(flow));
    save(file, lines);
    return new Line(file, lines.size());
  }

  /** The first line that holds this text. */
  public Line find(String file, String text) throws IOException {
    List<String> lines = Files.readAllLines(files.resolve(file));
    return new Line(
        file,
        1
            + lines.indexOf(
                lines.stream().filter(line -> line.contains(text)).findFirst().orElseThrow()));
  }

  public String read(Line line) throws IOException {
    return Files.readAllLines(files.resolve(line.file())).get(line.number() - 1);
  }

  /** Gives a line new text, and applies its file. */
  public void write(Line line, String text) throws IOException, InterruptedException {
    List<String> lines = new ArrayList<>(Files.readAllLines(files.resolve(line.file())));
    lines.set(line.number() - 1, text);
    save(line.file(), lines);
  }

  private void save(String file, List<String> lines) throws IOException, InterruptedException {
    Files.write(files.resolve(file), lines);
    apply(file);
  }

  private void apply(String file) throws IOException, InterruptedException {
    String bridge = file.substring(0, file.indexOf('.'));
    Path path = files.resolve(file);
    if (file.endsWith(".flows")) {
      ovs.ofctl("--bundle", "replace-flows", bridge, path.toString());
    } else {
      ovs.ofctl("--may-create", "mod-group", bridge, Files.readAllLines(path).getLast());
    }
  }

  /** Pulls or restores the cable between a leaf and a spine. */
  public void setLink(int rack, int spine, boolean up) throws IOException, InterruptedException {
    bench.run("ip", "-n", switches, "link", "set", uplink(rack, spine), up ? "up" : "down");
  }

  /** Pings rack 903 once from each of rack 17's addresses, and counts those with no reply. */
  public int lostPings() throws IOException, InterruptedException {
    String script =
        "for i in $(seq %d %d); do (ping -nc1 -W1 -I 10.0.17.$i %s >/dev/null && echo answered) & done; wait"
            .formatted(FIRST_HOST, FIRST_HOST + SENDERS - 1, receiver().addressText());
    String output = bench.runIn(requireNonNull(hosts.get(17)), "sh", "-c", script);
    return SENDERS - (int) output.lines().filter("answered"::equals).count();
  }

  /** A harmless change near the fault, of the kinds that a careless diagnosis would blame. */
  public void decoy() throws IOException, InterruptedException {
    int n = 100 + cookies % 100;
    switch (random.nextInt(4)) {
      case 0 ->
          add(
              leaf(903),
              "table=0,priority=%d,ip,nw_src=%s,nw_dst=%s,actions=drop"
                  .formatted(n + 600, prefix(18), prefix(903)));
      case 1 ->
          add(
              leaf(17),
              "table=2,priority=%d,ip,nw_dst=%s,actions=drop".formatted(n, prefix(904).host(n)));
      case 2 ->
          add(
              leaf(17),
              "table=0,priority=%d,tcp,nw_dst=%s,tp_dst=%d,actions=goto_table:1"
                  .formatted(n + 1, prefix(903), 8000 + n));
      default ->
          add(
              SPINES.get(n % 2),
              "table=0,priority=%d,ip,nw_dst=10.9.%d.0/24,actions=output:1".formatted(n, n));
    }
  }
}
