package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One history gives one answer, however it arrived and whichever process is asked. Each order gets
 * a cluster of new JVMs. {@code -Dorders=N} tries more, and {@code -Dscenario=FILE} another
 * history.
 */
class DeliveryOrderTest {
  static LongStream orders() {
    return LongStream.range(0, Integer.getInteger("orders", 2));
  }

  @ParameterizedTest
  @MethodSource("orders")
  void everyNodeGivesTheCausesAndVerticesOfTheHistoryInMemory(long order, @TempDir Path folder)
      throws Exception {
    Scenario scenario =
        ScenarioReader.read(
            Path.of(System.getProperty("scenario", "../scenarios/tricky/bugs-declared.yaml")));
    var run = new VirtualRun(scenario);
    run.playUntil(scenario.durationSeconds());
    Map<Question, Answer> expected = new LinkedHashMap<>();
    for (var asked : scenario.questions()) {
      Question question = run.question(asked.src(), asked.dst(), asked.about());
      expected.put(question, new Diagnoser().why(run.history(), question));
    }
    assertThat(expected.values()).allMatch(Answer::complete).anyMatch(Answer::confirmed);
    List<RackPair> pairs = expected.values().stream().map(Answer::racks).distinct().toList();

    ClusterFolder nodes = LocalCluster.create(folder.resolve("cluster"), 3);
    var cluster = new LocalCluster(nodes, List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"));
    try {
      cluster.up();
      new Delivery(run.history(), pairs, order).to(nodes);

      for (ClusterFolder.Node node : nodes.nodes()) {
        for (Map.Entry<Question, Answer> each : expected.entrySet()) {
          byte[] reply = ClusterApi.await(ClusterApi.to(nodes).only(node).why(each.getKey()));
          JsonNode given = Json.read(reply, JsonNode.class);
          JsonNode wanted = Json.parse(Json.write(each.getValue()));
          for (String field : List.of("missing", "verdict", "loss", "causes", "vertices")) {
            assertThat(given.get(field))
                .as("%s of %s from %s", field, each.getKey(), node.name())
                .isEqualTo(wanted.get(field));
          }
        }
      }
    } finally {
      cluster.down();
    }
  }
}
