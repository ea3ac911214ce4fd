package io.fabricwise.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Agent;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Pipeline;
import io.fabricwise.rules.forwarding.Ports;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.traffic.Journey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Packets cross the fabric a hop at a time while random entries split and merge their classes.
 * Naive capture runs the rules afresh at each hop, on plain maps, and keeps each tree whole.
 */
class TemplatesEqualNaiveCaptureTest {
  private static final Fabric FABRIC =
      Fabric.of(
          ScenarioReader.parse(
                  "test",
                  "fabric: {pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0, 1]}], spines_per_plane: 2}")
              .fabric());
  private static final int[] HOSTS = {1, 70, 130};

  /** A record with all its ancestors. */
  private record Tree(RecordId id, Tuple tuple, List<Tree> causes) {}

  private record Way(String device, String rules, String outcome, List<Tree> matched) {}

  private static final class InFlight {
    final List<Hop> path = new ArrayList<>();
    final List<Object> captured = new ArrayList<>();
    RackPair pair;
    Header header;
    Prefix dst;
    int at;
  }

  private final MemoryHistory history = new MemoryHistory();
  private final List<Map<Tuple.Key, Entry>> plainTables = new ArrayList<>();
  private final Map<RecordId, Tree> trees = new HashMap<>();
  private final List<InFlight> flying = new ArrayList<>();
  private final List<InFlight> landed = new ArrayList<>();
  private final Agent agent = Agent.into(history, Times.parse("2026-01-01T00:00:00Z"));
  private final DataPlane network = new DataPlane(FABRIC, new Agents(List.of(agent)), _ -> false);
  private Random random;
  private int filteredPort;

  @Property(tries = 40, shrinking = ShrinkingMode.OFF)
  void everyRebuiltTreeEqualsTheTreeStoredWhole(@ForAll long seed) {
    new TemplatesEqualNaiveCaptureTest().check(seed, 53);
  }

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void soDoesEachOfAPortThatSimulatedPairsDoNotUse(@ForAll long seed) {
    new TemplatesEqualNaiveCaptureTest().check(seed, 23);
  }

  @Example
  void aGroupThatComesOrGoesLeavesTheOtherGroupsClasses() {
    wire();
    int agg = FABRIC.above(0).getFirst();
    int src = Addresses.rack(0).host(1).v4Address();
    int dst = Addresses.rack(2).host(1).v4Address();
    int other = Addresses.rack(3).host(1).v4Address();
    install(0, route("main", Addresses.rack(3), "group", "odd"));
    network.at(0).pass(src, dst, 443, 0);
    assertThat(network.at(0).pass(src, other, 443, 0).outcome()).isEqualTo(Outcome.NO_ROUTE);

    install(0, member("new", agg));
    assertThat(network.plainClasses().cross(0, dst, 0, new Path())).isEqualTo(agg);

    install(0, member("odd", agg));
    assertThat(network.at(0).pass(src, other, 443, 0).next()).isEqualTo(agg);

    network.at(0).pass(src, dst, 443, 0);
    remove(0, member("odd", agg));
    assertThat(network.plainClasses().cross(0, dst, 0, new Path())).isEqualTo(agg);
    assertThat(network.at(0).pass(src, other, 443, 0).outcome()).isEqualTo(Outcome.NO_ROUTE);
  }

  private void check(long seed, int port) {
    filteredPort = port;
    random = new Random(seed);
    wire();
    for (int step = 0; step < 4000; step++) {
      agent.advanceTo(agent.now() + 100);
      if (random.nextInt(20) == 0) {
        changeSomething(random.nextInt(FABRIC.size()));
      } else if (flying.size() < 8) {
        launch();
      } else {
        hop(flying.get(random.nextInt(flying.size())));
      }
    }
    agent.advanceTo(agent.now() + 5 * Times.SECOND);
    agent.flush(Duration.ofMinutes(1));

    for (int i = 0; i < landed.size(); i++) {
      assertThat(rebuild(landed.get(i), i)).as("packet %s", i).isEqualTo(landed.get(i).captured);
    }
    long templates =
        history.devices().stream()
            .flatMap(device -> history.export(device).stream())
            .filter(record -> record.op() == Op.TEMPLATE)
            .count();
    assertThat(templates)
        .as("templates are shared")
        .isBetween(20L, landed.stream().mapToLong(packet -> packet.path.size()).sum() / 3);
  }

