package io.fabricwise.cli.stored;

import static io.fabricwise.model.Times.DAY;
import static io.fabricwise.model.Times.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.cli.stored.Fixture.Reading;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Config;
import io.fabricwise.client.Members;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import io.fabricwise.recorder.backup.Backup;
import io.fabricwise.simulator.run.Simulator;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes this release's {@link Fixture}. The build does not run it:
 *
 * <pre>./mvnw -Dquick -pl cli -am test -Dtest=FixtureWriter -Dfixture.name=0.1.0</pre>
 */
class FixtureWriter {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** The history is long enough for series of counts. */
  private static final String SCENARIO =
      """
      seed: 1
      duration_s: 5
      history_s: 150
      fabric: {pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0, 1]}], spines_per_plane: 1}
      tables: {computed_routes: per_rack, config_lines_per_app: 20}
      traffic:
        {packets_per_s: 100, active_pairs: 2, asked_pair_pps: 50,
         history: {active_pairs: 2, counts_every_s: 1}}
      incidents:
      - changes:
        - {id: deny, at: 2, kind: config, file: acl.conf, line: 12,
           stmt: {type: acl, devices: tor-3, priority: 500, action: deny, src: 'rack:0', dst: 'rack:3'}}
        questions: [{at: 4.5, src: 0, dst: 3, about: [0, 4], truth: {verdict: cause, causes: [deny]}}]
      """;

  private final List<Reading> readings = new ArrayList<>();
  private ClusterFolder cluster;
  private ClusterApi anyNode;

  @Test
  void write(@TempDir Path folder) throws Exception {
    Path zip = Fixture.KEPT.resolve(System.getProperty("fixture.name", "0.1.0") + ".zip");
    Fixture fixture = new Fixture(folder);
    cluster = LocalCluster.create(fixture.cluster(), 3);
    anyNode = ClusterApi.to(cluster);
    LocalCluster nodes = Fixture.processes(cluster, 0);
    try {
      writeSealedPart(nodes, fixture);
      nodes.down();
      Config.DEFAULTS.write(cluster.path());
      nodes.up();
      writeJournalOnlyPart();
      writeSpool(fixture.spool());
      new Backup(cluster, fixture.backup(), EnumSet.allOf(StreamKind.class), (_, _) -> {}).take();
    } finally {
      for (String name : cluster.names()) {
        nodes.kill(name);
      }
    }
    Files.writeString(fixture.readingsFile(), Json.write(readings));
    try (Stream<Path> files = Files.walk(fixture.cluster())) {
      for (Path file : files.filter(FixtureWriter::isKeyOrOfThisMachine).toList()) {
        Files.delete(file);
      }
    }
    Files.createDirectories(Fixture.KEPT);
    fixture.pack(zip);
  }

  private static boolean isKeyOrOfThisMachine(Path file) {
    return file.getFileName().toString().matches(".*\\.pem|node\\..*|LOG.*|OPTIONS-.*|in_use.lock");
  }

  private void writeSealedPart(LocalCluster nodes, Fixture fixture) throws Exception {
    Config.DEFAULTS.overlaid("min_stay = 1s").write(cluster.path());
    nodes.up();
    long now = Times.of(Instant.now());
    churn("swept", now - 400 * DAY, 600);
    // Enough for merged runs of the index, and live sets.
    churn("busy", now - DAY, 17_000);
    // The first two are paged out when the nodes stop.
    for (int restart = 0; restart < 4; restart++) {
      try (Agent agent = Agent.connect(cluster, new AgentOptions())) {
        Device device = agent.device("restarted");
        device.insert(note(restart), Source.INVENTORY);
        device.restated();
        assertThat(agent.flush(PATIENCE)).isTrue();
      }
    }
    assertThat(Simulator.run(ScenarioReader.parse("fixture", SCENARIO), cluster, _ -> {}).held())
        .isTrue();
    new Members(cluster, _ -> {}).add(cluster.map().members().getFirst().inZone("east"));
    anyNode.post("revocations", "{\"serials\": [\"5e71a1\"]}".getBytes(UTF_8)).join();
    for (ClusterFolder.Node node : cluster.nodes()) {
      await()
          .atMost(PATIENCE)
          .until(() -> !anyNode.only(node).explain("swept/1/300").join().complete());
    }

    Instant denied = Instant.parse(deny().get("time").asText());
    Map<String, String> pair =
        Map.of(
            "src",
            "0",
            "dst",
            "3",
            "since",
            denied.minusSeconds(140).toString(),
            "until",
            denied.plusSeconds(1).toString());
    Files.write(fixture.evidence(), anyNode.get("evidence", pair).join());
    note("why", pair, "verdict", "complete", "causes", "confirmed");
    note("traffic", pair, "spans", "gaps");
    noteLastPacket(pair);
    for (String device : List.of("config", "swept", "restarted")) {
      note("export", Map.of("device", device), "lines", "incomplete");
    }
    for (long seq : List.of(100, 9_000, 16_990)) {
      String at = Times.format(now - DAY + seq * SECOND);
      note("tuples", Map.of("device", "busy", "relation", "note", "until", at), "records");
    }
  }

