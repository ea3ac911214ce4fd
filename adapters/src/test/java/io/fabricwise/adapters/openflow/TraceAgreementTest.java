package io.fabricwise.adapters.openflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.IpProtocol;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Pipeline;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Four fully meshed bridges get random rule sets. For each header, the recorded tables must give
 * the entries that Open vSwitch matches, in order, and the port and address with which it leaves.
 */
class TraceAgreementTest {
  private static final List<String> BRIDGES = List.of("a", "b", "c", "d");
  private static final int HEADERS_PER_SET = 1_000;

  /** A miss shows as such, or as the hidden entry with which the switch drops it. */
  private static final Pattern STEP =
      Pattern.compile(
          "bridge\\(\"(\\w)\"\\)|^ *(\\d+)\\. .*priority (\\d+), cookie (0x\\w+)|^ *\\d+\\. (No match|reg0=0x2, priority 0$)",
          Pattern.MULTILINE);

  private static final Pattern NEW_ADDRESS = Pattern.compile("set\\(ipv4\\([^)]*dst=([\\d.]+)");

  /**
   * @param exit the rack whose port the packet leaves by, and its destination then; or empty
   */
  private record Way(List<String> steps, Outcome outcome, String exit, boolean circles) {
    boolean agrees(List<String> theirSteps, String theirExit) {
      // The prediction stops where it cannot model an entry, or where a circle closes.
      return outcome == Outcome.UNMODELLED
          ? startsWith(theirSteps, steps.subList(0, steps.size() - 1))
          : exit.equals(theirExit)
              && (circles ? startsWith(theirSteps, steps) : theirSteps.equals(steps));
    }

    private static boolean startsWith(List<String> whole, List<String> start) {
      return whole.size() >= start.size() && whole.subList(0, start.size()).equals(start);
    }
  }

  private final Map<List<String>, List<Entry>> tables = new HashMap<>();
  private final Map<String, String> rackOfDatapathPort = new HashMap<>();
  private Rig rig;
  private long moment;

  @Test
  void predictionsAgreeWithOfprotoTrace() throws Exception {
    int wanted = Integer.getInteger("headers", 10_000);
    Random random = new Random(Long.getLong("seed", 1));
    RandomFlows draws = new RandomFlows(random);
    Map<Outcome, Integer> outcomes = new TreeMap<>();
    int steps = 0;
    try (Rig built = mesh();
        Oracle oracle = new Oracle(built.bench.folder())) {
      for (int compared = 0; compared < wanted; ) {
        reprogram(draws);
        for (int i = 0; i < HEADERS_PER_SET; i++) {
          Prefix src = Prefix.parse(draws.address());
          Prefix dst = Prefix.parse(draws.address());
          int port =
              random.nextBoolean()
                  ? RandomFlows.PORTS[random.nextInt(4)]
                  : random.nextInt(1, 65_536);
          int rack = src.v4Address() >> 8 & 0xff;
          String protocol = draws.protocol();
          int number = IpProtocol.parse(protocol).orElseThrow();
          String packet =
              "in_port=%d,%s,nw_src=%s,nw_dst=%s,%snw_ttl=255,dp_hash=%d"
                  .formatted(
                      1 + rack % 2,
                      protocol,
                      src.addressText(),
                      dst.addressText(),
                      IpProtocol.hasPorts(number) ? protocol + "_dst=" + port + "," : "",
                      random.nextInt(1, 65_536));
          String trace = oracle.trace(BRIDGES.get(rack / 2), packet);

          List<Way> ways = new ArrayList<>();
          follow(
              BRIDGES.get(rack / 2),
              HeaderSpace.of(new Header(src, dst, number, 0, port)),
              List.of(),
              Set.of(),
              ways);
          Way same =
              ways.stream()
                  .filter(way -> way.agrees(steps(trace), exit(trace, dst)))
                  .min(Comparator.comparing(Way::outcome))
                  .orElseThrow(() -> new AssertionError("predicted " + ways + ", but:\n" + trace));
          outcomes.merge(same.outcome(), 1, Integer::sum);
          compared += same.outcome() == Outcome.UNMODELLED ? 0 : 1;
          steps += same.steps().size();
        }
      }
    }
    System.out.println(
        "ofproto/trace agrees on " + outcomes + ", with " + steps + " table lookups");
    assertThat(outcomes)
        .containsKeys(
            Outcome.DELIVERED,
            Outcome.ACL_DENY,
            Outcome.DISCARD,
            Outcome.NO_ROUTE,
            Outcome.DEAD_NEXT_HOP,
            Outcome.LOOP,
            Outcome.WRONG_RACK);
  }