  private void wire() {
    for (int at = 0; at < FABRIC.size(); at++) {
      plainTables.add(new LinkedHashMap<>());
      for (int peer : FABRIC.neighbours(at)) {
        install(at, Tuple.of("link", Map.of("peer", FABRIC.name(peer)), Map.of()));
      }
      for (int upper : FABRIC.above(at)) {
        install(at, member("up", upper));
      }
      for (int rack = 0; rack < FABRIC.racks(); rack++) {
        int target = rack;
        var down =
            FABRIC.below(at).stream()
                .filter(lower -> lower == target || FABRIC.below(lower).contains(target))
                .findFirst();
        Prefix dst = Addresses.rack(rack);
        if (at == rack) {
          install(at, Tuple.of("attached", Map.of("prefix", dst), Map.of()));
          install(at, route("main", dst, "local", ""));
        } else {
          install(
              at,
              down.isPresent()
                  ? route("main", dst, "next", FABRIC.name(down.get()))
                  : route("main", dst, "group", "up"));
        }
      }
    }
  }

  private void changeSomething(int at) {
    List<Tuple> present = plainTables.get(at).values().stream().map(Entry::tuple).toList();
    List<Tuple> added =
        present.stream()
            .skip(FABRIC.neighbours(at).size() + FABRIC.above(at).size() + FABRIC.racks())
            .toList();
    int peer = pick(FABRIC.neighbours(at));
    switch (present.isEmpty() ? 0 : random.nextInt(12)) {
      case 0, 1 ->
          install(
              at,
              Tuple.of(
                  "acl",
                  Map.of(
                      "name",
                      "a",
                      "priority",
                      random.nextInt(3),
                      "src",
                      somePrefix(),
                      "dst",
                      somePrefix(),
                      "port",
                      pick(List.of(0, filteredPort))),
                  Map.of("action", pick(List.of("permit", "permit", "deny")))));
      case 2 ->
          install(
              at,
              route(
                  pick(List.of("pinned", "main", "fallback")),
                  somePrefix(),
                  "next",
                  FABRIC.name(peer)));
      case 3 ->
          install(
              at,
              route(
                  pick(List.of("pinned", "fallback")),
                  somePrefix(),
                  pick(List.of("group", "throw", "discard", "local")),
                  pick(List.of("up", "odd"))));
      case 4 -> install(at, member(pick(List.of("up", "odd")), peer));
      case 5 ->
          install(
              at,
              random.nextBoolean()
                  ? Tuple.of("port_down", Map.of("peer", FABRIC.name(peer)), Map.of())
                  : Tuple.of(
                      "rewrite",
                      Map.of("name", "n", "dst", somePrefix()),
                      Map.of("to", someHost())));
      case 6, 7 -> install(at, pick(present));
      default -> remove(at, pick(added.isEmpty() || random.nextInt(10) == 0 ? present : added));
    }
  }

  private Tuple route(String table, Prefix dst, String action, String via) {
    return Tuple.of(
        "route",
        Map.of("table", table, "dst", dst, "name", "r"),
        Map.of("action", action, "via", via));
  }

  private static Tuple member(String group, int next) {
    return Tuple.of("member", Map.of("group", group, "next", FABRIC.name(next)), Map.of());
  }

  private Prefix someHost() {
    return Addresses.rack(random.nextInt(FABRIC.racks())).host(HOSTS[random.nextInt(HOSTS.length)]);
  }