  private JsonNode deny() {
    JsonNode lines = Json.tree(anyNode.get("export", Map.of("device", "config")).join());
    return Iterables.find(
        lines.get("lines"), line -> line.at("/source/text").asText().contains("priority=500"));
  }

  /** Ten keys, which change in turn each second. */
  private void churn(String name, long from, int changes) {
    try (Agent agent = Agent.connect(cluster, new AgentOptions().startAt(from))) {
      Device device = agent.device(name);
      RecordId first = device.insert(note(-1), Source.INVENTORY);
      for (int i = 0; i < changes; i++) {
        agent.advanceTo(from + i * SECOND);
        device.derive(note(i), "copy", List.of(first));
      }
      assertThat(agent.flush(PATIENCE)).isTrue();
    }
  }

  private static Tuple note(int number) {
    return Tuple.of("note", Map.of("key", number % 10), Map.of("text", "größe " + number));
  }

  /** A second incarnation of the incident's last switch, with all three streams. */
  private void writeJournalOnlyPart() {
    try (Agent agent = Agent.connect(cluster, new AgentOptions())) {
      Device tor = agent.device("tor-3");
      RecordId entry = tor.insert(note(0), Source.INVENTORY);
      tor.restated();
      Tuple hop = Tuple.of("hop", Map.of(), Map.of("outcome", "delivered"));
      Flow flow =
          new Flow(
              new RackPair(3, 3),
              new Header(Prefix.parse("10.0.3.1"), Prefix.parse("10.0.3.2"), 6, 40_000, 443),
              List.of(new Hop(tor.template(hop, List.of(entry)), List.of())),
              Outcome.DELIVERED);
      long sentAt = agent.now();
      tor.sent(sentAt, flow.pair(), 2);
      tor.ended(sentAt, flow, new Train().add(sentAt, 100, 7).add(sentAt + 1, 1_500, 8));
      await().until(() -> agent.now() > sentAt + 2 * SECOND);
    }
    note("export", Map.of("device", "tor-3"), "lines", "incomplete");
    note("backup/streams", Map.of("device", "tor-3"), "streams");
    JsonNode packet = note("explain", Map.of("id", "tor-3/2/p1.1"), "vertices", "complete");
    assertThat(packet.get("complete").asBoolean()).isTrue();
  }

  private void writeSpool(Path folder) {
    Agent agent = Agent.connect(cluster, new AgentOptions().spool(folder, 64 << 20));
    Device device = agent.device(Fixture.SPOOLED);
    device.holdBack(true);
    for (int i = 0; i < Fixture.SPOOLED_RECORDS; i++) {
      device.insert(note(i), Source.INVENTORY);
    }
    await()
        .atMost(PATIENCE)
        .until(() -> agent.stats().spoolBytes() > 0 && agent.stats().memoryBytes() == 0);
    agent.abort();
  }

  private void noteLastPacket(Map<String, String> pair) {
    JsonNode last = Iterables.getLast(note("packets", pair, "packets").get("packets"));
    note("explain", Map.of("id", last.get("id").asText()), "complete", "vertices");
  }

  private JsonNode note(String path, Map<String, String> parameters, String... fields) {
    ObjectNode reply = (ObjectNode) Json.tree(anyNode.get(path, parameters).join());
    assertThat(reply.retain(fields)).hasSize(fields.length);
    assertThat(reply.get(fields[0]).toString()).as("%s %s", path, parameters).isNotEqualTo("[]");
    readings.add(new Reading(path, parameters, reply));
    return reply;
  }
}
