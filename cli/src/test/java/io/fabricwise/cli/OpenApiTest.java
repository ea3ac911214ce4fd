package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.recorder.node.Recorder;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.streams.Clocks;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** docs/openapi.yaml has the server's routes and parameters. checks/install checks the replies. */
class OpenApiTest {
  @Test
  void listsEveryWordThatAnAnswerMayUse() throws IOException {
    JsonNode schemas = description().at("/components/schemas");

    assertThat(schemas.at("/Reason/enum")).isEqualTo(Json.MAPPER.valueToTree(Reason.values()));
    assertThat(schemas.at("/Outcome/enum")).isEqualTo(Json.MAPPER.valueToTree(Outcome.values()));
    assertThat(schemas.at("/Answer/properties/verdict/enum"))
        .isEqualTo(Json.MAPPER.valueToTree(Verdict.values()));
  }

  private static JsonNode description() throws IOException {
    return new YAMLMapper().readTree(new File("../docs/openapi.yaml"));
  }

  @Test
  void describesEveryPublicRouteWithItsParameters(@TempDir Path folder) throws Exception {
    JsonNode api = description();
    ClusterFolder cluster = LocalCluster.create(folder, 1);
    try (Recorder node =
        new Recorder(cluster, "recorder-0", StoreOptions.DEFAULTS, Clocks.SYSTEM, _ -> {})) {
      assertThat(node.paths())
          .filteredOn(path -> !path.matches("/|/page\\..*|/v1/peer/.*|/fabricwise\\..*"))
          .hasSameElementsAs(api.get("paths").propertyStream().map(Map.Entry::getKey).toList());

      ClusterApi server = ClusterApi.to(cluster);
      await()
          .atMost(Duration.ofSeconds(60))
          .ignoreExceptions()
          .until(() -> server.status().join().complete());
      for (Map.Entry<String, JsonNode> path : api.get("paths").properties()) {
        List<String> names =
            path.getValue()
                .at("/get/parameters")
                .valueStream()
                .map(
                    each ->
                        each.has("$ref") ? api.at(each.get("$ref").asText().substring(1)) : each)
                .filter(each -> each.get("in").asText().equals("query"))
                .map(each -> each.get("name").asText())
                .sorted()
                .toList();
        if (!names.isEmpty()) {
          String route = path.getKey().substring("/v1/".length());
          assertThatThrownBy(() -> ClusterApi.await(server.get(route, Map.of("other", ""))), route)
              .hasMessageEndingWith("this route takes " + names);
        }
      }
    }
  }
}