  /** Each bridge has a rack on ports 1 and 2, and the other bridges on ports 3 to 5. */
  private Rig mesh() throws Exception {
    rig = new Rig(BRIDGES.toArray(String[]::new));
    for (int i = 0; i < BRIDGES.size(); i++) {
      for (int port = 1; port <= 2; port++) {
        int rack = 2 * i + port - 1;
        rig.rack(rack, "10.0." + rack + ".0/24", BRIDGES.get(i), port);
      }
      for (int j = i + 1; j < BRIDGES.size(); j++) {
        rig.link(BRIDGES.get(i), 2 + j, BRIDGES.get(j), 3 + i);
      }
    }
    rig.build().startAdapter();
    Matcher port =
        Pattern.compile("(\\w)-p(\\d) \\d+/(\\d+):")
            .matcher(rig.bench.run("ovs-appctl", "dpif/show"));
    while (port.find()) {
      int rack = 2 * BRIDGES.indexOf(port.group(1)) + Integer.parseInt(port.group(2)) - 1;
      rackOfDatapathPort.put(port.group(3), "rack-" + rack);
    }
    return rig;
  }

  /** Each set replaces the last, so most of what is compared was recorded as a change. */
  private void reprogram(RandomFlows draws) throws Exception {
    for (String bridge : BRIDGES) {
      List<String> groups = draws.groups();
      Files.write(rig.files.resolve(bridge + ".groups"), groups);
      for (String group : groups) {
        rig.ovs.ofctl("--may-create", "mod-group", bridge, group);
      }
      rig.program(bridge, draws.flows());
    }
    moment = rig.awaitRecorded();
    tables.clear();
    for (String bridge : BRIDGES) {
      assertThat(
              Stream.of(Relations.FLOW, Relations.MEMBER)
                  .flatMap(relation -> records(bridge, relation).stream()))
          .as("entries that no line was found for")
          .isNotEmpty()
          .filteredOn(
              record -> record.op() != Op.DERIVE && record.tuple().find("unmodelled") == null)
          .isEmpty();
    }
  }

  private List<StateRecord> records(String bridge, String relation) {
    return rig.live.history.read(Read.Select.at(bridge, relation, KeyFilter.ALL, moment)).items();
  }

  /** Adds one way for each choice of group members. */
  private void follow(
      String bridge,
      HeaderSpace header,
      List<String> before,
      Set<List<Object>> passed,
      List<Way> ways) {
    if (passed.contains(List.<Object>of(bridge, header))) {
      ways.add(new Way(before, Outcome.LOOP, "", true));
      return;
    }
    Set<List<Object>> further = new HashSet<>(passed);
    further.add(List.of(bridge, header));
    for (Decision decision :
        Pipeline.standard()
            .explore(
                bridge,
                header,
                (relation, _) ->
                    tables.computeIfAbsent(
                        List.of(bridge, relation),
                        _ -> records(bridge, relation).stream().map(Entry::of).toList()))) {
      List<String> steps = new ArrayList<>(before);
      String rack = "";
      for (Entry entry : decision.entries()) {
        Tuple tuple = entry.tuple();
        if (tuple.relation().equals(Relations.FLOW)) {
          steps.add(step(bridge, tuple.get("table"), tuple.get("priority"), tuple.get("cookie")));
        } else if (tuple.relation().equals(Relations.OUTLET)) {
          rack = tuple.text("name");
        }
      }
      if (decision.rules().contains("flow_miss")) {
        steps.add(bridge + " miss");
      }
      if (decision.outcome() == null) {
        follow(decision.next(), decision.leaving(), steps, further, ways);
      } else {
        String exit =
            rack.isEmpty() || decision.outcome() == Outcome.LOOP
                ? ""
                : rack + " " + decision.leaving().dst().addressText();
        ways.add(new Way(steps, decision.outcome(), exit, false));
      }
    }
  }

  private static String step(String bridge, Object table, Object priority, Object cookie) {
    return bridge + " " + table + " " + priority + " " + cookie;
  }

  private static List<String> steps(String trace) {
    List<String> steps = new ArrayList<>();
    String bridge = "";
    for (Matcher line = STEP.matcher(trace); line.find(); ) {
      if (line.group(1) != null) {
        bridge = line.group(1);
      } else {
        steps.add(
            line.group(2) == null
                ? bridge + " miss"
                : step(bridge, line.group(2), line.group(3), line.group(4)));
      }
    }
    return steps;
  }

  private String exit(String trace, Prefix dst) {
    String actions =
        trace.substring(trace.lastIndexOf("Datapath actions: ")).lines().findFirst().orElseThrow();
    String rack = rackOfDatapathPort.get(actions.replaceAll(".*[ ,]", ""));
    Matcher rewritten = NEW_ADDRESS.matcher(actions);
    return rack == null
        ? ""
        : rack + " " + (rewritten.find() ? rewritten.group(1) : dst.addressText());
  }
}