  private Prefix somePrefix() {
    return someHost().withLength(pick(List.of(0, 23, 24, 25, 26, 32)));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void install(int at, Tuple tuple) {
    Tuple line = Tuple.of("line", Map.of("number", trees.size()), Map.of());
    RecordId lineId =
        note(
            network.log("config").insert(line, new Source.Line("a.conf", 1, "", "", "")),
            line,
            List.of());
    RecordId id =
        note(
            network.tables(at).derive(tuple, "place", List.of(lineId)),
            tuple,
            List.of(trees.get(lineId)));
    plainTables.get(at).put(tuple.key(), new Entry(tuple, id));
  }

  private void remove(int at, Tuple tuple) {
    network
        .tables(at)
        .underive(tuple, "place", List.of(plainTables.get(at).remove(tuple.key()).id()));
  }

  private RecordId note(RecordId id, Tuple tuple, List<Tree> causes) {
    trees.put(id, new Tree(id, tuple, causes));
    return id;
  }

  private void launch() {
    var packet = new InFlight();
    packet.header = new Header(someHost(), someHost(), 6, 40_000, pick(List.of(filteredPort, 443)));
    packet.dst = packet.header.dst();
    packet.at = Addresses.rackOf(packet.header.src().v4Address());
    packet.pair = new RackPair(packet.at, Addresses.rackOf(packet.dst.v4Address()));
    flying.add(packet);
  }

  private void hop(InFlight packet) {
    int hash = random.nextInt();
    Header header = packet.header;
    Map<Tuple.Key, Entry> plain = plainTables.get(packet.at);
    Decision naive =
        Pipeline.standard()
            .forward(
                FABRIC.name(packet.at),
                new HeaderSpace(header.src(), packet.dst, new Ports.One(header.dstPort())),
                hash,
                (relation, _) ->
                    plain.values().stream()
                        .filter(entry -> entry.tuple().relation().equals(relation))
                        .toList());
    packet.captured.add(
        new Way(
            naive.device(),
            naive.rules().toString(),
            naive.outcome() == null ? "forwarded" : naive.outcome().word(),
            naive.matched().stream().map(entry -> trees.get(entry.id())).toList()));
    naive.choices().forEach(entry -> packet.captured.add(trees.get(entry.id())));

    Switch here = network.at(packet.at);
    Pass pass = here.pass(header.src().v4Address(), packet.dst.v4Address(), header.dstPort(), hash);
    packet.path.add(pass.hop());
    packet.dst = pass.rewrittenTo() == null ? packet.dst : pass.rewrittenTo();
    assertThat(packet.dst).isEqualTo(naive.leaving().dst());
    if (pass.outcome() == null && packet.path.size() < Journey.MAX_HOPS) {
      assertThat(FABRIC.name(pass.next())).isEqualTo(naive.next());
      packet.at = pass.next();
      return;
    }
    var flow =
        new Flow(
            packet.pair,
            header,
            packet.path,
            pass.outcome() == null ? Outcome.LOOP : pass.outcome());
    here.reporter()
        .device()
        .ended(agent.now(), flow, new Train().add(agent.now(), 66, landed.size()));
    flying.remove(packet);
    landed.add(packet);
  }

  private List<Object> rebuild(InFlight sent, int ipId) {
    Packet packet =
        history
            .read(
                new Read.Packets(
                    FABRIC.name(sent.at), sent.pair, 0, Long.MAX_VALUE, Integer.MAX_VALUE))
            .items()
            .stream()
            .filter(stored -> stored.ipId() == ipId)
            .findFirst()
            .orElseThrow();
    Explanation explained = new Diagnoser().explain(history, packet.id().toString());
    assertThat(explained.missing()).isEmpty();
    Map<RecordId, Vertex> vertices =
        explained.vertices().stream().collect(Collectors.toMap(Vertex::id, vertex -> vertex));
    List<Object> rebuilt = new ArrayList<>();
    for (RecordId root : explained.roots()) {
      Tree tree = tree(root, vertices);
      rebuilt.add(
          vertices.get(root).op() == Op.TEMPLATE
              ? new Way(
                  root.device(),
                  tree.tuple().text("rules"),
                  tree.tuple().text("outcome"),
                  tree.causes())
              : tree);
    }
    return rebuilt;
  }

  private static Tree tree(RecordId id, Map<RecordId, Vertex> vertices) {
    Vertex vertex = vertices.get(id);
    return new Tree(
        id, vertex.tuple(), vertex.causes().stream().map(cause -> tree(cause, vertices)).toList());
  }
}
